package transfer

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// renewMemos gives the intents of t, which an earlier process stored, new memos if every
// server answers and none shows a vote or a later record. Then it resumes t.
func (t *transfer) renewMemos() {
	m := t.manager
	t.isInherited = false
	var versions []coin.Version
	var entries []ledger.Entry
	for _, pending := range t.intents {
		versions, entries = append(versions, pending.entry.Version), append(entries, *pending.entry)
	}
	isShown := false
	e := &rpc.Exchange{Caller: m.rpc, MaxSendCount: 2}
	e.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		for index, report := range reply.Reports {
			isShown = isShown || report.Fenced || report.HasVote || report.Record.Generation > versions[index].Generation
		}
	}
	e.OnEnd = func() {
		if isShown || e.Replied != m.engine.Size.All() {
			t.resume()
			return
		}
		m.assignMemos(entries)
		m.engine.Commit(entries, t.resume)
		for _, pending := range t.intents {
			delete(m.intents, pending.entry)
			pending.entry = m.engine.Ledger.FindIntent(pending.entry.Version)
			m.intents[pending.entry] = pending
		}
	}
	for server := range m.engine.Size.All().Members() {
		e.Add(server, &wire.Request{Op: wire.OpCheck, Coins: versions})
	}
	e.Start(rpc.Path{})
}
