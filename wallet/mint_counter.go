package wallet

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

const (
	mintCounterSuffix  = ".counter"
	mintCounterVersion = 1
)

// ErrStaleMintCounter means that the fleet already has a coin with one of the counter's
// next IDs, so the counter file is missing or is an old copy, or that the file is damaged.
var ErrStaleMintCounter = errors.New("stale mint counter")

// mintCounterLockSuffix ends the name of the lock file of a counter.
const mintCounterLockSuffix = ".lock"

// mintCounter is the content of the counter file.
type mintCounter struct {
	Version int    `json:"version"`
	NextID  uint64 `json:"next_id"`
	// LastID is the first ID of the last reservation, and LastTag the tag that it was reserved for.
	LastID  coin.ID `json:"last_id"`
	LastTag string  `json:"last_tag"`
	// MinNextID is NextID as it was written, so that a lowered NextID is noticed, and an issuer can still raise NextID.
	MinNextID uint64 `json:"min_next_id,omitempty"`
}

// reserveIDs durably reserves count IDs of the key file keyPath for this wallet and returns the first.
// If this wallet made the last reservation and was killed before it stored its
// intents, it gets those IDs again, for which it derives the same tags.
// The caller deletes firstID from w.runningMints once its intents are synced, or never will be.
func (w *Wallet) reserveIDs(ctx context.Context, keyPath string, count int) (firstID coin.ID, err error) {
	path, err := findMintCounter(keyPath)
	if err != nil {
		return 0, err
	}
	unlock, err := w.lockMintCounter(ctx, path, count)
	if err != nil {
		return 0, explainCounterError(err, path)
	}
	defer func() { err = errors.Join(err, unlock()) }()
	shareWithKeyReaders(path+mintCounterLockSuffix, keyPath)
	counter, err := readMintCounter(path)
	if err != nil {
		return 0, explainCounterError(err, path)
	}
	nextID := counter.NextID
	if nextID < counter.MinNextID {
		return 0, fmt.Errorf("%w: %s has next_id %d, expected at least its min_next_id %d; it is damaged, so raise next_id to that",
			ErrStaleMintCounter, path, nextID, counter.MinNextID)
	}
	candidates := []uint64{nextID}
	_, isRunning := w.runningMints.Load(counter.LastID)
	mints, err := w.store.FindOperationsByFirstCoin(walletstore.KindMint, coin.Version{Coin: counter.LastID})
	if err != nil {
		return 0, err
	}
	if counter.LastTag == w.formatFirstTag(counter.LastID) && !isRunning && len(mints) == 0 {
		candidates = []uint64{uint64(counter.LastID), nextID}
	}
	var usedIDs []coin.ID
	for _, candidate := range candidates {
		if candidate > math.MaxUint32-uint64(count) {
			return 0, fmt.Errorf("%w: next_id %d plus count %d exceeds the largest coin ID", ErrTooLarge, candidate, count)
		}
		firstID = coin.ID(candidate)
		if usedIDs, err = w.listUsedIDs(ctx, firstID, count, nextID); err != nil {
			return 0, err
		} else if len(usedIDs) > 0 {
			continue
		}
		nextID = max(nextID, candidate+uint64(count))
		if err = writeMintCounter(path, keyPath, mintCounter{mintCounterVersion, nextID, firstID, w.formatFirstTag(firstID), nextID}); err == nil {
			w.runningMints.Store(firstID, nil)
		}
		return firstID, explainCounterError(err, path)
	}
	return 0, fmt.Errorf("%w: %s gives next_id %d, but coin %d exists; put the current counter file beside the key",
		ErrStaleMintCounter, path, nextID, slices.Max(usedIDs))
}

// lockMintCounter waits for the reservations of w until the timeout of a call on count coins, and then for those of other wallets.
func (w *Wallet) lockMintCounter(ctx context.Context, path string, count int) (unlock func() error, err error) {
	waitCtx, cancel := context.WithTimeout(ctx, computeTimeout(ctx, count))
	defer cancel()
	release, err := w.taskLocks.acquire(waitCtx, "mint")
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, buildQuorumError("no coin ID is confirmed to be unused", "the timeout ended while another mint of this wallet waited for the servers", "nothing was minted")
	} else if err != nil {
		return nil, err
	}
	lock, err := walletstore.AcquireLock(ctx, vfs.OS, path+mintCounterLockSuffix)
	if err != nil {
		release()
		return nil, err
	}
	return func() error {
		defer release()
		return lock.Close()
	}, nil
}

func (w *Wallet) formatFirstTag(id coin.ID) string {
	tag := w.deriveRoot(coin.Version{Coin: id, Generation: 1})
	return hex.EncodeToString(tag[:])
}

// listUsedIDs returns those of the count IDs from firstID that the fleet has. It returns none only if each is confirmed to be unused.
// nextID is that of the counter.
func (w *Wallet) listUsedIDs(ctx context.Context, firstID coin.ID, count int, nextID uint64) (usedIDs []coin.ID, err error) {
	claims := make([]client.Claim, count)
	for index := range claims {
		claims[index].Coin = firstID + coin.ID(index) // Only a check of generation 0 shows the votes for a mint.
	}
	diagnosis := w.startDiagnosis(ctx, count)
	defer diagnosis.finish(false)
	statuses, err := watchClaims(ctx, w.client, claims)
	if err != nil {
		return nil, err
	}
	usedIDs, unconfirmed := classifyIDs(statuses, nextID, w.Fleet().Size())
	if unconfirmed != nil {
		return nil, buildUnconfirmedIDError(unconfirmed, diagnosis.finish(true))
	}
	return usedIDs, nil
}

// classifyIDs returns the used IDs of statuses, which ascend, or else a status that stops the mint, or neither. Votes below nextID
// count as a use. Those from nextID on stop the mint unless a record there does, because this check makes the servers drop them.
func classifyIDs(statuses []client.CoinStatus, nextID uint64, size quorum.Size) (usedIDs []coin.ID, unconfirmed *client.CoinStatus) {
	var voted *client.CoinStatus
	for index := range statuses {
		switch status := &statuses[index]; {
		case isIDUsed(status) || uint64(status.Coin) < nextID && hasUnfinishedMint(status):
			usedIDs = append(usedIDs, status.Coin)
		case hasUnfinishedMint(status):
			voted = cmp.Or(voted, status)
		case !isIDUnused(status, size):
			unconfirmed = cmp.Or(unconfirmed, status)
		}
	}
	switch {
	case len(usedIDs) == 0:
		return nil, cmp.Or(voted, unconfirmed)
	case voted != nil && uint64(slices.Max(usedIDs)) < nextID:
		return nil, voted
	default:
		return usedIDs, nil
	}
}

// buildUnconfirmedIDError returns the error for an ID that is neither used nor unused. Votes for an earlier mint replace cause.
func buildUnconfirmedIDError(status *client.CoinStatus, cause string) error {
	subject := fmt.Sprintf("coin ID %d is not confirmed to be unused", status.Coin)
	if !hasUnfinishedMint(status) {
		return buildQuorumError(subject, cause, "nothing was minted")
	}
	return fmt.Errorf("%w: %s because %d servers show an unfinished mint of it, so the counter file may be an old copy; nothing was minted; "+
		"before any retry, make sure that the current counter file is beside the key, since the servers drop abandoned votes and a retry then takes the ID",
		ErrNoQuorum, subject, findClaimants(status).Len())
}

// findClaimants returns the servers on which status, which is of generation 0, shows a record or a vote.
func findClaimants(status *client.CoinStatus) quorum.Set {
	return status.FindServers(client.ServerSuperseded) | status.FindServers(client.ServerVoted)
}

// hasUnfinishedMint reports whether status, which is of an ID that is not used, has more claimants than the one server that may be faulty.
func hasUnfinishedMint(status *client.CoinStatus) bool {
	return findClaimants(status).Len() >= quorum.Size(coin.MaxServers).Thresholds().HolderCount
}

// isIDUsed reports whether status, which is of generation 0, shows a record on more servers than the one that may be faulty.
func isIDUsed(status *client.CoinStatus) bool {
	return status.FindServers(client.ServerSuperseded).Len() >= quorum.Size(coin.MaxServers).Thresholds().HolderCount
}

// isIDUnused reports whether status, which is of generation 0, shows a record or vote on at most one server,
// and neither on a quorum. That quorum shares a server with every certificate, so a single record is false.
func isIDUnused(status *client.CoinStatus, size quorum.Size) bool {
	return !hasUnfinishedMint(status) && (status.FindServers(client.ServerNoNumber)|status.FindServers(client.ServerPass)).Len() >= size.Quorum()
}
