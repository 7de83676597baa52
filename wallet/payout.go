package wallet

import (
	"cmp"
	"context"
	"fmt"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/walletstore"
)

// ClosedAccount returns a Wallet that pays out the coins of the closed account id, and reads its history. That is how
// a user leaves a host: the seed derives from the host's key, so no export of it could end the host's control.
//
// The Wallet refuses Receive and Mint with [ErrAccountClosed], and has no events. Its first Send checks all coins,
// since the user may have spent some from an earlier release's export, and so may return [ErrNoQuorum].
// It gets the background work of [Host.Run], whether or not a caller has asked for it. A Wallet from before the closure stays refused.
// The errors to expect are [ErrNotExist], [ErrCorrupt], and [ErrInvalidRequest] for an open account.
func (h *Host) ClosedAccount(id string) (*Wallet, error) {
	closed, err := h.findAccount(id)
	if err != nil {
		return nil, err
	}
	if !closed.store.IsAccountClosed() {
		return nil, fmt.Errorf("%w: the account of wallet %q is open, expected a closed one", ErrInvalidRequest, id)
	}
	payout, err := h.loadPayoutWallet(closed)
	if err != nil {
		return nil, err
	}
	h.completePayoutGap(payout)
	h.recent.retainWallet(payout)
	return payout, nil
}

// loadPayoutWallet is loadWallet for the second client of the store of closed, whose own client has ended.
// That store keeps closed in memory for as long as the result is.
func (h *Host) loadPayoutWallet(closed *Wallet) (*Wallet, error) {
	key := closed.store.GetNumber() | payoutBit
	return h.findOrLoadWallet(key, func() (*Wallet, error) {
		if err := closed.syncChanges(); err != nil {
			return nil, err
		}
		entries, err := closed.store.ReadEntries()
		if err != nil {
			return nil, err
		}
		payout := &Wallet{host: h, store: closed.store, isPayout: true}
		payout.events.close()
		payout.connectClient(key, entries)
		h.completePayoutGap(payout)
		return payout, nil
	})
}

// completePayoutGap gives payout the gap of its unfinished restore, or the confirmation of the host's gap as a move.
// The account has missed that if it was closed at the same time, or under a release up to v0.5.0.
func (h *Host) completePayoutGap(payout *Wallet) {
	switch gap := h.database.GetGap(); {
	case gap.Cause == ledger.CauseMove && gap.RestoreID == payout.client.GetGap().RestoreID:
		payout.client.ConfirmMove()
	case payout.client.IsGapMissing():
		payout.client.BeginGap(cmp.Or(gap.RestoreID, walletstore.GenerateRestoreID()), ledger.CauseRestore)
	}
	if payout.client.IsRestoring() {
		h.signalRestore()
	}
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
