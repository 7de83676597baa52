package walletmodel_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestone/wallet"
)

const (
	// callTimeout only ends a call that hangs.
	callTimeout = 2 * time.Minute
	// maxOverlapDelay ends the delay of an access for which the other calls wait. It decides no verdict.
	maxOverlapDelay = 25 * time.Millisecond
)

// refusals are the errors that say that a request has changed nothing.
var refusals = []error{
	wallet.ErrInsufficientCoins, wallet.ErrNoExactCoins, wallet.ErrNoChange, wallet.ErrNotOwned, wallet.ErrBusy,
	wallet.ErrPending, wallet.ErrAlreadyReceived, wallet.ErrAccountClosed, wallet.ErrNotEmpty, wallet.ErrRestoredCoins,
}

// attempt is one call of an action.
type attempt struct {
	*action
	answer effect
	err    error
}

// runCalls attempts actions concurrently under fault, records their answers, and reports whether the fault happened.
func (w *world) runCalls(actions []*action, fault storeFault) (isTriggered bool) {
	ctx, cancel := context.WithTimeout(w.ctx, callTimeout)
	defer cancel()
	attempts := make([]attempt, len(actions))
	makeAttempt := func(index int) {
		attempts[index].action = actions[index]
		attempts[index].answer, attempts[index].err = actions[index].run(ctx)
	}
	finished := make(chan struct{})
	startOthers := sync.OnceFunc(func() {
		var others sync.WaitGroup
		for index := 1; index < len(actions); index++ {
			others.Go(func() { makeAttempt(index) })
		}
		go func() { others.Wait(); close(finished) }()
	})
	w.injector.arm(fault, func() {
		switch fault.kind {
		case faultInterrupt:
			cancel()
		case faultOverlap:
			startOthers()
			select {
			case <-finished:
			case <-time.After(maxOverlapDelay):
			}
		}
	})
	if fault.kind != faultOverlap {
		startOthers()
	}
	makeAttempt(0)
	startOthers()
	<-finished
	isTriggered = w.endFault(fault)
	w.recordAttempts(attempts, isTriggered && fault.kind != faultOverlap)
	for _, n := range w.installations {
		if n.rows.getFailure() == faultUnconfirmedWrite && w.hasUnkeyedReceives {
			w.hasLostAnswer = true
		}
		n.restartIfFailed()
	}
	return isTriggered
}

func (w *world) endFault(fault storeFault) (isTriggered bool) {
	if isTriggered = w.injector.disarm(); isTriggered {
		w.logf("under the fault: %v", fault)
		w.countEvent(string(fault.kind))
	} else {
		w.logf("without a fault:")
	}
	return isTriggered
}

// recordAttempts checks concurrent answers against the earlier ones. hasFault allows calls without an answer.
func (w *world) recordAttempts(attempts []attempt, hasFault bool) {
	hadEffect := make([]bool, len(attempts))
	for index, a := range attempts {
		if a.err == nil || errors.Is(a.err, errInvariant) {
			w.logf("  %v: %v %s", a.action, a.answer.amounts, a.answer.details)
		} else {
			w.logf("  %v: %v", a.action, a.err)
		}
		a.isOpen, a.isUncertain, hadEffect[index] = false, false, a.effect != nil
	}
	for index, a := range attempts {
		hasGap := a.party.installation.hasGap
		switch {
		// An unfinished transfer has only the text of its cause.
		case errors.Is(a.err, errInvariant), a.err != nil && strings.Contains(a.err.Error(), wallet.ErrCorrupt.Error()):
			w.fail("%v: %v", a.action, a.err)
		case a.err == nil && a.answer.isPending, isAnyError(a.err, wallet.ErrNoQuorum, wallet.ErrTransferUnfinished),
			hasFault && isAnyError(a.err, errInjected, context.Canceled),
			hasGap && errors.Is(a.err, wallet.ErrPending): // The pending transfer may be a forgotten attempt of a.
			a.isOpen = true
		case a.err == nil && a.answer.isUncertain,
			hasGap && isAnyError(a.err, wallet.ErrOutcomeUnknown, wallet.ErrKeyReused, wallet.ErrNotFound, wallet.ErrAccountClosed):
			a.isUncertain = true
		case a.err == nil && a.answer.usesKey:
			w.recordEffect(a.action, a.answer)
		case a.err != nil && !isAnyError(a.err, refusals...):
			w.fail("%v: unexpected error: %v", a.action, a.err)
		case hadEffect[index]:
			w.fail("%v: a repeat says that nothing has moved, after the answer %v", a.action, a.effect.amounts)
		case a.err == nil:
			w.countEvent(a.answer.event)
		}
	}
}

// recordEffect requires that a has only one effect, and that it hands over only one payment.
func (w *world) recordEffect(a *action, answer effect) {
	if a.effect == nil {
		a.effect = &answer
		w.countEvent(answer.event)
	}
	if answer.amounts != a.effect.amounts {
		w.fail("%v: a repeat has the amounts %v, expected %v", a, answer.amounts, a.effect.amounts)
	}
	if answer.payment == nil {
		return
	}
	if a.effect.payment == nil || !bytes.Equal(a.effect.payment.Encode(), answer.payment.Encode()) {
		if a.effect.payment != nil {
			w.fail("%v: a repeat hands over another payment, %d after %d", a, answer.payment.id, a.effect.payment.id)
		}
		a.effect.payment = answer.payment // A concurrent repeat has seen its cancel.
	}
	if !slices.Contains(w.payments, a.effect.payment) {
		w.logf("  payment %d is worth %d in %d coins", answer.payment.id, answer.payment.Amount(), answer.payment.Len())
		w.payments = append(w.payments, a.effect.payment)
	}
}

// runStep draws and runs a call of kind and concurrentCount others, or an exclusive action.
func (g generator) runStep(kind actionKind, concurrentCount int, fault storeFault) (isTriggered bool) {
	if kind.isExclusive() {
		return g.runExclusiveAction(kind, fault)
	}
	actions := []*action{g.drawAction(kind)}
	kinds := g.actionKinds
	if fault.kind == faultOverlap { // The first call alone decides the accesses, so the others differ in each round.
		g.random, kinds = g.roundRandom, append([]actionKind{actionRepeat, actionRotate, actionClose}, kinds...)
	}
	for range concurrentCount {
		if kind = drawItem(g.random, kinds); kind.isExclusive() {
			kind = actionRepeat
		}
		// Two calls without a key are two requests.
		if a := g.drawAction(kind); a.key != "" || !slices.Contains(actions, a) {
			actions = append(actions, a)
		}
	}
	return g.runCalls(actions, fault)
}

func (g generator) runExclusiveAction(kind actionKind, fault storeFault) (isTriggered bool) {
	n := g.drawParty(g.parties[:]).installation
	for _, other := range g.installations {
		if kind == actionRestore && n.backup == nil && other.backup != nil {
			n = other
		}
	}
	if n.options.Database.URL != "" {
		kind = actionRestart // A host on PostgreSQL has neither damaged pages nor a restore of its own.
	}
	g.logf("%s %v", kind, n)
	if kind == actionRestore && n.backup == nil {
		var err error
		n.backup, err = n.writeBackup(g.ctx)
		g.requireSuccess("backup", err)
	}
	g.readEvents(n)
	g.injector.arm(fault, func() {})
	switch {
	case kind == actionRestore:
		n.mayLackReceive = true
		n.restore(n.backup)
		g.countEvent("restore")
	case kind == actionSalvage && !n.isDamaged:
		n.salvage(g.random)
	default:
		n.restart()
	}
	isTriggered = g.endFault(fault)
	for _, other := range g.installations {
		other.restartIfFailed()
	}
	if n.isSalvaged {
		g.reloadHistories(n)
	}
	return isTriggered
}
