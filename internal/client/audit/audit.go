// Package audit decides when a wallet or a host checks every coin on every server.
// A horizon is only a hint, and the audit finds whatever a wrong one has hidden.
package audit

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// interval is the shortest time between two audits.
const interval = 6 * time.Hour

// Auditor checks the coins of a wallet or a host.
type Auditor interface {
	// HasCoins may be true without coins.
	HasCoins() bool
	// AuditCoins checks every coin on every server, and calls done under the Engine's lock.
	// isComplete means that a quorum has answered for each.
	AuditCoins(done func(isComplete bool))
}

// Schedule starts audits. The Engine's ledger stores when the next is due. The zero Schedule is ready for use.
type Schedule struct {
	// dueServers holds the servers whose latest stamp makes the audit due. It has two exactly while one runs.
	dueServers quorum.Set
}

// HandleStamp starts an audit by auditor once the stamps of two servers have reached the due stamp of a started e.
// An incomplete audit stays due, and is repeated after the next stamps.
func (s *Schedule) HandleStamp(e *engine.Engine, auditor Auditor, server coin.ServerIndex, stamp replica.Stamp) {
	if s.dueServers.Len() > 1 {
		return
	}
	dueStamp := e.Ledger.GetAuditStamp()
	if !e.IsStarted || stamp < dueStamp && dueStamp-stamp < replica.Stamp(2*interval/replica.StampUnit) {
		s.dueServers = s.dueServers.Without(server)
		return
	}
	if dueStamp == 0 || !auditor.HasCoins() {
		s.scheduleNext(e, stamp)
		return
	}
	s.dueServers = s.dueServers.With(server)
	//safeguard:replace one-peer-stamp-starts-no-audit s.dueServers.Len() < 2 => s.dueServers.Len() < 1
	if s.dueServers.Len() < 2 {
		return
	}
	auditor.AuditCoins(func(isComplete bool) {
		s.dueServers = 0
		if isComplete {
			s.scheduleNext(e, stamp)
		}
	})
}

func (s *Schedule) scheduleNext(e *engine.Engine, stamp replica.Stamp) {
	s.dueServers = 0
	if e.IsStarted {
		dueStamp := uint32(stamp) + uint32(e.AddJitter(interval)/replica.StampUnit)
		e.Commit([]ledger.Entry{{Kind: ledger.EntryAuditDue, Stamp: dueStamp}}, nil)
	}
}
