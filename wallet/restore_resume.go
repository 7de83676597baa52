package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"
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
	return errIncompleteCoins
}

// RestoreErr is [Wallet.RestoreErr]. It returns nil if damage hides the answer.
func (w *DamagedWallet) RestoreErr() error {
	if isRestoring, _ := w.database.IsRestoring(); !isRestoring {
		return nil
	}
	return errIncompleteCoins
}

var errIncompleteCoins = fmt.Errorf("%w, so the wallet may lack coins or list spent ones", ErrRestoreUnfinished)

// addRestoreState returns err, which is about a missing coin, with the note that an unfinished restore may be its cause.
func (w *Wallet) addRestoreState(err error) error {
	if !w.client.IsRestoring() {
		return err
	}
	return fmt.Errorf("%w; %s", err, ErrRestoreUnfinished.Error())
}

// beginRestore starts a restore, unless one is unfinished.
func (w *Wallet) beginRestore() {
	if !w.client.IsRestoring() {
		w.restartRestore()
	}
}

// restartRestore starts a restore that relies on no earlier answer of the servers.
func (w *Wallet) restartRestore() {
	w.client.BeginRestore()
	w.hasRemovedSpentCoins.Store(false)
}

// ResumeRestore continues an unfinished [Restore], and does nothing
// if there is none. onProgress is as in [RestoreOptions]. The error to expect is [ErrNoQuorum].
// Concurrent calls run one at a time. Those without a deadline share the ErrNoQuorum of an attempt that began while they waited.
func (w *Wallet) ResumeRestore(ctx context.Context, onProgress func(Progress)) (report RestoreReport, err error) {
	defer func() { report.Balance = w.Balance() }()
	if !w.client.IsRestoring() {
		return report, nil
	}
	callTime := time.Now()
	release, err := w.taskLocks.acquire(ctx, "restore")
	if err != nil {
		return report, convertRestoreError(err)
	}
	defer release()
	if !w.client.IsRestoring() {
		return report, nil
	}
	_, hasDeadline := ctx.Deadline()
	if failure := w.restoreFailure; !hasDeadline && failure != nil && failure.startTime.After(callTime) {
		return report, failure.err
	}
	startTime := time.Now()
	if err = convertRestoreError(w.findCoins(ctx, onProgress, &report)); !hasDeadline && ctx.Err() == nil && errors.Is(err, ErrNoQuorum) {
		w.restoreFailure = &restoreFailure{startTime, err}
	}
	return report, err
}

// restoreFailure is an attempt of ResumeRestore that had no deadline, and ended with ErrNoQuorum.
type restoreFailure struct {
	startTime time.Time
	err       error
}
