package wallet

import (
	"cmp"
	"context"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// RestoreBySharedScan makes one attempt for all wallets of h, and calls afterDownload between the download of the labels and the checks.
func (h *Host) RestoreBySharedScan(ctx context.Context, afterDownload func()) error {
	searches := h.buildSearches(h.selectAccounts(func(*walletstore.Account) bool { return true }))
	err := h.matchLabels(ctx, searches)
	afterDownload()
	h.checkMatches(ctx, searches)
	return cmp.Or(err, h.finishSearches(ctx, searches))
}

// FailSearchAfterAnswers runs a search that the servers answer at first, and that then ends with searchErr.
func (w *Wallet) FailSearchAfterAnswers(ctx context.Context, searchErr error) error {
	_, err := runSearch(ctx, w, func(timeout time.Duration, done func([]coin.Version, error)) client.Cancel {
		return w.client.Scan(false, timeout, nil, func(found []coin.Version, err error) { done(found, cmp.Or(err, searchErr)) })
	})
	return convertRestoreError(err)
}

// StoreEntry stores entry behind the back of w and its host, as a process that was then killed did.
func (w *Wallet) StoreEntry(entry client.Entry) error {
	w.operations.Append([]client.Entry{entry}, nil)
	return w.store.Sync()
}
