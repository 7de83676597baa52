package wallet

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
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
)

// restoreBySharedScan makes one attempt to finish the restores of wallets from one download of the fleet's labels.
func (h *Host) restoreBySharedScan(ctx context.Context, wallets []*Wallet) error {
	matches, err := h.matchLabels(ctx, buildInParallel(len(wallets), func(index int) coin.FindKey { return wallets[index].store.Seed.DeriveFindKey() }))
	if err != nil {
		return err
	}
	var adoptions errgroup.Group
	adoptions.SetLimit(maxConcurrentAdoptions)
	for index, w := range wallets {
		adoptions.Go(func() error {
			_, err := w.resumeRestore(ctx, func(timeout time.Duration, done func([]coin.Version, error)) client.Cancel {
				return w.client.AdoptMatches(matches[index], timeout, done)
			})
			return err
		})
	}
	return adoptions.Wait()
}

// matchLabels returns, for each of keys, the fleet's versions with its label. The only error is that of ctx.
func (h *Host) matchLabels(ctx context.Context, keys []coin.FindKey) ([][]coin.Version, error) {
	tables := make(chan *client.LabelTable)
	go h.downloadTables(ctx, tables)
	matches, coveredCount := make([][]coin.Version, len(keys)), uint64(0)
	for table := range tables {
		var tasks errgroup.Group
		tasks.SetLimit(runtime.GOMAXPROCS(0))
		for start := 0; start < len(keys) && ctx.Err() == nil; start += matchTaskSize {
			tasks.Go(func() error {
				for offset, versions := range table.FindMatches(keys[start:min(start+matchTaskSize, len(keys))]) {
					matches[start+offset] = append(matches[start+offset], versions...)
				}
				return nil
			})
		}
		if _ = tasks.Wait(); ctx.Err() == nil { // No task returns an error.
			coveredCount += labelTableSize
			slog.Info("searching for the coins of restored wallets", "wallets", len(keys), "covered_ids", min(coveredCount, table.Limit), "all_ids", table.Limit)
		}
	}
	return matches, ctx.Err()
}

// downloadTables sends the tables of all coin IDs, unless ctx ends first, and closes tables. An outage only delays it.
func (h *Host) downloadTables(ctx context.Context, tables chan<- *client.LabelTable) {
	defer close(tables)
	for start, limit := uint64(0), uint64(1); start < limit && ctx.Err() == nil; {
		table, err := h.downloadTable(ctx, start)
		if err == nil {
			start, limit = start+labelTableSize, max(limit, table.Limit)
			tables <- table
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(restoreRetryInterval):
			slog.Warn("repeating a part of the search for the coins of restored wallets", "first_id", start, "error", err)
		}
	}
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
	return table, errors.Join(err, w.close())
}
