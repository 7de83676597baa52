package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
)

// Errors of [Host.Transfer] after it has stored its send. The idempotency key is then used.
var (
	// ErrTransferUnfinished means that the transfer has no outcome yet. [Host.Run] or a repeat finishes it.
	ErrTransferUnfinished = errors.New("the transfer is unfinished")
	// ErrTransferReturned means that the payee has kept nothing, and that the payer has its coins back. It is final.
	ErrTransferReturned = errors.New("the transfer was returned")
)

// TransferRequest is the argument of [Host.Transfer].
type TransferRequest struct {
	// From and To are the IDs of two open accounts.
	From, To string
	Amount   int
	// IdempotencyKey is required, and belongs to the wallet From; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// RestoreID is optional: the [Gap.RestoreID] of From that was current when the caller created IdempotencyKey.
	RestoreID RestoreID
}

// AccountTransfer is a result of [Host.Transfer].
type AccountTransfer struct {
	// ID is the send in the payer's history, and ReceiveID the receive in the payee's.
	ID        OperationID `json:"id"`
	ReceiveID OperationID `json:"receive_id"`
	Amount    int         `json:"amount"`
	// Change is what the payer has sent above Amount, for lack of exact coins, and has got back.
	Change   int        `json:"change,omitempty"`
	IsRepeat bool       `json:"is_repeat,omitempty"`
	Unit     fleet.Unit `json:"unit,omitzero"`
}

// Transfer moves exactly request.Amount from one account to another, whole or not at all. A nil error means that the
// payee has saved it, and the payer any change. No caller gets the payment or can cancel it.
//
// The payer's send is stored first, atomically with the key. From then on a repeat or [Host.Run] finishes the transfer,
// also after a crash. The errors that may follow that point are [ErrTransferUnfinished], [ErrTransferReturned], that
// of ctx, and after a [Gap] [ErrOutcomeUnknown]. The others to expect have changed nothing: those of [Host.Wallet]
// and [Wallet.Send], and [ErrNoChange] if neither account has the coins for the exact amount.
func (h *Host) Transfer(ctx context.Context, request TransferRequest) (AccountTransfer, error) {
	payer, sent, err := h.storeTransfer(ctx, &request)
	if err != nil {
		return AccountTransfer{}, fmt.Errorf("transfer: %w", err)
	}
	received, err := payer.finishTransfer(ctx, sent.ID)
	if err != nil {
		return AccountTransfer{}, fmt.Errorf("transfer %d: %w", sent.ID, explainStoredTransfer(err))
	}
	return AccountTransfer{
		ID: OperationID(sent.ID), ReceiveID: received.ID, Amount: request.Amount,
		Change: received.Saved - received.Kept, IsRepeat: sent.IsRepeat, Unit: received.Unit,
	}, nil
}

// explainStoredTransfer replaces each error that a caller could take for a final refusal.
func explainStoredTransfer(err error) error {
	for _, kept := range []error{
		ErrTransferReturned, ErrOutcomeUnknown, ErrStorage, ErrUnavailable, ErrClosed, context.Canceled,
	} {
		if errors.Is(err, kept) {
			return err
		}
	}
	if errors.Is(err, ErrNotExist) || errors.Is(err, ErrAlreadyReceived) {
		return fmt.Errorf("%w: a restore has lost a part of the transfer: %s", ErrOutcomeUnknown, err.Error())
	}
	return fmt.Errorf("%w: %s; the host finishes it, and the same request gives its outcome",
		ErrTransferUnfinished, err.Error())
}

func (r *TransferRequest) check() error {
	switch {
	case r.IdempotencyKey == "":
		return fmt.Errorf("%w: the idempotency key is empty, expected 1 to %d bytes", ErrInvalidRequest,
			MaxIdempotencyKeySize)
	case r.From == r.To || !walletIDPattern.MatchString(r.To):
		return fmt.Errorf("%w: the payee is %.64q, expected the ID of another account", ErrInvalidRequest, r.To)
	default:
		return checkAmount("the amount", r.Amount, 1)
	}
}

// storeTransfer stores or finds the addressed send of request.
func (h *Host) storeTransfer(ctx context.Context, request *TransferRequest) (*Wallet, operation.Result, error) {
	if err := request.check(); err != nil {
		return nil, operation.Result{}, err
	}
	for {
		payer, err := h.WalletForRepeatWithRestoreID(request.From, request.IdempotencyKey, request.RestoreID)
		if err == nil && payer.isClosedAccount() {
			payer, err = h.ClosedAccount(request.From)
		}
		if err != nil {
			return nil, operation.Result{}, err
		}
		result, err := payer.runAddressedSend(ctx, request)
		// The closure of the payer since its lookup also refuses the repeat of a stored send.
		if !errors.Is(err, ErrAccountClosed) || !payer.isClosedAccount() {
			return payer, result, err
		}
	}
}

// runAddressedSend is storeTransfer in the payer w.
func (w *Wallet) runAddressedSend(ctx context.Context, request *TransferRequest) (operation.Result, error) {
	peer := &operation.Peer{Account: request.To, Amount: int64(request.Amount)}
	payee, payeeErr := w.host.Wallet(request.To)
	if payeeErr == nil {
		peer.RestoreID = payee.Gap().RestoreID
	}
	send := SendRequest{
		Amount: request.Amount, MaxAmount: MaxAmount,
		IdempotencyKey: request.IdempotencyKey, RestoreID: request.RestoreID,
	}
	// A repeat does not depend on the payee's present state.
	result, err := w.runSend(ctx, send, peer, func() error {
		if payeeErr != nil {
			return fmt.Errorf("payee: %w", payeeErr)
		}
		receive := operation.Request{Kind: operation.KindReceive}
		// A stored send leaves the backlog, so only the payee's share bounds the stored transfers.
		return cmp.Or(payee.checkAccount(&receive), w.checkChange(payee, request.Amount),
			payee.client.CheckBacklog(w.CountPaymentCoins(send)))
	})
	w.sends.addOffers(result.Offers)
	return result, err
}

// checkChange returns [ErrNoChange] if w lacks the exact coins for amount, and payee those for the change.
// The payee's receive decides that again, but its refusal costs the payer a cancel and the key.
func (w *Wallet) checkChange(payee *Wallet, amount int) error {
	selectAmount := func(owner *Wallet, order client.Order) (err error) {
		owner.client.RunLocked(func(locked client.Locked) { _, err = locked.SelectAmount(order) })
		return err
	}
	if w.Fleet().GetUnit() == (fleet.Unit{}) {
		return nil
	}
	inexact, isInexact := errors.AsType[*client.InexactError](selectAmount(w, client.Order{Amount: amount}))
	if !isInexact {
		return nil // The send reports any other error.
	}
	change, unit := limitAmount(inexact.LowestAmount)-amount, w.Fleet().GetUnit()
	if selectAmount(payee, client.Order{Amount: change, MaxCoins: MaxChangeCoins}) == nil {
		return nil
	}
	return fmt.Errorf("%w: the payer has no coins worth exactly %s, and the payee none for the change of %s; "+
		"nothing was changed", ErrNoChange, unit.FormatAmount(amount), unit.FormatAmount(change))
}
