package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/coin"
)

// scanCoinCount is the number of coins for which a scan of the fleet gets time by default: 5 minutes without progress.
const scanCoinCount = 290_000

// findCoins makes one attempt to finish the restore, and adds to the counts of report. It starts over
// after a succession, since the replaced servers may have answered, and they lack the coins saved since.
func (w *Wallet) findCoins(ctx context.Context, onProgress func(Progress), report *RestoreReport) error {
	for {
		sequence := w.Fleet().GetSequence()
		err := w.runRestoreCheck(ctx, true, report)
		if err == nil && w.host.hasFleetSequence(sequence) {
			var found []coin.Version
			found, err = runSearch(ctx, w, func(timeout time.Duration, done func([]coin.Version, error)) client.Cancel {
				return w.client.Scan(!w.store.HasLabels, timeout, func(done, total int) { reportProgress(onProgress, done, total) }, done)
			})
			report.Found += len(found)
		}
		switch {
		case !w.host.hasFleetSequence(sequence):
			w.restartRestore()
		case err != nil:
			return err
		default:
			return w.finishRestore(ctx, report)
		}
	}
}

// hasFleetSequence reports whether sequence is that of the fleet, once the successions that servers have reported are downloaded.
func (h *Host) hasFleetSequence(sequence int) bool {
	return h.follower.AwaitFleet().GetSequence() == sequence
}

// runSearch runs search for w, and adds the cause to its ErrNoQuorum.
func runSearch[Result any](ctx context.Context, w *Wallet, search startFunc[Result]) (Result, error) {
	diagnosis := w.startDiagnosis(ctx, scanCoinCount)
	result, err := awaitResult(ctx, scanCoinCount, search)
	diagnosis.isPageUnanswered = errors.Is(err, restore.ErrPageUnanswered)
	cause := diagnosis.finish(errors.Is(err, ErrNoQuorum))
	switch _, hasCause := errors.AsType[client.ScanError](err); {
	case !errors.Is(err, ErrNoQuorum):
	case errors.Is(ctx.Err(), context.Canceled):
		err = ctx.Err()
	case !hasCause:
		err = client.ScanError(cause)
	}
	return result, err
}

// finishRestore ends the restore after a complete search, unless a held coin stays undecided.
func (w *Wallet) finishRestore(ctx context.Context, report *RestoreReport) error {
	if err := w.recheckUndecidedCoins(ctx, report); err != nil {
		return err
	}
	// The history lists only synced operations, and must have the found coins once it lacks RestoreUnfinished.
	if err := w.store.Sync(); err != nil {
		return err
	}
	return w.syncAfter(convertError(w.client.FinishRestore()))
}

// convertRestoreError returns the public form of the error of an attempt to finish a restore.
func convertRestoreError(err error) error {
	cause, hasCause := errors.AsType[client.ScanError](err)
	if errors.Is(err, context.DeadlineExceeded) {
		cause, hasCause = "the timeout ended before the search did", true
	}
	if !hasCause {
		return err
	}
	return fmt.Errorf("%w: the wallet may lack coins or list spent ones%s; resume or repeat the restore later, with no timeout or one that suffices for a whole search", ErrNoQuorum, formatCause(string(cause)))
}
