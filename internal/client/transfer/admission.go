package transfer

import (
	"cmp"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/wire"
)

// isAdmitted reports whether an overloaded fleet should serve the next pass: a server has admitted it, over a tenth
// of the servers already have its votes, or it travels by TCP, which its window and the connections limit.
func (t *transfer) isAdmitted() bool {
	return t.hasAdmission || t.isPartlyAnswered() || t.usesStream()
}

//safeguard:replace load-three-votes-need-no-admission int(t.manager.engine.Size)/10 => 3
//safeguard:replace load-two-votes-need-admission int(t.manager.engine.Size)/10 => 1
func (t *transfer) isPartlyAnswered() bool { return t.answered.Len() > int(t.manager.engine.Size)/10 }

func (t *transfer) needsAdmission() bool { return t.manager.rpc.Load.NeedsAdmission && !t.isAdmitted() }

// requestAdmission asks one server whether the next pass may start, which costs a 25th of a refused pass.
// Silence may be an outage, so the timeout does not grow. It may also be a queue, so a late reply still counts.
func (t *transfer) requestAdmission() {
	m := t.manager
	e := &rpc.Exchange{Caller: m.rpc, MaxSendCount: 1}
	e.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		t.hasAdmission, t.refusedUntil = t.hasAdmission || reply.AdmissionDelay == 0, m.engine.Now()+reply.AdmissionDelay
	}
	e.OnEnd = func() {
		if e.Replied == 0 {
			m.engine.StartTimer(wire.MaxAdmissionDelay, e.Close)
		}
		if t.hasAdmission {
			t.runPass()
		} else {
			m.engine.StartTimer(cmp.Or(max(t.refusedUntil-m.engine.Now(), 0), max(e.Timeout-e.GetElapsed(), 0)), t.resume)
		}
	}
	gates := m.rpc.Serving
	if gates.Len() < m.engine.Size.Quorum() {
		gates = m.engine.Size.All()
	}
	e.Add(m.rpc.ChooseServers(gates, 1).First(), &wire.Request{Op: wire.OpAdmit})
	e.Timeout = max(e.Timeout, minFirstTimeout)
	e.Start(rpc.Path{})
}
