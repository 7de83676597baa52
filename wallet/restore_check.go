package wallet

import (
	"context"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/quorum"
)

// restoreCheckTask is the task lock under which a wallet with an unfinished restore checks its held coins.
const restoreCheckTask = "restore-check"

// runRestoreCheck is checkRestoredCoins under its lock.
func (w *Wallet) runRestoreCheck(ctx context.Context, includesDecided bool, report *RestoreReport) error {
	release, err := w.taskLocks.acquire(ctx, restoreCheckTask)
	if err != nil {
		return err
	}
	defer release()
	return w.checkRestoredCoins(ctx, includesDecided, report)
}

// checkRestoredCoins checks the undecided coins, or all held ones if includesDecided, and counts in report those
// that it removes as spent. It returns a client.ScanError if a quorum answered for no coin.
func (w *Wallet) checkRestoredCoins(ctx context.Context, includesDecided bool, report *RestoreReport) error {
	diagnosis := w.startDiagnosis(ctx, w.countCoins())
	statuses, err := awaitResult(ctx, w.countCoins(), func(timeout time.Duration, done func([]client.CoinStatus, error)) client.Cancel {
		return w.client.CheckRestoredCoins(includesDecided, timeout, done)
	})
	answeredCount := 0
	for index := range statuses {
		if statuses[index].Health == client.HealthSpent {
			report.Removed++
		}
		if fleet.ServerCount-statuses[index].FindServers(client.ServerUnreachable).Len() >= quorum.Size(fleet.ServerCount).Quorum() {
			answeredCount++
		}
	}
	if err == nil && answeredCount == len(statuses) {
		w.hasRemovedSpentCoins.Store(true)
	}
	isUnanswered := answeredCount == 0 && len(statuses) > 0
	if cause := diagnosis.finish(isUnanswered); err == nil && isUnanswered {
		err = client.ScanError(cause)
	}
	return w.syncAfter(err)
}

// recheckUndecidedCoins gives the held coins that are in mid-transfer some time to be decided.
func (w *Wallet) recheckUndecidedCoins(ctx context.Context, report *RestoreReport) (err error) {
	for count := 0; count < restore.MaxRecheckCount && err == nil && w.client.HasUndecidedCoins(); count++ {
		select {
		case <-time.After(restore.RecheckDelay << count):
		case <-ctx.Done():
		}
		err = w.runRestoreCheck(ctx, false, report)
	}
	return err
}

// removeSpentCoins precedes a send during a restore. It checks the undecided coins, unless a concurrent
// call has done so, and returns the number of spent ones. The send takes no coin that stays undecided.
func (w *Wallet) removeSpentCoins(ctx context.Context) (removedCount int, err error) {
	lockCtx, cancel := context.WithTimeout(ctx, computeTimeout(ctx, w.countCoins()))
	defer cancel()
	var report RestoreReport
	release, err := w.taskLocks.acquire(lockCtx, restoreCheckTask)
	if err == nil {
		defer release()
		if !w.hasRemovedSpentCoins.Load() {
			err = w.checkRestoredCoins(ctx, false, &report)
		}
	}
	return report.Removed, convertRestoreError(err)
}
