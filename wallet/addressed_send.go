package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/client/operation"
)

// backgroundDeliveryTimeout bounds the wait for the servers. A receive or cancel is stored before it, and continues.
const backgroundDeliveryTimeout = time.Second

// finishTransfer delivers the addressed send id, and then its change or refund. It returns the payee's receive.
func (w *Wallet) finishTransfer(ctx context.Context, id uint64) (TransferResult, error) {
	payee, received, err := w.deliverSend(ctx, id)
	if err != nil {
		return received, err
	}
	if repayment := cmp.Or(received.Change, received.Refund); repayment != nil {
		_, returned, err := payee.deliverSend(ctx, uint64(repayment.ID))
		// After a restore, the payer may have got the same coins from a send with another ID.
		if err == nil && returned.Saved+returned.AlreadyReceived < repayment.Amount {
			err = explainLoss(returned, "the payee has paid back")
		}
		if errors.Is(err, ErrTransferReturned) { // v0.5.0 could store such a cancel.
			err = fmt.Errorf("%w: the payee has saved the payment, and has cancelled its change or refund, send %d; "+
				"compare the two accounts' histories", ErrOutcomeUnknown, repayment.ID)
		}
		if err != nil {
			return received, err
		}
	}
	// The histories then show the claims.
	if err := cmp.Or(w.store.Sync(), payee.store.Sync()); err != nil {
		return received, err
	}
	if received.Err() == nil || received.Pending > 0 {
		return received, received.Err()
	}
	send, err := w.operations.FindSend(id)
	if err != nil {
		return received, err
	}
	// The state that the payee has lost in a gap may have received the send.
	mayHaveForgotten := send.Peer.RestoreID != payee.Gap().RestoreID
	if received.Refund != nil || received.Taken+received.Invalid == received.SumAmount() && !mayHaveForgotten {
		return received, fmt.Errorf("%w, except for coins that a copy of the payer has spent: %s", ErrTransferReturned,
			received.findCoinError().Error())
	}
	return received, explainLoss(received, "the payer has sent")
}

// explainLoss returns the error for a receive of a transfer that lacks coins.
func explainLoss(received TransferResult, subject string) error {
	if received.Pending > 0 {
		return received.Err()
	}
	return fmt.Errorf("%w: a copy or an earlier state of the host has moved coins that %s (%s); "+
		"compare the two accounts' histories", ErrOutcomeUnknown, subject, received.Err().Error())
}

// deliverSend receives the addressed send id in its peer, or else takes it back and returns [ErrTransferReturned].
// Each step is stored under the send's derived key, so any call continues where a crash has ended another.
func (w *Wallet) deliverSend(ctx context.Context, id uint64) (peer *Wallet, received TransferResult, err error) {
	key := operation.BuildPeerKey(w.ID(), id)
	// The lock excludes a receive while a cancel is decided.
	release, err := w.host.deliveryLocks.acquire(ctx, key)
	if err != nil {
		return nil, received, err
	}
	defer release()
	send, err := w.operations.FindSend(id)
	if err != nil {
		return nil, received, err
	}
	isCancelled, err := w.hasKey(key)
	if err != nil {
		return nil, received, err
	}
	//safeguard:false transfer-cancel-is-final
	if isCancelled {
		return nil, received, w.takeBackSend(ctx, send, "the payee refused it")
	}
	peer, err = w.host.findPeer(send.Peer.Account)
	if err != nil {
		return nil, received, err
	}
	request := ReceiveRequest{Payment: w.derivePayment(send.Coins), Amount: limitAmount(send.Peer.Amount), IdempotencyKey: key}
	//safeguard:replace transfer-names-restore-id-of-its-send send.Peer.RestoreID => peer.Gap().RestoreID
	request.RestoreID = send.Peer.RestoreID
	received, err = peer.runReceive(ctx, request, &operation.Peer{Account: w.ID()})
	if send.Repayment == nil && isRefusal(err) {
		if isStored, readErr := peer.hasSyncedKey(key); isStored || readErr != nil {
			return peer, received, cmp.Or(readErr, err)
		}
		return nil, received, w.takeBackSend(ctx, send, err.Error())
	}
	if err == nil && received.Saved == received.SumAmount() {
		w.client.RecordClaims(send.ListOpenVersions())
	}
	return peer, received, err
}

// findPeer returns the wallet id, or the result of [Host.ClosedAccount], which still takes its change and refunds.
func (h *Host) findPeer(id string) (*Wallet, error) {
	peer, err := h.Wallet(id)
	if errors.Is(err, ErrAccountClosed) {
		return h.ClosedAccount(id)
	}
	return peer, err
}

// isRefusal reports whether err means that the payee does not accept a payment that it has not stored.
func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{ErrAccountClosed, ErrNoChange, ErrTooLarge}, func(refusal error) bool {
		return errors.Is(err, refusal)
	})
}

// hasKey reports whether a synced operation of w has the idempotency key.
func (w *Wallet) hasKey(key string) (bool, error) {
	operations, err := w.store.ListOperationsByKey(key)
	return len(operations) > 0, err
}

// hasSyncedKey is hasKey after a sync of every change that w has begun.
func (w *Wallet) hasSyncedKey(key string) (bool, error) {
	if err := w.syncChanges(); err != nil {
		return false, err
	}
	return w.hasKey(key)
}

// syncChanges returns once every change that w has begun is durable. A client queues its changes under its lock.
func (w *Wallet) syncChanges() error {
	w.client.RunLocked(func(client.Locked) {})
	return w.store.Sync()
}

// takeBackSend cancels the addressed send, which its peer has refused for reason. It never returns nil.
func (w *Wallet) takeBackSend(ctx context.Context, send *operation.Record, reason string) error {
	c := call{wallet: w, coinCount: len(send.Coins)}
	result, err := c.runTransfer(ctx, operation.Request{
		Kind: operation.KindCancel, PaymentID: send.ID, Key: operation.BuildPeerKey(w.ID(), send.ID),
		Peer: &operation.Peer{Account: send.Peer.Account},
	}, nil)
	switch {
	case err != nil:
		return err
	case max(result.Pending, result.Taken, result.Invalid, result.Uncertain) > 0:
		return explainLoss(result, "the payer has sent")
	default:
		return fmt.Errorf("%w: %s; the payer has every coin back; use a new key to try again", ErrTransferReturned,
			reason)
	}
}

// deliverOpenSends continues the addressed sends that no call has finished,
// and reports whether one has failed with an error that a repeat can cure.
func (w *Wallet) deliverOpenSends(ctx context.Context) (needsRetry bool) {
	if w.client.CountClaimableCoins(claim.KindSent) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, backgroundDeliveryTimeout)
	defer cancel()
	sends, listErr := w.store.ListAddressedSends()
	for _, send := range sends {
		_, err := w.finishTransfer(ctx, send.ID)
		if errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrNotExist) || errors.Is(err, ErrCorrupt) {
			slog.Warn("a transfer between accounts waits for the operator",
				"wallet", w.ID(), "id", send.ID, "error", err)
		} else if err != nil && !errors.Is(err, ErrTransferReturned) {
			needsRetry = true
		}
	}
	return needsRetry || listErr != nil
}
