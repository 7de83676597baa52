package wallet

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

const (
	mintCounterSuffix  = ".counter"
	mintCounterVersion = 1
)

// ErrStaleMintCounter means that the fleet already has a coin with the counter's
// next ID, so the counter file is missing or is an old copy.
var ErrStaleMintCounter = errors.New("stale mint counter")

// mintCounter is the content of the counter file.
type mintCounter struct {
	Version int    `json:"version"`
	NextID  uint64 `json:"next_id"`
	// LastID is the first ID of the last reservation, and LastTag the tag that it was reserved for.
	LastID  coin.ID `json:"last_id"`
	LastTag string  `json:"last_tag"`
}

// reserveIDs durably reserves count IDs for this wallet and returns the first.
// If this wallet made the last reservation and was killed before it stored its
// intents, it gets those IDs again, for which it derives the same tags.
func (w *Wallet) reserveIDs(ctx context.Context, path string, count int) (firstID coin.ID, err error) {
	lock, err := walletstore.AcquireLock(ctx, vfs.OS, path+".lock")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	counter, err := readMintCounter(path)
	if err != nil {
		return 0, err
	}
	candidates := []uint64{counter.NextID}
	mints, err := w.store.FindOperationsByFirstCoin(walletstore.KindMint, coin.Version{Coin: counter.LastID})
	if err != nil {
		return 0, err
	}
	if counter.LastTag == w.formatFirstTag(counter.LastID) && len(mints) == 0 {
		candidates = []uint64{uint64(counter.LastID), counter.NextID}
	}
	for _, candidate := range candidates {
		if candidate > math.MaxUint32-uint64(count) {
			return 0, fmt.Errorf("%w: next_id %d plus count %d exceeds the largest coin ID", ErrTooLarge, candidate, count)
		}
		firstID = coin.ID(candidate)
		if isUnused, err := w.isUnusedID(ctx, firstID); err != nil {
			return 0, err
		} else if isUnused {
			text, _ := json.Marshal(mintCounter{mintCounterVersion, max(counter.NextID, candidate+uint64(count)), firstID, w.formatFirstTag(firstID)})
			return firstID, vfs.WriteFile(vfs.OS, path, append(text, '\n'))
		}
	}
	return 0, fmt.Errorf("%w: %s gives next_id %d, but that coin exists; put the current counter file beside the key",
		ErrStaleMintCounter, path, counter.NextID)
}

func readMintCounter(path string) (counter mintCounter, err error) {
	text, err := vfs.ReadFile(vfs.OS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return counter, nil
	} else if err != nil {
		return counter, err
	}
	if json.Unmarshal(textinput.Decode(text), &counter) != nil || counter.Version != mintCounterVersion {
		return counter, fmt.Errorf("%w: %s is not a mint counter of version %d", ErrMalformed, path, mintCounterVersion)
	}
	return counter, nil
}

func (w *Wallet) formatFirstTag(id coin.ID) string {
	tag := w.deriveRoot(coin.Version{Coin: id, Generation: 1})
	return hex.EncodeToString(tag[:])
}

// isUnusedID reports whether a quorum answers and no server has a record or vote for id.
func (w *Wallet) isUnusedID(ctx context.Context, id coin.ID) (bool, error) {
	diagnosis := w.startDiagnosis(ctx, 1)
	defer diagnosis.finish(false)
	statuses, err := watchClaims(ctx, w.client, []client.Claim{{Version: coin.Version{Coin: id, Generation: 1}}})
	if err != nil {
		return false, err
	}
	answerCount := 0
	for _, state := range statuses[0].Servers {
		if state == client.ServerOlder {
			answerCount++
		} else if state != client.ServerUnreachable && state != client.ServerFenced {
			return false, nil
		}
	}
	if answerCount < w.Fleet().Size().Quorum() {
		return false, buildQuorumError(fmt.Sprintf("coin ID %d is not confirmed to be unused", id), diagnosis.finish(true), "nothing was minted")
	}
	return true, nil
}
