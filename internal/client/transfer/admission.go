package transfer

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// A transfer with votes has priority for maxPriorityCount admissions, so undecidable ones delay no new payment.
	maxPriorityCount = 3
	// After an unanswered request, and without a known overload, a transfer asks outageGateCount servers at once.
	outageGateCount = 3
)

// admissionWait asks a server whether a transfer may send its ballots, which costs a 25th of sending them.
// The servers thus set the rate of all transmissions in an overload, and of the retransmissions in and after an outage.
type admissionWait struct {
	transfer *transfer
	// send runs once, unless the wait is cancelled.
	send func()
	// timer starts the next request, and isRefused means that the latest one was answered.
	timer     *engine.Timer
	isRefused bool
	count     int
}

// isAdmitted reports whether an overloaded fleet should serve the next pass: a server has admitted it, over a tenth
// of the servers already have its votes, or it travels by TCP, which its window and the connections limit.
func (t *transfer) isAdmitted() bool {
	return t.hasAdmission || t.isPartlyAnswered() || t.usesStream()
}

//safeguard:replace load-three-votes-have-priority int(t.manager.engine.Size)/10 => 3
//safeguard:replace load-two-votes-have-no-priority int(t.manager.engine.Size)/10 => 1
func (t *transfer) isPartlyAnswered() bool { return t.answered.Len() > int(t.manager.engine.Size)/10 }

// needsAdmission reports whether the next transmission must wait for a server's consent.
// Silence may be an overload that no reply has announced yet.
func (t *transfer) needsAdmission() bool {
	//safeguard:replace load-retransmissions-need-admission t.pass != nil && t.isStalled() => false
	isStalled := t.pass != nil && t.isStalled()
	return t.undecidedCount > 0 && !t.usesStream() && (t.manager.rpc.IsOverloaded() || isStalled)
}

// runPassIfAdmitted starts the next pass, after an admission if it needs one.
func (t *transfer) runPassIfAdmitted() {
	if !t.awaitAdmission(t.runPass) {
		t.runPass()
	}
}

// awaitAdmission reports whether t needs an admission, and if so calls send after that.
func (t *transfer) awaitAdmission(send func()) bool {
	if !t.needsAdmission() {
		return false
	}
	t.admission = &admissionWait{transfer: t, send: send}
	t.admission.sendRequest()
	return true
}

// cancelAdmission ends the wait for an admission, and returns what would have followed it, or nil if there was none.
func (t *transfer) cancelAdmission() (send func()) {
	w := t.admission
	if w == nil {
		return nil
	}
	t.admission = nil
	w.timer.Stop()
	return w.send
}

// sendRequest asks a server. Silence may be an outage, so the timeout does not grow.
// It may also be a queue, so a late reply still counts.
func (w *admissionWait) sendRequest() {
	t, m := w.transfer, w.transfer.manager
	if t.isAbandoned() {
		t.finish()
		return
	}
	e := &rpc.Exchange{Caller: m.rpc, MaxSendCount: 1, OnReply: w.handleReply}
	e.OnEnd = func() {
		if e.Replied == 0 {
			m.engine.StartTimer(wire.MaxAdmissionDelay, e.Close)
		}
	}
	hasPriority := t.isPartlyAnswered() && t.priorityCount < maxPriorityCount
	gateCount := 1
	if w.count > 0 && !w.isRefused && !m.rpc.Load.NeedsAdmission {
		gateCount = outageGateCount
	}
	for gates := w.findGates(); gates != 0 && e.CountCalls() < gateCount; {
		gate := m.rpc.ChooseServers(gates, 1).First()
		gates = gates.Without(gate)
		e.Add(gate, &wire.Request{Op: wire.OpAdmit, IsAdmitted: hasPriority})
	}
	e.Start(rpc.Path{})
	// The replies to ballots, which may wait for a server's peers, would overstate this timeout.
	timeout := max(minFirstTimeout, m.rpc.GetFarthestRoundTrip()*3/2)
	w.timer, w.isRefused = m.engine.StartTimer(m.engine.AddJitter(timeout), w.sendRequest), false
	w.count++
}

// findGates returns the servers that will probably answer. Those that have answered t may have stopped since.
func (w *admissionWait) findGates() quorum.Set {
	t, m := w.transfer, w.transfer.manager
	gates := m.rpc.Serving
	switch {
	case t.isPartlyAnswered() && (w.isRefused || w.count%2 == 0):
		gates = t.answered
	case gates.Len() < m.engine.Size.Quorum():
		gates = m.engine.Size.All()
	}
	// A request under the public key costs a server as much as four payments.
	if keyed := gates & m.rpc.FindKeyedServers(); 2*keyed.Len() > gates.Len() {
		return keyed
	}
	return gates
}

func (w *admissionWait) handleReply(_ *rpc.Call, reply *wire.Reply) {
	t := w.transfer
	switch {
	case t.admission != w:
	case reply.AdmissionDelay > 0:
		w.timer.Stop()
		w.timer, w.isRefused = t.manager.engine.StartTimer(reply.AdmissionDelay, w.sendRequest), true
	default:
		t.hasAdmission = true
		if t.isPartlyAnswered() {
			t.priorityCount++
		}
		t.cancelAdmission()()
	}
}
