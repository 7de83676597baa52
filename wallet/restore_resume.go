package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// restoreRetryInterval is the time between the attempts of Run to finish a restore.
const restoreRetryInterval = 5 * time.Second

// ErrRestoreUnfinished means that a [Restore] was interrupted, so the wallet may lack
// coins or list spent ones. [Wallet.ResumeRestore], [Wallet.Run] and Restore finish it.
var ErrRestoreUnfinished = errors.New("the restore is unfinished")

// RestoreErr returns an error that wraps [ErrRestoreUnfinished] if a restore is unfinished, and otherwise nil.
func (w *Wallet) RestoreErr() error {
	if !w.client.IsRestoring() {
		return nil
	}
	return fmt.Errorf("%w, so the wallet may lack coins or list spent ones", ErrRestoreUnfinished)
}

// addRestoreState returns err, which is about a missing coin, with the note that an unfinished restore may be its cause.
func (w *Wallet) addRestoreState(err error) error {
	if !w.client.IsRestoring() {
		return err
	}
	return fmt.Errorf("%w; %s", err, ErrRestoreUnfinished.Error())
}

// ResumeRestore continues an unfinished [Restore] from its stored progress, and does nothing
// if there is none. onProgress is as in [RestoreOptions]. The error to expect is [ErrNoQuorum].
func (w *Wallet) ResumeRestore(ctx context.Context, onProgress func(Progress)) (RestoreReport, error) {
	return w.resumeRestore(ctx, w.buildScan(onProgress))
}

func (w *Wallet) resumeRestore(ctx context.Context, search startFunc[[]coin.Version]) (RestoreReport, error) {
	if w.client.IsRestoring() {
		release, err := w.taskLocks.acquire(ctx, "restore")
		if errors.Is(err, context.DeadlineExceeded) {
			err = buildRestoreError("the timeout ended before the search did")
		}
		if err != nil {
			return RestoreReport{Balance: w.Balance()}, err
		}
		defer release()
	}
	if !w.client.IsRestoring() {
		return RestoreReport{Balance: w.Balance()}, nil
	}
	return w.findCoins(ctx, search)
}
