package wallet

import (
	"cmp"
	"context"
)

// RestoreBySharedScan makes one attempt for all wallets of h, and calls afterDownload between the download of the labels and the checks.
func (h *Host) RestoreBySharedScan(ctx context.Context, afterDownload func()) error {
	searches := buildSearches(h.listOpenAccounts())
	err := h.matchLabels(ctx, searches)
	afterDownload()
	checkMatches(ctx, searches)
	return cmp.Or(err, finishSearches(ctx, searches))
}
