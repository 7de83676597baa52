package wallet

import (
	"context"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/walletstore"
)

// ClosedAccount returns a Wallet that pays out the coins of the closed account id, and reads its history. That is how
// a user leaves a host: the seed derives from the host's key, so no export of it could end the host's control.
//
// The Wallet refuses Receive and Mint with [ErrAccountClosed], and has no events. Its first Send checks all coins,
// since the user may have spent some from an earlier release's export, and so may return [ErrNoQuorum].
// It gets the background work of [Host.Run] until the host is closed. A Wallet from before the closure stays refused.
// The errors to expect are [ErrNotExist], [ErrCorrupt], and [ErrInvalidRequest] for an open account.
func (h *Host) ClosedAccount(id string) (*Wallet, error) {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	closed, err := h.findAccount(id)
	if err != nil {
		return nil, err
	}
	if !closed.store.IsAccountClosed() {
		return nil, fmt.Errorf("%w: the account of wallet %q is open, expected a closed one", ErrInvalidRequest, id)
	}
	payout := h.wallets.Find(closed.store.GetNumber() | payoutBit)
	isNew := payout == nil
	if isNew {
		payout, err = h.addPayoutWallet(closed)
	}
	if err != nil {
		return nil, err
	}
	h.copyGap(payout)
	if isNew {
		go payout.deliverPayoutSends()
	}
	return payout, nil
}

// addPayoutWallet gives the store of closed, whose client has ended, a second client.
func (h *Host) addPayoutWallet(closed *Wallet) (*Wallet, error) {
	// A closure ends the client under the lock with which it marks the store.
	closed.client.RunLocked(func(client.Locked) {})
	if err := closed.store.Sync(); err != nil {
		return nil, err
	}
	entries, err := closed.store.ReadEntries()
	if err != nil {
		return nil, err
	}
	h.lifecycleMutex.RLock()
	defer h.lifecycleMutex.RUnlock()
	if h.isClosed {
		return nil, ErrClosed
	}
	payout, key := &Wallet{host: h, store: closed.store, isPayout: true}, closed.store.GetNumber()|payoutBit
	payout.events.close()
	payout.connectClient(key, entries)
	h.payouts = append(h.payouts, payout)
	h.wallets.Add(key, payout)
	if h.isRunning {
		payout.startBackgroundWork()
	}
	return payout, nil
}

// copyGap gives payout the latest gap of the host, in which its closed account has taken no part.
func (h *Host) copyGap(payout *Wallet) {
	switch gap := h.database.GetGap(); {
	case gap.RestoreID != 0 && (gap.Cause != ledger.CauseMove || gap.IsOpen):
		payout.client.BeginGap(gap.RestoreID, ledger.CauseRestore)
	case payout.client.IsGapMissing():
		payout.client.BeginGap(walletstore.GenerateRestoreID(), ledger.CauseRestore)
	}
	if payout.client.IsRestoring() {
		h.signalRestore()
	}
}

// storeHostGap precedes the closure of w. A wallet that is newer than the host's latest gap gets that gap's ID,
// so that copyGap does not take it for one that the closed account has missed.
func (w *Wallet) storeHostGap(locked client.Locked) {
	gap := w.host.database.GetGap()
	if !w.store.IsAccountClosed() && gap.RestoreID != 0 && !gap.IsOpen && locked.GetRestoreID() == 0 {
		closedGap := client.Gap{RestoreID: gap.RestoreID, Cause: gap.Cause}
		w.operations.Append([]client.Entry{closedGap.BuildStateEntry()}, nil)
	}
}

// listPayouts returns the results of ClosedAccount.
func (h *Host) listPayouts() []*Wallet {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	return slices.Clone(h.payouts)
}

// isClosedAccount reports whether w refuses every change because of [Host.CloseAccount].
func (w *Wallet) isClosedAccount() bool { return !w.isPayout && w.store.IsAccountClosed() }

// checkPayoutCoins precedes a new send. The first of a closed account drops the coins that are spent.
func (w *Wallet) checkPayoutCoins(ctx context.Context) error {
	if !w.isPayout || w.hasCheckedPayout.Load() {
		return nil
	}
	report, err := w.Check(ctx, CheckRequest{})
	if err == nil && report.NoQuorum > 0 {
		err = buildQuorumError(fmt.Sprintf("%d coins are unchecked", report.NoQuorum), report.cause, "nothing was sent")
	}
	if err != nil {
		return err
	}
	w.hasCheckedPayout.Store(true)
	return nil
}
