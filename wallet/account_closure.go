package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/walletstore"
)

// permanentTransferErrs are the errors of a transfer that has its outcome, or waits for the operator.
var permanentTransferErrs = []error{
	ErrTransferReturned, ErrOutcomeUnknown, ErrAlreadyReceived, ErrRestoredCoins,
	ErrKeyReused, ErrNotExist, ErrNotFound, ErrCorrupt,
}

// finishOwnTransfers precedes the closure of w. It finishes each transfer to another account that is undelivered, or
// whose change or refund is. Without options.AllowCoins it returns [ErrNotEmpty] for one instead.
func (w *Wallet) finishOwnTransfers(ctx context.Context, options CloseAccountOptions) error {
	ids, err := w.listUnfinishedTransfers()
	if err != nil {
		return err
	}
	if len(ids) > 0 && !options.AllowCoins {
		return fmt.Errorf("%w: transfer %d of wallet %q is unfinished or has a damaged payee, "+
			"and may return change or a refund",
			ErrNotEmpty, ids[0], w.ID())
	}
	for _, id := range ids {
		_, err := w.finishTransfer(ctx, id)
		if err != nil && !slices.ContainsFunc(permanentTransferErrs, func(final error) bool { return errors.Is(err, final) }) {
			return fmt.Errorf("finish transfer %d of wallet %q, which is still open: %w", id, w.ID(), err)
		}
	}
	return nil
}

// listUnfinishedTransfers returns the IDs of the addressed sends of w that are open, or whose payees may still pay
// change or a refund. Only the payees know that, so it reads the whole history for their IDs.
// A damaged payee counts unless it has paid back exactly the change that this history shows as due.
// It reads in the order in which the coins move, and so misses no transfer that was stored before the call.
func (w *Wallet) listUnfinishedTransfers() (ids []uint64, err error) {
	if err := w.store.Sync(); err != nil {
		return nil, err
	}
	openSends, err := w.store.ListAddressedSends()
	if err != nil {
		return nil, err
	}
	for _, send := range openSends {
		ids = append(ids, send.ID)
	}
	lastSendIDs, changeDue := map[string]uint64{}, map[string]int64{}
	for record, err := range w.store.ListSummaries(0, true) {
		if err != nil {
			return nil, err
		}
		if record.Peer == nil || record.Repayment != nil {
			continue
		}
		if record.IsAddressed() {
			lastSendIDs[record.Peer.Account] = record.ID
		}
		changeDue[record.Peer.Account] += computeChangeDue(record)
	}
	for payeeID, lastSendID := range lastSendIDs {
		keys, err := w.host.listRepayingKeys(payeeID, w.ID())
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		if err != nil && changeDue[payeeID] != 0 {
			ids = append(ids, lastSendID)
		}
		for _, key := range keys {
			id, _ := strconv.ParseUint(key[strings.LastIndex(key, ":")+1:], 10, 64) // See operation.BuildPeerKey.
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// computeChangeDue returns by how much record, a step of a transfer that this wallet pays, changes what its payee owes.
func computeChangeDue(record *operation.Record) int64 {
	switch amounts := record.SumAmounts(); {
	case record.Kind == operation.KindReceive:
		return -amounts[operation.StatusSaved] - amounts[operation.StatusAdopted]
	case record.Kind == operation.KindSend && amounts[operation.StatusGone] > 0:
		return amounts[operation.StatusGone] - record.Peer.Amount
	default:
		return 0
	}
}

// listRepayingKeys returns the keys of the receives in payeeID from payerID that are unsettled,
// or whose change or refund is undelivered.
func (h *Host) listRepayingKeys(payeeID, payerID string) (keys []string, err error) {
	account, exists := h.database.Catalog.FindAccount(payeeID)
	if !exists || account.Sent == 0 && !hasUnfinishedTransfers(&account) {
		return nil, nil
	}
	store, err := h.database.OpenStore(account.Number)
	if err != nil {
		return nil, err
	}
	records, err := store.ListOpenOperations()
	if err == nil {
		err = store.Sync() // A read can see a settlement before the send that the same commit has added.
	}
	var sends []*walletstore.Operation
	if err == nil {
		sends, err = store.ListAddressedSends()
	}
	for _, record := range append(records, sends...) {
		if err != nil || record.Peer == nil || record.Peer.Account != payerID || record.Repayment == nil {
			continue
		}
		if record.Kind == operation.KindSend {
			record, err = store.FindSummary(record.Repayment.LinkedID)
		}
		if record != nil {
			keys = append(keys, record.Key)
		}
	}
	return keys, err
}

// resumeClosedAccount passes the work that the closure of closed has interrupted to the result of [Host.ClosedAccount].
func (h *Host) resumeClosedAccount(ctx context.Context, closed *Wallet) error {
	open, err := closed.store.ListOpenOperations()
	account := h.database.Catalog.GetAccount(closed.store.GetNumber())
	if err != nil || !hasUnfinishedTransfers(&account) && !slices.ContainsFunc(open, (*operation.Record).IsUnsettled) {
		return err
	}
	payout, err := h.loadPayoutWallet(closed)
	if err == nil && account.IntentCount == 0 {
		_, err = payout.settleReceives(context.WithoutCancel(ctx))
	} else if err == nil {
		payout.requestSettlement()
	}
	return err
}

// settleClosedReceive settles the receives of the closed account w, if one with key is unsettled.
func (w *Wallet) settleClosedReceive(ctx context.Context, key string) error {
	records, err := w.store.ListOperationsByKey(key)
	if err != nil || !slices.ContainsFunc(records, (*operation.Record).IsUnsettled) {
		return err
	}
	payout, err := w.host.loadPayoutWallet(w)
	if err == nil {
		_, err = payout.settleReceives(ctx)
	}
	return err
}
