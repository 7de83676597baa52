package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// SendRequest names the coins of a payment by exactly one of Count and Coins.
type SendRequest struct {
	// Count selects that many of the most recently received coins.
	Count int
	Coins []CoinID
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// Delivery is optional. Without a key, the repeat of an undelivered payment never delivers a void one: it makes a new payment
	// after a whole cancel, and returns [ErrPending] before that. After a claim it calls DeliverClaim and returns [ErrSpent], until [Wallet.Resend].
	Delivery *Delivery[SendResult]
}

// SendResult is a result of [Wallet.Send].
type SendResult struct {
	// ID names the payment in [Wallet.History], [Wallet.Cancel] and [Wallet.Payment].
	ID       OperationID
	Payment  *Payment
	IsRepeat bool
}

// Send marks coins as sent, durably, and returns their payment. It asks no
// server. The coins stay in the wallet, and are repaired, until it sees them
// claimed or [Wallet.Cancel] takes them back. The errors to expect are
// [ErrInsufficientCoins], [ErrNotOwned], [ErrTooLarge] and [ErrBusy].
//
// During an unfinished restore it first asks the servers which coins are spent, and may return [ErrNoQuorum].
func (w *Wallet) Send(ctx context.Context, request SendRequest) (SendResult, error) {
	complete, err := w.admitSend(request.Count + len(request.Coins))
	if err != nil {
		return SendResult{}, err
	}
	defer complete()
	ids := convertIDs(request.Coins)
	identity := requestIdentity{kind: walletstore.KindSend, key: request.IdempotencyKey, parameters: fmt.Append(nil, request.Count, ids), hasDelivery: request.Delivery != nil}
	identity.coinCount = request.Count + len(ids)
	if identity.hasDelivery && identity.key == "" {
		identity.parameters = fmt.Appendf(nil, "%d %v %s", request.Count, request.Coins, request.Delivery.Destination)
	}
	return runChange(ctx, w, identity, func(ctx context.Context, c change) (SendResult, error) {
		if c.earlier != nil && identity.key != "" {
			return reportResult(w, request.Delivery, w.buildRepeatedSend(c.earlier))
		}
		if c.earlier != nil {
			if result, isCancelled, err := w.redeliverPayment(request.Delivery, c.earlier); !isCancelled || err != nil {
				return result, err
			}
		}
		if request.Count != 0 && ids != nil {
			return SendResult{}, fmt.Errorf("%w: both count and coins are set, expected one of them", ErrInvalidRequest)
		}
		count := request.Count + len(ids)
		if err := checkCoinCount(count); err != nil {
			return SendResult{}, err
		}
		if err := request.Delivery.confirmChange(); err != nil {
			return SendResult{}, err
		}
		if w.client.IsRestoring() && !w.hasRemovedSpentCoins.Load() {
			if _, err := w.removeSpentCoins(ctx); err != nil {
				return SendResult{}, fmt.Errorf("nothing was sent: %w", err)
			}
		}
		reference := w.store.BeginOperation(c.operation)
		defer w.store.EndOperation(reference)
		// A sync cannot be abandoned, so ctx does not apply.
		offers, err := awaitResult(context.Background(), 0, func(_ time.Duration, done func([]client.Offer, error)) client.Cancel {
			w.selectionMutex.Lock()
			defer w.selectionMutex.Unlock()
			if err := w.checkSendable(ids, count); err != nil {
				done(nil, err)
			} else {
				w.client.Send(ids, count, reference, done)
			}
			return nil
		})
		if err != nil {
			return SendResult{}, err
		}
		w.sends.addOffers(offers)
		c.operation.ID = w.store.GetOperationID(reference)
		return reportResult(w, request.Delivery, SendResult{ID: OperationID(c.operation.ID), Payment: buildPayment(w.Fleet().ID, offers)}, &c.operation)
	})
}

func (w *Wallet) buildRepeatedSend(send *walletstore.Operation) SendResult {
	return SendResult{ID: OperationID(send.ID), Payment: w.derivePayment(send), IsRepeat: true}
}

// redeliverPayment repeats the unreported send. isCancelled means that it has ended send without a result, so that a new payment is due.
func (w *Wallet) redeliverPayment(delivery *Delivery[SendResult], send *walletstore.Operation) (result SendResult, isCancelled bool, err error) {
	hasPendingCancel := slices.ContainsFunc(send.Coins, func(item walletstore.OperationCoin) bool {
		holding, _ := w.client.GetHolding(item.Coin)
		return holding.Version == item.Version && holding.IsCancelling
	})
	// The ledger is ahead of the history by the running commit.
	if send, err = w.readOutcomes(send.ID, false); err != nil {
		return SendResult{}, false, err
	}
	result = w.buildRepeatedSend(send)
	switch {
	case send.StatusCounts[walletstore.StatusGone] > 0:
		// send stays unreported, or a loop that repeats every failure would pay again.
		_, err = reportResult(w, &Delivery[SendResult]{Deliver: delivery.DeliverClaim}, result)
		return SendResult{}, false, cmp.Or(err, fmt.Errorf("%w: payment %d, which an interrupted run of this request made, has been claimed, so its payee is paid; "+
			"nothing was sent; for a new payment, add an idempotency key, or first end that one with resend", ErrSpent, send.ID))
	case hasPendingCancel:
		return SendResult{}, false, fmt.Errorf("%w: payment %d, which an interrupted run of this request made, is being cancelled; "+
			"nothing was sent, resume the cancel first", ErrPending, send.ID)
	case send.StatusCounts[walletstore.StatusSaved] > 0 && send.StatusCounts[walletstore.StatusOpen] > 0:
		return SendResult{}, false, fmt.Errorf("%w: payment %d, which an interrupted run of this request made, is cancelled only in part; "+
			"nothing was sent, cancel the rest first", ErrPending, send.ID)
	case send.StatusCounts[walletstore.StatusSaved] > 0:
		_, err = reportResult(w, nil, SendResult{}, send)
		return SendResult{}, true, err
	default:
		result, err = reportResult(w, delivery, result, send)
		return result, false, err
	}
}

// Resend is [Wallet.Payment] for a program that uses a [Delivery]. Afterwards the send of id counts as reported.
func (w *Wallet) Resend(id OperationID, delivery *Delivery[SendResult]) (SendResult, error) {
	send, err := w.findSend(id)
	if err != nil {
		return SendResult{}, err
	}
	return reportResult(w, delivery, w.buildRepeatedSend(send), send)
}

func (w *Wallet) checkSendable(ids []coin.ID, count int) (err error) {
	if ids != nil {
		_, err = w.selectCoins(ids, client.StateOwned, false)
	} else if ownedCount := w.Balance().Owned; count > ownedCount {
		err = w.addRestoreState(fmt.Errorf("%w: %d requested, %d owned", ErrInsufficientCoins, count, ownedCount))
	}
	return err
}

// Payment returns the payment that [Wallet.Send] returned with id, even if it
// was claimed or cancelled since. The error to expect is [ErrNotFound].
func (w *Wallet) Payment(id OperationID) (*Payment, error) {
	operation, err := w.findSend(id)
	if err != nil {
		return nil, err
	}
	return w.derivePayment(operation), nil
}

// FindPayment returns the ID that [Wallet.Send] returned with payment. The error to expect is [ErrNotFound].
func (w *Wallet) FindPayment(payment *Payment) (OperationID, error) {
	operations, err := w.store.FindOperationsByFirstCoin(walletstore.KindSend, payment.getVersion(0))
	for _, operation := range operations {
		if hasCoinsOf(operation, payment) && payment.FleetID() == w.Fleet().ID {
			return OperationID(operation.ID), nil
		}
	}
	return 0, cmp.Or(err, fmt.Errorf("%w: the history of this wallet has no such payment", ErrNotFound))
}

func hasCoinsOf(operation *walletstore.Operation, payment *Payment) bool {
	isEqual := len(operation.Coins) == payment.CoinCount()
	for index := 0; index < len(operation.Coins) && isEqual; index++ {
		isEqual = operation.Coins[index].Version == payment.getVersion(index)
	}
	return isEqual
}

func (w *Wallet) findSend(id OperationID) (*walletstore.Operation, error) {
	operation, err := w.store.FindOperation(uint64(id))
	if operation == nil || operation.Kind != walletstore.KindSend {
		return nil, cmp.Or(err, fmt.Errorf("%w: the history has no send with ID %d", ErrNotFound, id))
	}
	return operation, nil
}

func (w *Wallet) derivePayment(operation *walletstore.Operation) *Payment {
	return buildPayment(w.Fleet().ID, buildInParallel(len(operation.Coins), func(index int) client.Offer {
		return w.deriveOffer(operation.Coins[index].Version)
	}))
}

func (w *Wallet) deriveOffer(version coin.Version) client.Offer {
	return client.Offer{Version: version, Tokens: w.store.Seed.DeriveTokens(version, fleet.ServerCount)}
}
