package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// Check asks all 25 servers about coins and changes nothing on them. It removes
// from the wallet the coins that a quorum shows with a new owner. The error to expect is [ErrNotOwned].
func (w *Wallet) Check(ctx context.Context, request CheckRequest) (report CheckReport, err error) {
	report.RestoreUnfinished = w.client.IsRestoring()
	isSent := w.getSentCoins(request.Coins)
	diagnosis := w.startDiagnosis(ctx, w.countCoins())
	statuses, err := awaitResult(ctx, w.countCoins(), func(timeout time.Duration, done func([]client.CoinStatus, error)) client.Cancel {
		return w.client.Check(convertIDs(request.Coins), timeout, done)
	})
	report.Coins, report.HealthCounts = convertStatuses(statuses, isSent)
	report.cause = diagnosis.finish(report.NoQuorum > 0)
	if err = w.syncAfter(err); err != nil {
		return CheckReport{}, fmt.Errorf("check: %w", err)
	}
	return report, nil
}

// syncAfter syncs what an operation that returned err has recorded, and returns the errors of both.
func (w *Wallet) syncAfter(err error) error {
	if syncErr := w.store.Sync(); !errors.Is(err, syncErr) {
		return errors.Join(err, syncErr)
	}
	return err
}

// getSentCoins returns the sent coins among ids, or all of them if ids is empty.
func (w *Wallet) getSentCoins(ids []CoinID) map[CoinID]bool {
	isSent := map[CoinID]bool{}
	if len(ids) == 0 {
		holdings, _ := w.client.ListHoldings(0, 0, client.StateSent)
		for _, holding := range holdings {
			isSent[CoinID(holding.Coin)] = true
		}
	}
	for _, id := range convertIDs(ids) {
		holding, isHeld := w.client.GetHolding(id)
		isSent[CoinID(id)] = isHeld && holding.State == client.StateSent
	}
	return isSent
}
