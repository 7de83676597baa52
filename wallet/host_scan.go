package wallet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// minSharedScanWallets is the number of scans that cost the servers as much as one download of all labels.
	minSharedScanWallets = 16
	// labelTableSize is the number of coin IDs in one client.LabelTable, which then takes 16 MiB.
	labelTableSize = 1 << 21
	// matchTaskSize is the number of wallets that one goroutine matches against a table.
	matchTaskSize = 64
	// maxConcurrentAdoptions bounds the wallets that check their matches at once.
	maxConcurrentAdoptions = 64
	// maxAdoptionRounds bounds how often one attempt follows a coin to another wallet.
	maxAdoptionRounds = 8
)

// searchingWallet is the state of one wallet in a shared scan.
type searchingWallet struct {
	number uint32
	// undecided is the wallet while it has undecided coins, since an eviction would lose that state.
	undecided *Wallet
	key       coin.FindKey
	// matches holds the versions with the wallet's label that it has yet to check.
	matches []coin.Version
	// err keeps the restore unfinished.
	err error
}

// restoreBySharedScan makes one attempt to finish the restores of the wallets numbers
// from one download of the fleet's labels.
func (h *Host) restoreBySharedScan(ctx context.Context, numbers []uint32) error {
	for {
		sequence, searches := h.Fleet().GetSequence(), h.buildSearches(numbers)
		scanErr := h.matchLabels(ctx, searches)
		h.checkMatches(ctx, searches)
		if h.hasFleetSequence(sequence) { // See findCoins.
			if err := cmp.Or(scanErr, ctx.Err()); err != nil {
				return err
			}
			return h.finishSearches(ctx, searches)
		}
	}
}

func (h *Host) buildSearches(numbers []uint32) []*searchingWallet {
	return buildInParallel(len(numbers), func(index int) *searchingWallet {
		seed := h.database.Catalog.GetSeed(numbers[index])
		return &searchingWallet{number: numbers[index], key: seed.DeriveFindKey()}
	})
}

// checkMatches makes searches check their held coins and their matches. A coin that one of them has
// lost since the download may be another's by now, so all then match the labels of its later owners.
func (h *Host) checkMatches(ctx context.Context, searches []*searchingWallet) {
	h.runSearches(searches, func(w *Wallet, _ *searchingWallet) error {
		return w.runRestoreCheck(ctx, true, new(RestoreReport))
	})
	for round := 0; round < maxAdoptionRounds && ctx.Err() == nil; round++ {
		laterOwners := h.adoptMatches(ctx, searches)
		if len(laterOwners) == 0 {
			break
		}
		runInParallel(len(searches), func(index int) { searches[index].matches = restore.SelectMatches(laterOwners, searches[index].key) })
	}
}

// finishSearches ends the restore of each of searches that is complete, and returns the first error of any.
func (h *Host) finishSearches(ctx context.Context, searches []*searchingWallet) error {
	h.runSearches(searches, func(w *Wallet, s *searchingWallet) error {
		if len(s.matches) > 0 {
			return client.ScanError("its coins kept moving")
		}
		return w.finishRestore(ctx, new(RestoreReport))
	})
	return cmp.Or(buildInParallel(len(searches), func(index int) error { return searches[index].err })...)
}

// runSearches calls step for each of searches that has no error, and stores its result there.
func (h *Host) runSearches(searches []*searchingWallet, step func(*Wallet, *searchingWallet) error) {
	var steps errgroup.Group
	steps.SetLimit(maxConcurrentAdoptions)
	for _, s := range searches {
		steps.Go(func() error {
			if s.err != nil {
				return nil
			}
			w, err := h.loadWalletInService(s.number)
			if w != nil {
				err = step(w, s)
			}
			s.err, s.undecided = err, nil
			if w != nil && err == nil && w.client.HasUndecidedCoins() {
				s.undecided = w
			}
			return nil
		})
	}
	_ = steps.Wait() // No step returns an error.
}

// adoptMatches makes searches check and store their matches, and returns the later owners of those that they did not get.
func (h *Host) adoptMatches(ctx context.Context, searches []*searchingWallet) map[restore.LabeledVersion]struct{} {
	var mutex sync.Mutex
	laterOwners := map[restore.LabeledVersion]struct{}{}
	matched := slices.DeleteFunc(slices.Clone(searches), func(s *searchingWallet) bool { return len(s.matches) == 0 })
	h.runSearches(matched, func(w *Wallet, s *searchingWallet) error {
		adopt := func(timeout time.Duration, done func(client.Adoption, error)) client.Cancel {
			return w.client.AdoptMatches(s.matches, timeout, done)
		}
		adoption, err := runSearch(ctx, w, adopt)
		mutex.Lock()
		defer mutex.Unlock()
		s.matches = nil
		maps.Copy(laterOwners, adoption.LaterOwners)
		return err
	})
	return laterOwners
}

// matchLabels sets the matches of searches to the fleet's versions with their labels. After an error some may be missing.
func (h *Host) matchLabels(ctx context.Context, searches []*searchingWallet) error {
	keys := buildInParallel(len(searches), func(index int) coin.FindKey { return searches[index].key })
	tables := make(chan *client.LabelTable)
	var download errgroup.Group
	download.Go(func() error { return h.downloadTables(ctx, tables) })
	coveredCount := uint64(0)
	for table := range tables {
		var tasks errgroup.Group
		tasks.SetLimit(runtime.GOMAXPROCS(0))
		for start := 0; start < len(keys) && ctx.Err() == nil; start += matchTaskSize {
			tasks.Go(func() error {
				for offset, versions := range table.FindMatches(keys[start:min(start+matchTaskSize, len(keys))]) {
					searches[start+offset].matches = append(searches[start+offset].matches, versions...)
				}
				return nil
			})
		}
		if _ = tasks.Wait(); ctx.Err() == nil { // No task returns an error.
			coveredCount = max(coveredCount+labelTableSize, table.NextID)
			slog.Info("searching for the coins of restored wallets", "wallets", len(keys), "covered_ids", min(coveredCount, table.Limit), "all_ids", table.Limit)
		}
	}
	return cmp.Or(download.Wait(), ctx.Err())
}

// downloadTables sends the tables of all coin IDs, unless ctx ends first, and closes tables. An outage only delays
// it. If a quorum answers and does not cover some ID, it sends that table too, and returns the client.ScanError.
func (h *Host) downloadTables(ctx context.Context, tables chan<- *client.LabelTable) (gapErr error) {
	defer close(tables)
	for start, limit := uint64(0), uint64(1); start < limit && ctx.Err() == nil; {
		table, err := h.downloadTable(ctx, start)
		if _, hasGap := errors.AsType[client.ScanError](err); hasGap {
			slog.Warn("the search for the coins of restored wallets is incomplete, and will be repeated", "first_id", start, "error", err)
			gapErr, err = err, nil
		}
		if err == nil {
			start, limit = max(start+labelTableSize, table.NextID), max(limit, table.Limit)
			tables <- table
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(restoreRetryInterval):
			slog.Warn("repeating a part of the search for the coins of restored wallets", "first_id", start, "error", err)
		}
	}
	return gapErr
}

// downloadTable uses connections of its own, so that no payment waits behind the download.
func (h *Host) downloadTable(ctx context.Context, start uint64) (*client.LabelTable, error) {
	w, err := openWatcher(h.Fleet())
	if err != nil {
		return nil, err
	}
	table, err := awaitResult(ctx, scanCoinCount, func(timeout time.Duration, done func(*client.LabelTable, error)) client.Cancel {
		return w.client.ListLabels(start, start+labelTableSize, timeout, done)
	})
	learned := w.answers.follower.AwaitFleet()
	for sequence := h.Fleet().GetSequence() + 1; sequence <= learned.GetSequence(); sequence++ {
		err = cmp.Or(h.follower.AdoptSuccession(learned.GetSuccession(sequence).Encode()), err)
	}
	return table, errors.Join(err, w.close())
}
