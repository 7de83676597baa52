package walletmodel_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/wallet"
)

// finishRound gets a final answer for each action, and checks the invariants.
// It returns false if a gap has left the world in a state that only an operator can settle.
func (w *world) finishRound() (isReusable bool) {
	w.logf("finish the round")
	isExact := w.finishActions()
	ctx, cancel := context.WithTimeout(w.ctx, callTimeout)
	defer cancel()
	collected := 0
	for _, payment := range w.payments {
		result := w.collectPayment(payment.Payment)
		w.logf("the collector saves %d of payment %d", result.Saved, payment.id)
		collected += result.Saved
	}
	for _, p := range w.parties {
		w.settleParty(ctx, p)
	}
	if w.installations[0].hasGap {
		w.deliverStoredTransfers(ctx)
	}
	// The checks read what is durable, while nothing else runs.
	w.isRunning = false
	for _, n := range w.installations {
		n.restart()
	}
	for _, p := range w.parties {
		w.checkCoins(ctx, p)
	}
	for _, n := range w.installations {
		w.readEvents(n)
	}
	expectedTotal, total := 0, collected
	for _, p := range w.parties {
		expectedTotal += p.amount
		balance := w.checkParty(p, isExact)
		p.amount = balance.Owned + balance.Sent
		total, isExact = total+p.amount, isExact && balance.Sent == 0
	}
	if total != expectedTotal {
		w.fail("the parties and the collector have %d, expected %d", total, expectedTotal)
	}
	if isExact {
		w.countEvent("round with exact books")
	}
	return isExact && !w.installations[0].isDamaged
}

// finishActions repeats the open actions until they are final, and then each that has used its key.
// It reports whether the answers determine every balance. A refused action is never repeated.
func (w *world) finishActions() (isExact bool) {
	isOpen := func(a *action) bool { return a.isOpen && a.isRepeatable() }
	for deadline := time.Now().Add(callTimeout); slices.ContainsFunc(w.actions, isOpen); {
		if time.Now().After(deadline) {
			w.fail("an action has no final answer after %v", callTimeout)
		}
		for _, a := range w.actions {
			if isOpen(a) {
				w.runCalls([]*action{a}, storeFault{})
			}
		}
		for _, p := range w.parties {
			if p.installation.hasGap && slices.ContainsFunc(w.actions, isOpen) { // No repeat finishes a forgotten transfer.
				_, err := p.getWallet().Resume(w.ctx)
				w.requireSuccess(fmt.Sprint("resume of ", p), err)
			}
		}
	}
	isExact = !w.hasLostAnswer
	for _, a := range w.actions {
		if a.effect != nil && a.isRepeatable() {
			w.runCalls([]*action{a}, storeFault{})
			w.checkRepaymentText(a)
		}
		isExact = w.fetchCancelledRepayment(a) && isExact
		isExact = isExact && (a.effect != nil || !a.isOpen && !a.isUncertain)
	}
	return isExact
}

// fetchCancelledRepayment adds the text of a partly cancelled repayment of a. It returns false if a gap has lost that.
func (w *world) fetchCancelledRepayment(a *action) bool {
	if a.effect == nil || a.effect.cancelledID == 0 {
		return true
	}
	payment, err := a.party.getWallet().Payment(a.effect.cancelledID)
	if a.party.installation.hasGap && errors.Is(err, wallet.ErrNotFound) {
		return false
	}
	w.requireSuccess(a, err)
	w.payments = append(w.payments, &issuedPayment{payment, a.party, a.effect.cancelledID})
	return true
}

// checkRepaymentText requires that a repeat of a hands over no change or refund that the wallet has taken back.
func (w *world) checkRepaymentText(a *action) {
	if a.kind != actionReceive || a.effect.payment == nil {
		return
	}
	if answer, err := a.run(w.ctx); err == nil && answer.payment != nil {
		if send, err := a.party.getWallet().Operation(answer.payment.id); err != nil || send.Saved > 0 {
			w.fail("%v: a repeat hands over the void payment %+v (error %v)", a, send, err)
		}
	}
}

// settleParty finishes the transfers and the search of p, and does what the manual asks after a gap.
func (w *world) settleParty(ctx context.Context, p *party) {
	owner := p.getWallet()
	result, err := owner.Resume(ctx)
	if err != nil || result.Pending > 0 {
		w.fail("the resume of %v gives %+v and the error %v", p, result, err)
	}
	for _, err = owner.ResumeRestore(ctx, nil); errors.Is(err, wallet.ErrNoQuorum) && ctx.Err() == nil; {
		_, err = owner.ResumeRestore(ctx, nil)
	}
	w.requireSuccess(fmt.Sprint("search of ", p), err)
	if !p.installation.hasGap {
		return
	}
	_, err = owner.Rotate(ctx, wallet.RotateRequest{Restored: true})
	w.requireSuccess(fmt.Sprint("rotate --restored of ", p), err)
	if p.restoreID = owner.Gap().RestoreID; p.restoreID != 0 {
		w.requireSuccess(fmt.Sprint("acknowledgement of ", p), owner.AcknowledgeGap(p.restoreID))
	}
}

// deliverStoredTransfers ends the transfers that have waited for the acknowledgement, which the host would do at any time.
func (w *world) deliverStoredTransfers(ctx context.Context) {
	for _, a := range w.actions {
		if a.kind != actionTransfer || !a.isUncertain {
			continue
		}
		if _, err := a.party.getWallet().OperationByKey(a.key); err == nil {
			_, err = a.run(ctx)
			w.logf("%v after the acknowledgement: %v", a, err)
		}
	}
	for _, p := range w.parties[:accountCount] {
		w.settleParty(ctx, p)
	}
}

// checkCoins requires that the servers confirm each coin of p. It also makes p see the claims of its payments.
func (w *world) checkCoins(ctx context.Context, p *party) {
	report, err := p.getWallet().Check(ctx, wallet.CheckRequest{})
	// A decided transfer is pending until its record has reached the servers.
	for err == nil && report.Pending+report.NoQuorum > 0 && ctx.Err() == nil {
		report, err = p.getWallet().Check(ctx, wallet.CheckRequest{})
	}
	if err != nil || report.Pending+report.NoQuorum+report.Spent+report.Unknown > 0 {
		w.fail("the check of %v gives %+v and the error %v", p, report.HealthCounts, err)
	}
}

// readEvents follows the event log of n to its end.
func (w *world) readEvents(n *installation) {
	var log wallet.EventLog
	if single, isSingle := n.program.(*wallet.Wallet); isSingle {
		log = must(single.EventLog())
	} else {
		log = n.getHost().EventLog()
	}
	page, err := log.Read(w.ctx, wallet.EventQuery{After: n.cursor, Limit: wallet.MaxEventPageSize})
	if n.isDamaged && errors.Is(err, wallet.ErrCorrupt) {
		n.hasLostEvents = true
		return
	}
	w.requireSuccess(fmt.Sprint("event log of ", n), err)
	n.cursor = &page.Next
	for _, event := range page.Events {
		for _, p := range w.parties {
			if event.Operation != nil && p.installation == n && p.accountID == event.Wallet {
				p.eventAmounts[event.Operation.ID] = event.Operation.BalanceChange
			}
		}
	}
}

// reloadHistories replaces the events of n with its histories, since a salvage changes operations without events.
func (w *world) reloadHistories(n *installation) {
	for _, p := range w.parties {
		if p.installation != n {
			continue
		}
		history, err := p.getWallet().History(wallet.HistoryQuery{})
		w.requireSuccess(fmt.Sprint("history of ", p), err)
		for _, operation := range history.Operations {
			p.eventAmounts[operation.ID] = operation.BalanceChange
		}
	}
}

// checkParty compares the balance of p with the answers, the history and the events, and returns it.
func (w *world) checkParty(p *party, isExact bool) wallet.Balance {
	owner, hasGap, expected := p.getWallet(), p.installation.hasGap, p.amount
	for _, a := range w.actions {
		if a.effect != nil {
			expected += a.effect.amounts[p.index]
		}
	}
	balance := owner.Balance()
	switch {
	case owner.Gap().RestoreID != p.restoreID:
		w.fail("%v has the false gap %+v", p, owner.Gap())
	case balance.Incoming+balance.Rotating+balance.Reserved > 0:
		w.fail("%v has the balance %+v, expected no unfinished transfer", p, balance)
	case isExact && (balance.Owned != expected || balance.Sent > 0):
		w.fail("%v has the balance %+v, and the answers add up to %d", p, balance, expected)
	case p.isClosed() && !p.mayCloseWithCoins.Load() && !hasGap && balance.Owned+balance.Sent > 0:
		w.fail("%v was closed as empty, and has the balance %+v", p, balance)
	}
	history, err := owner.History(wallet.HistoryQuery{IsAscending: true})
	w.requireSuccess(fmt.Sprint("history of ", p), err)
	historyTotal, eventTotal := 0, 0
	for _, operation := range history.Operations {
		if operation.ID > p.lastID {
			w.logf("%v has the %s %d, key %q: amount %d, saved %d, taken %d, pending %d, balance change %d", p, operation.Kind,
				operation.ID, operation.IdempotencyKey, operation.Amount, operation.Saved, operation.Taken, operation.Pending,
				operation.BalanceChange)
			w.checkOperation(p, operation)
			p.lastID = operation.ID
		}
		historyTotal, eventTotal = historyTotal+operation.BalanceChange, eventTotal+p.eventAmounts[operation.ID]
	}
	if held := balance.Owned + balance.Sent; historyTotal != held {
		w.fail("the history of %v adds up to %d, expected %d", p, historyTotal, held)
	} else if eventTotal != held && !p.installation.hasLostEvents {
		w.fail("the events of %v add up to %d, expected %d; they have %v", p, eventTotal, held, p.eventAmounts)
	}
	return balance
}

// checkOperation checks a new item of the history of p.
func (w *world) checkOperation(p *party, operation wallet.Operation) {
	hasGap := p.installation.hasGap
	switch {
	case operation.IsUnsettled, operation.Pending > 0 && operation.Kind != wallet.KindSend:
		w.fail("operation %d of %v is unfinished", operation.ID, p)
	case hasGap:
	case operation.Kind == wallet.KindRestore, operation.Kind == wallet.KindSpent, operation.IsWithheld:
		w.fail("operation %d of %v implies a copy or a gap, and there is none", operation.ID, p)
	case operation.Price > 0 && operation.AlreadyReceived > 0:
		w.fail("operation %d of %v has a price, and another request has got its coins", operation.ID, p)
	}
}
