package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
)

// CheckRequest is the argument of [Wallet.Check].
type CheckRequest struct {
	// Coins must be in the wallet. If it is empty, every coin is checked.
	Coins []CoinID
}

// CheckReport is a result of [Wallet.Check] or [CheckWatchOnly]. Its Err method summarizes it.
type CheckReport struct {
	HealthCounts
	// Coins is ascending by ID.
	Coins []CoinStatus `json:"coins"`
	// RestoreUnfinished means that the report may lack coins; see [ErrRestoreUnfinished].
	RestoreUnfinished bool `json:"restore_unfinished,omitempty"`
	cause             string
}

// Err is [HealthCounts.Err], with the cause of [ErrNoQuorum].
func (r CheckReport) Err() error { return r.buildError(r.cause) }

// Check asks all 25 servers about coins. It moves and repairs none, but makes the servers settle split or abandoned
// votes on them sooner. It removes from the wallet the coins that a quorum shows with a new owner.
// An incoming coin has [HealthPending]. The error to expect is [ErrNotOwned].
func (w *Wallet) Check(ctx context.Context, request CheckRequest) (report CheckReport, err error) {
	isRestoring := w.client.IsRestoring()
	incoming, err := w.checkIncomingCoins(ctx, request.Coins, func(held []CoinID) (err error) {
		report, err = w.checkHeldCoins(ctx, held)
		return err
	})
	if err != nil {
		return CheckReport{}, fmt.Errorf("check: %w", err)
	}
	report.Coins, report.RestoreUnfinished = mergeStatuses(report.Coins, incoming), isRestoring
	report.Pending += len(incoming)
	return report, nil
}

// checkHeldCoins checks ids, or every held coin if ids is empty.
func (w *Wallet) checkHeldCoins(ctx context.Context, ids []CoinID) (report CheckReport, err error) {
	finishTracking := w.trackSentCoins(ids)
	diagnosis := w.startDiagnosis(ctx, w.countCoins())
	statuses, err := awaitResult(ctx, w.countCoins(), func(timeout time.Duration, done func([]client.CoinStatus, error)) client.Cancel {
		return w.client.Check(convertIDs(ids), timeout, done)
	})
	report.Coins, report.HealthCounts = convertStatuses(statuses, finishTracking())
	report.cause = diagnosis.finish(report.NoQuorum > 0)
	return report, w.syncAfter(err)
}

// checkIncomingCoins returns the statuses of the incoming coins among ids, or of all if ids is empty.
// Meanwhile it calls useHeld with the other IDs, unless ids names only incoming coins.
func (w *Wallet) checkIncomingCoins(ctx context.Context, ids []CoinID, useHeld func(held []CoinID) error) (statuses []CoinStatus, err error) {
	incoming, _ := w.client.ListHoldings(0, 0, client.StateIncoming)
	selected, isOnlyIncoming := convertIDs(ids), map[CoinID]bool{}
	incoming = slices.DeleteFunc(incoming, func(holding client.Holding) bool {
		_, isSelected := slices.BinarySearch(selected, holding.Coin)
		return selected != nil && !isSelected
	})
	for _, holding := range incoming {
		_, isHeld := w.client.GetHolding(holding.Coin)
		isOnlyIncoming[CoinID(holding.Coin)] = !isHeld
	}
	var group errgroup.Group
	if held := slices.DeleteFunc(slices.Clone(ids), func(id CoinID) bool { return isOnlyIncoming[id] }); len(held) > 0 || len(ids) == 0 {
		group.Go(func() error { return useHeld(held) })
	}
	if len(incoming) > 0 {
		group.Go(func() error {
			watched, err := watchClaims(ctx, w.client, buildInParallel(len(incoming), func(index int) client.Claim {
				return client.Claim{Version: incoming[index].Next(), Root: w.deriveRoot(incoming[index].Next())}
			}))
			for index := range watched {
				watched[index].Health = client.HealthPending
			}
			statuses, _ = convertStatuses(watched, nil)
			return err
		})
	}
	err = group.Wait()
	return statuses, err
}

// mergeStatuses returns held and incoming, ascending by ID. The result is not nil, so that its JSON is an array.
func mergeStatuses(held, incoming []CoinStatus) []CoinStatus {
	merged := append(append([]CoinStatus{}, held...), incoming...)
	slices.SortStableFunc(merged, func(a, b CoinStatus) int { return cmp.Compare(a.ID, b.ID) })
	return merged
}

// syncAfter syncs what an operation that returned err has recorded, and returns the errors of both.
func (w *Wallet) syncAfter(err error) error {
	if syncErr := w.store.Sync(); !errors.Is(err, syncErr) {
		return errors.Join(err, syncErr)
	}
	return err
}
