package group

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// maxFinishedSweeps bounds the finished sweeps that are stored for one server. Older ones are merged.
const maxFinishedSweeps = 8

// finishedSweep says that coins with stamps from Horizon on got their ANs again, at stamps below End.
// The accounts' ledgers lack those repair stamps.
type finishedSweep struct{ Horizon, End replica.Stamp }

// sweepState is the stored part of the sweeps on one server.
type sweepState struct {
	// IsSweeping means that the coins with stamps from Horizon on may lack their ANs.
	IsSweeping bool
	Horizon    replica.Stamp
	// Finished is ordered from newest to oldest. Its unused elements are zero.
	Finished [maxFinishedSweeps]finishedSweep
}

// beginSweep follows a recovery with horizon. One that reaches into an earlier sweep may have lost its repairs too.
func (s *sweepState) beginSweep(horizon replica.Stamp) {
	lowest := horizon
	for _, finished := range s.Finished {
		//safeguard:false host-second-rollback-repeats-finished-sweep
		if finished.End > horizon {
			lowest = min(lowest, finished.Horizon)
		}
	}
	//safeguard:false host-second-rollback-repeats-open-sweep
	if s.IsSweeping {
		lowest = min(lowest, s.Horizon)
	}
	s.IsSweeping, s.Horizon = true, lowest
}

// finishSweep ends the open sweep, whose coins passed at stamps below end.
func (s *sweepState) finishSweep(end replica.Stamp) {
	s.IsSweeping = false
	if end == 0 {
		return
	}
	finished := []finishedSweep{{s.Horizon, end}}
	for _, earlier := range s.Finished {
		if earlier.End > end || earlier.End > 0 && earlier.Horizon < s.Horizon {
			finished = append(finished, earlier)
		}
	}
	if len(finished) > maxFinishedSweeps {
		kept, oldest := &finished[maxFinishedSweeps-1], finished[maxFinishedSweeps]
		*kept = finishedSweep{min(kept.Horizon, oldest.Horizon), max(kept.End, oldest.End)}
	}
	s.Finished = [maxFinishedSweeps]finishedSweep{}
	copy(s.Finished[:], finished)
}

// server is the state of the repairs on one target.
type server struct {
	sweepState
	// recoveryCount counts the horizons that this process has applied.
	recoveryCount uint32
	// sweep is nil before the first page of the open sweep, and after its last one, which sets isSweepListed.
	sweep         Selection
	isSweepListed bool
	// sweepEnd is above every stamp at which the open sweep has confirmed a coin.
	sweepEnd replica.Stamp
	// scan lists the coins that are unconfirmed in their accounts. isScanDue asks for another.
	scan      Selection
	isScanDue bool
	// sweptCount counts the unfinished coins of the sweep, and submittedCount those from their accounts.
	sweptCount, submittedCount int
}

// applyEntries follows a change of the handled recoveries or of the audit's due stamp.
func (g *Group) applyEntries(entries []ledger.Entry) {
	for _, entry := range entries {
		if entry.Kind == ledger.EntryRecovery {
			s := &g.servers[entry.Server]
			s.beginSweep(replica.Stamp(entry.Stamp))
			s.recoveryCount, s.sweep, s.isSweepListed = s.recoveryCount+1, nil, false
		}
		if entry.Kind == ledger.EntryAuditDue {
			g.auditCursor = auditCursor{}
		}
	}
	g.publishView()
	g.storeState()
	g.listNextPage()
}

func (g *Group) publishView() {
	view := g.engine.Ledger.BuildHostView()
	for index := range g.engine.Size.All().Members() {
		s := &g.servers[index]
		view.RecoveryCounts[index], view.Horizons[index] = s.recoveryCount, s.Horizon
		if s.IsSweeping {
			view.SweptServers = view.SweptServers.With(index)
		}
	}
	g.view.Store(&view)
}

// advanceSweep ends the sweep on target if it has no coin left.
func (g *Group) advanceSweep(target coin.ServerIndex) {
	s := &g.servers[target]
	//safeguard:true host-sweep-awaits-every-coin s.sweptCount == 0
	if s.IsSweeping && s.isSweepListed && s.sweptCount == 0 {
		s.finishSweep(s.sweepEnd)
		s.sweepEnd = 0
		g.publishView()
		g.storeState()
	}
}
