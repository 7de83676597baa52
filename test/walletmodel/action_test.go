package walletmodel_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/lodestone/wallet"
)

type actionKind string

const (
	actionSend     actionKind = "send"
	actionReceive  actionKind = "receive"
	actionTransfer actionKind = "transfer"
	actionCancel   actionKind = "cancel"
	actionRotate   actionKind = "rotate"
	actionClose    actionKind = "close"
	actionRecover  actionKind = "recover"
	actionResume   actionKind = "resume"
	actionBackup   actionKind = "backup"
	actionRepeat   actionKind = "repeat"
	// These three replace the running program, so no call is concurrent with them.
	actionRestart actionKind = "restart"
	actionRestore actionKind = "restore"
	actionSalvage actionKind = "salvage"
)

func (k actionKind) isExclusive() bool {
	return k == actionRestart || k == actionRestore || k == actionSalvage
}

// action is a request of one party, which its caller may attempt any number of times.
type action struct {
	kind        actionKind
	party       *party
	key         string
	description string
	run         func(ctx context.Context) (effect, error)
	// selectsAnew means that a wallet which has forgotten the key may select other coins for a repeat.
	selectsAnew bool

	// effect is that of the first final answer that has used the key, or nil.
	effect *effect
	// isOpen means that the caller has no final answer. isUncertain means that a gap hides it.
	isOpen, isUncertain bool
}

func (a *action) String() string {
	return fmt.Sprintf("%v: %s %s, key %q", a.party, a.kind, a.description, a.key)
}

// effect is what an answer says.
type effect struct {
	// amounts has the change of each party's balance. A payment leaves the payer's at once.
	amounts [partyCount]int
	// usesKey means that every repeat must have this effect.
	usesKey                bool
	isPending, isUncertain bool
	// payment is the one that the answer hands over, or nil.
	payment *issuedPayment
	// cancelledID is the change or refund whose text the answer omits, or 0.
	cancelledID wallet.OperationID
	// event names the answer for the statistics, and details is for the log.
	event, details string
}

// issuedPayment is a payment, change or refund whose text a caller has got.
type issuedPayment struct {
	*wallet.Payment
	payer *party
	id    wallet.OperationID
}

// errInvariant marks an answer that contradicts itself or the manual.
var errInvariant = errors.New("wrong answer")

// generator draws the actions of one round.
type generator struct {
	*world
	random *rand.Rand
}

// drawParty prefers the seed's focus and the party of the previous action, so that the actions interfere.
func (g generator) drawParty(candidates []*party) *party {
	drawn, preferred := drawItem(g.random, candidates), g.parties[g.focusIndex]
	choice := g.random.IntN(4)
	if choice == 0 && len(g.actions) > 0 {
		preferred = g.actions[len(g.actions)-1].party
	}
	if choice < 3 && slices.Contains(candidates, preferred) {
		return preferred
	}
	return drawn
}

// drawAction returns an action of kind, or a send if the round lacks what that kind needs.
func (g generator) drawAction(kind actionKind) *action {
	repeatable := slices.DeleteFunc(slices.Clone(g.actions), func(a *action) bool { return !a.isRepeatable() })
	if kind == actionRepeat && len(repeatable) > 0 {
		return repeatable[len(repeatable)-1-min(g.random.IntN(len(repeatable)), g.random.IntN(len(repeatable)))]
	}
	if kind == actionRepeat || len(g.payments) == 0 && (kind == actionReceive || kind == actionCancel) {
		kind = actionSend
	}
	g.keyCount++
	a := &action{kind: kind, party: g.drawParty(g.parties[:]), key: fmt.Sprint("key-", g.keyCount)}
	map[actionKind]func(*action){
		actionSend: g.drawSend, actionReceive: g.drawReceive, actionTransfer: g.drawTransfer,
		actionCancel: g.drawCancel, actionRotate: g.drawRotate, actionClose: g.drawClosure,
		actionRecover: g.drawRecovery, actionResume: g.drawResume, actionBackup: g.drawBackup,
	}[kind](a)
	g.actions = append(g.actions, a)
	return a
}

// isRepeatable reports whether another attempt of a is the same request.
func (a *action) isRepeatable() bool {
	if a.selectsAnew && a.party.installation.hasGap {
		return false
	}
	return a.key != "" || a.isOpen
}

// setCall makes a use its party's wallet, which for a closed account answers only repeats.
func (a *action) setCall(call func(context.Context, *wallet.Wallet) (effect, error)) {
	a.run = func(ctx context.Context) (effect, error) {
		w, err := a.party.findWallet(a.key)
		if err == nil && a.kind == actionSend && errors.Is(w.Err(), wallet.ErrAccountClosed) {
			w, err = a.party.installation.getHost().ClosedAccount(a.party.accountID) // Only the administrator repeats a send.
		}
		if err != nil {
			return effect{}, err
		}
		return call(ctx, w)
	}
}

func (g generator) drawSend(a *action) {
	a.party = drawItem(g.random, g.parties[:])
	request := wallet.SendRequest{IdempotencyKey: a.key, RestoreID: a.party.getRestoreID(), MaxAmount: wallet.MaxAmount}
	request.Amount = largeValue*g.random.IntN(3) + 1 + g.random.IntN(3)
	if a.party.index == g.oneCoinIndex {
		request.Amount = min(request.Amount, largeValue)
	}
	if g.hasLargePayments && g.random.IntN(2) == 0 {
		a.party = g.parties[g.focusIndex]
		request.Amount, request.RestoreID = largePaymentSize, a.party.getRestoreID()
	}
	a.description = fmt.Sprint(request.Amount)
	a.setCall(func(ctx context.Context, w *wallet.Wallet) (e effect, err error) {
		sent, err := w.Send(ctx, request)
		if err != nil {
			return e, err
		}
		e = effect{usesKey: true, payment: &issuedPayment{sent.Payment, a.party, sent.ID}, event: "send"}
		e.amounts[a.party.index] = -sent.Payment.Amount()
		return e, nil
	})
}

func (g generator) drawPayment() *issuedPayment {
	return g.payments[max(g.random.IntN(len(g.payments)), g.random.IntN(len(g.payments)))]
}

func (g generator) drawReceive(a *action) {
	payment := g.drawPayment()
	if g.hasUnkeyedReceives && g.random.IntN(2) == 0 {
		a.key = ""
	}
	request := wallet.ReceiveRequest{Payment: payment.Payment, IdempotencyKey: a.key, RestoreID: a.party.getRestoreID()}
	switch choice := g.random.IntN(8); {
	case choice < 5:
		request.Amount = max(payment.Amount()-choice, 1)
	case choice == 5:
		request.AllOrNothing = true
	}
	a.description = fmt.Sprintf("payment %d with price %d, all or nothing %t", payment.id, request.Amount, request.AllOrNothing)
	a.setCall(func(ctx context.Context, w *wallet.Wallet) (effect, error) {
		result, err := w.Receive(ctx, request)
		if err != nil {
			return effect{}, err
		}
		e := a.convertResult(result)
		if request.Amount == 0 && !request.AllOrNothing || e.isPending {
			return e, nil
		}
		return e, a.addRepayment(&e, result, cmp.Or(request.Amount, payment.Amount()))
	})
}

// convertResult returns the effect of a receive or cancel. Without a gap, an uncertain coin has gone to another.
func (a *action) convertResult(result wallet.TransferResult) effect {
	e := effect{
		usesKey: result.Saved > 0, isPending: result.Pending > 0, event: string(a.kind),
		isUncertain: result.Uncertain > 0 && a.party.installation.hasGap,
		details: fmt.Sprintf("operation %d: saved %d, already received %d, taken %d, uncertain %d, kept %d", result.ID,
			result.Saved, result.AlreadyReceived, result.Taken, result.Uncertain, result.Kept),
	}
	e.amounts[a.party.index] = result.Saved
	return e
}

// addRepayment completes e for a finished all-or-nothing receive, which must keep price or nothing.
func (a *action) addRepayment(e *effect, result wallet.TransferResult, price int) error {
	expectedKept, repaid := price, 0
	if result.Saved < result.SumAmount() {
		expectedKept = 0
	}
	if repayment := cmp.Or(result.Change, result.Refund, result.CancelledRepayment); repayment != nil {
		repaid, e.isUncertain, e.event = repayment.Amount, false, "change"
		if expectedKept == 0 {
			e.event = "refund"
		}
		if repayment.Payment != nil {
			e.payment = &issuedPayment{repayment.Payment, a.party, repayment.ID}
		} else {
			e.cancelledID, repaid = repayment.ID, result.Saved-expectedKept
			if repayment.Amount < 1 || repayment.Amount > repaid {
				return fmt.Errorf("%w: the cancelled amount is %d, expected 1 to %d", errInvariant, repayment.Amount, repaid)
			}
		}
	}
	e.amounts[a.party.index] -= repaid
	switch {
	case result.IsWithheld && !a.party.installation.hasGap:
		return fmt.Errorf("%w: a wallet without a copy or gap withholds change or a refund", errInvariant)
	case result.IsWithheld && !a.party.installation.mayLackReceive && expectedKept > 0:
		return fmt.Errorf("%w: a wallet that has lost only a plain send withholds change", errInvariant)
	case result.IsWithheld && result.Saved == expectedKept:
		return fmt.Errorf("%w: the receive withholds, although nothing is due", errInvariant)
	case result.IsWithheld:
		e.isUncertain = true
	case result.Kept != expectedKept || result.Kept != result.Saved-repaid:
		return fmt.Errorf("%w: the receive keeps %d and repays %d, expected to keep %d", errInvariant, result.Kept, repaid, expectedKept)
	}
	return nil
}

func (g generator) drawTransfer(a *action) {
	a.party = g.drawParty(g.parties[:accountCount])
	payee := g.parties[(a.party.index+1+g.random.IntN(accountCount-1))%accountCount]
	if g.random.IntN(2) == 0 {
		a.party, payee = payee, a.party
	}
	request := wallet.TransferRequest{
		From: a.party.accountID, To: payee.accountID, Amount: largeValue - g.random.IntN(4),
		IdempotencyKey: a.key, RestoreID: a.party.getRestoreID(),
	}
	a.description = fmt.Sprintf("%d to %v", request.Amount, payee)
	a.run = func(ctx context.Context) (effect, error) {
		result, err := a.party.installation.getHost().Transfer(ctx, request)
		if errors.Is(err, wallet.ErrTransferReturned) {
			return effect{usesKey: true, event: "returned transfer", details: err.Error()}, nil
		}
		e := effect{usesKey: true, event: "transfer", details: fmt.Sprintf("%+v", result)}
		if result.Change > 0 {
			e.event = "transfer with change"
		}
		e.amounts[a.party.index], e.amounts[payee.index] = -request.Amount, request.Amount
		return e, err
	}
}

// drawCancel takes back a payment, one of its coins, or every sent coin.
func (g generator) drawCancel(a *action) {
	payment, choice := g.drawPayment(), g.random.IntN(6)
	request := wallet.CancelRequest{IdempotencyKey: a.key, PaymentID: payment.id}
	if choice == 0 {
		request.PaymentID, request.All, a.selectsAnew = 0, true, true
	} else if a.party = payment.payer; choice <= 3 {
		if send, err := a.party.getWallet().Operation(payment.id); err == nil {
			request.PaymentID, request.Coins, a.selectsAnew = 0, send.Coins[:1], true
		}
	}
	a.description = fmt.Sprintf("payment %d, coins %v, all %t", request.PaymentID, request.Coins, request.All)
	a.setCall(func(ctx context.Context, w *wallet.Wallet) (effect, error) {
		result, err := w.Cancel(ctx, request)
		return a.convertResult(result), err
	})
}

func (generator) drawRotate(a *action) {
	a.setCall(func(ctx context.Context, w *wallet.Wallet) (effect, error) {
		result, err := w.Rotate(ctx, wallet.RotateRequest{IdempotencyKey: a.key})
		if err == nil && result.Saved+result.Pending < result.SumAmount() && !a.party.installation.hasGap {
			err = fmt.Errorf("%w: the rotate has lost a coin: %s", errInvariant, result.Err().Error())
		}
		return effect{isPending: result.Pending > 0, event: "rotate"}, err
	})
}

func (g generator) drawClosure(a *action) {
	a.party, a.key = g.drawParty(g.parties[:accountCount]), ""
	options := wallet.CloseAccountOptions{AllowCoins: g.random.IntN(2) == 0}
	a.description = fmt.Sprintf("%+v", options)
	a.run = func(ctx context.Context) (effect, error) {
		if options.AllowCoins {
			a.party.mayCloseWithCoins.Store(true)
		}
		return effect{event: "closure"}, a.party.installation.getHost().CloseAccountContext(ctx, a.party.accountID, options)
	}
}

func (g generator) drawRecovery(a *action) {
	a.party, a.key = g.drawParty(g.parties[:accountCount]), ""
	a.run = func(ctx context.Context) (effect, error) {
		_, err := a.party.installation.getHost().RecoverWallet(ctx, a.party.accountID)
		return effect{event: "recover"}, err
	}
}

func (generator) drawResume(a *action) {
	a.key = ""
	a.setCall(func(ctx context.Context, w *wallet.Wallet) (effect, error) {
		_, err := w.Resume(ctx) // Only the repeats of the keys are credited.
		return effect{event: "resume"}, err
	})
}

func (generator) drawBackup(a *action) {
	a.key = ""
	a.run = func(ctx context.Context) (effect, error) {
		n := a.party.installation
		text, err := n.writeBackup(ctx)
		if err == nil {
			n.world.backupMutex.Lock()
			defer n.world.backupMutex.Unlock()
			n.backup = text
		}
		return effect{event: "backup"}, err
	}
}
