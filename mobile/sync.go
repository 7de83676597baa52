package mobile

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/lodestone/wallet"
)

const maxSyncTimeout = 24 * time.Hour

// SyncResult is a result of [Wallet.SyncWallet]. It counts coins, whatever their values.
type SyncResult struct {
	// CheckedCount is the number of coins about which the servers were asked.
	CheckedCount int
	// UnconfirmedCount of them pass on every server that answered, while another did not answer. They are spendable.
	UnconfirmedCount int
}

// SyncWallet finishes the pending transfers and an unfinished restore, notices claimed payments, and returns once
// every coin passes on every server that answers. It is for a background task, and needs no Resume: it opens a
// suspended wallet, and suspends it again unless Resume was called meanwhile.
//
// It stops after timeoutMillis. If it has finished a transfer, it may then wait a few seconds for slow servers.
// After the code "no_quorum", "timeout", "fractured" or "suspended", its progress is stored and nothing is lost:
// let the platform retry the task.
func (w *Wallet) SyncWallet(timeoutMillis int64) (*SyncResult, error) {
	if timeoutMillis < 1 || timeoutMillis > maxSyncTimeout.Milliseconds() {
		return nil, fmt.Errorf("%w: timeoutMillis is %d, expected 1 to %d",
			wallet.ErrInvalidRequest, timeoutMillis, maxSyncTimeout.Milliseconds())
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeoutMillis)*time.Millisecond)
	defer cancel()
	current, err := w.beginSync()
	if err != nil {
		return nil, err
	}
	result, err := syncCoins(ctx, current.opened)
	if err = cmp.Or(err, w.endSync(current)); err != nil {
		return nil, err
	}
	return result, nil
}

func (w *Wallet) beginSync() (*session, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.openSession(); err != nil {
		return nil, err
	}
	w.session.syncCount++
	return w.session, nil
}

func (w *Wallet) endSync(begun *session) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	begun.syncCount--
	if begun.isClosed || begun.syncCount > 0 || w.isResumed {
		return nil
	}
	return w.closeSession()
}

func syncCoins(ctx context.Context, opened *wallet.Wallet) (*SyncResult, error) {
	if _, err := opened.ResumeRestore(ctx, nil); err != nil {
		return nil, err
	}
	// A transfer that another payee has won is finished too. The history has its outcome.
	if transfers, err := opened.Resume(ctx); err != nil {
		return nil, err
	} else if transfers.Pending > 0 {
		return nil, transfers.Err()
	}
	report, err := opened.Repair(ctx, wallet.RepairRequest{})
	if err != nil {
		return nil, err
	}
	if report.Healthy+len(report.Unhealthy) == 0 {
		opened.UpdateFleet(ctx) // No other request has reached the servers.
	}
	return summarizeRepair(report)
}

// summarizeRepair returns an error unless every coin that the wallet still holds passes on each server that answered.
func summarizeRepair(report wallet.RepairReport) (*SyncResult, error) {
	result := &SyncResult{CheckedCount: report.Healthy + len(report.Unhealthy)}
	report.Spent = 0 // Those coins have left the wallet, and GetGap reports it.
	if report.NoQuorum > 0 || report.Unknown > 0 {
		return nil, report.Err()
	}
	const repairableStates = string(wallet.ServerOlder) + string(wallet.ServerNoSecret) + string(wallet.ServerFenced)
	fracturedCount := 0
	for _, status := range report.Unhealthy {
		switch {
		case status.Health != wallet.HealthFractured: // It has left the wallet, or is being transferred.
		case strings.ContainsAny(status.Servers, repairableStates):
			fracturedCount++
		default:
			result.UnconfirmedCount++
		}
	}
	if fracturedCount > 0 {
		return nil, fmt.Errorf("%w: %d of %d coins are spendable, but not yet repaired on a server that answers",
			wallet.ErrFractured, fracturedCount, result.CheckedCount)
	}
	return result, nil
}
