package transfer

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/wire"
)

// isAdmitted reports whether an overloaded fleet should serve the next pass: a server has admitted it, over a tenth
// of the servers already have its votes, or it travels by TCP, which its window and the connections limit.
func (t *transfer) isAdmitted() bool {
	return t.hasAdmission || t.answered.Len() > int(t.manager.engine.Size)/10 || t.usesStream()
}

func (t *transfer) needsAdmission() bool { return t.manager.rpc.Load.NeedsAdmission && !t.isAdmitted() }

// requestAdmission asks one server whether the next pass may start, which costs a 25th of a refused pass.
func (t *transfer) requestAdmission() {
	m := t.manager
	var delay time.Duration
	e := &rpc.Exchange{Caller: m.rpc, MaxSendCount: 1}
	e.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		delay, t.hasAdmission, t.silentGateCount = reply.AdmissionDelay, reply.AdmissionDelay == 0, 0
	}
	e.OnEnd = func() {
		if e.Close(); t.hasAdmission {
			t.runPass()
		} else {
			m.engine.StartTimer(cmp.Or(delay, max(e.Timeout-e.GetElapsed(), 0)), t.resume)
		}
	}
	gates := m.rpc.Serving
	if gates.Len() < m.engine.Size.Quorum() {
		gates = m.engine.Size.All()
	}
	e.Add(m.rpc.ChooseServers(gates, 1).First(), &wire.Request{Op: wire.OpAdmit})
	e.Timeout = max(e.Timeout, min(minFirstTimeout<<min(t.silentGateCount, 8), wire.MaxAdmissionDelay))
	t.silentGateCount++
	e.Start(rpc.Path{})
}
