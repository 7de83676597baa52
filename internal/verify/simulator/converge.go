package simulator

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// convergenceTimeout allows for the longest backoffs and a few discovery polls.
	convergenceTimeout  = 5 * time.Minute
	convergenceInterval = 200 * time.Millisecond
	// manualRepairInterval is longer than a repair without faults takes.
	manualRepairInterval = 2 * time.Second
)

// converge ends all faults, and requires that every coin then passes on every
// server and has exactly one owner.
func (w *world) converge() {
	if w.err != nil {
		return
	}
	w.logf("== faults end")
	for _, a := range w.wallets {
		a.stopCopy()
	}
	w.network.reset()
	w.network.release(allKinds, w.layout.Size.All())
	for _, m := range w.machines {
		m.flushDelay = 0
		if m.fs.CrashAt(0); m.isFaulty() {
			m.crash(crashProcess)
		} else {
			m.start()
		}
	}
	w.replaceAmbiguousDisks()
	if w.drawPercent(50) && w.faulty.servers == 0 {
		w.awaitServerAgreement()
	}
	for _, a := range w.wallets {
		a.appendsUntilCrash = 0
		a.start()
	}
	if w.faulty.servers != 0 {
		w.checkCoinsMoveWithoutFaultyServer()
	}
	var problem string
	for elapsed := time.Duration(0); elapsed < convergenceTimeout && w.err == nil; elapsed += convergenceInterval {
		w.runFor(convergenceInterval)
		w.checkHorizons()
		problem = ""
		for _, id := range w.layout.getCoins() {
			if coinProblem := w.findProblem(id); coinProblem != "" {
				problem = fmt.Sprintf("coin %d %s", id, coinProblem)
				if w.needsManualRepair[getCoinIndex(id)] && elapsed%manualRepairInterval == 0 {
					w.repairManually(id)
				}
			}
		}
		if problem == "" {
			w.checkNoConflictWasReported()
			return
		}
	}
	w.fail(ErrLiveness, "%v after the faults ended, %s; servers: %s", convergenceTimeout, problem, w.describeAllCoins())
}

// awaitServerAgreement requires that the servers, without the wallets that are
// down, come to hold the same record of each coin, with no vote and no fence.
func (w *world) awaitServerAgreement() {
	for elapsed := time.Duration(0); w.err == nil; elapsed += convergenceInterval {
		if !slices.ContainsFunc(w.machines, (*machine).hasDisagreement) {
			return
		}
		if elapsed >= convergenceTimeout {
			w.fail(ErrLiveness, "%v after the faults ended, the servers disagree: %s", convergenceTimeout, w.describeAllCoins())
		}
		w.runFor(convergenceInterval)
	}
}

// isSettled reports whether report has no vote and no fence, and permits any tag.
func isSettled(report *quorum.Report) bool {
	return !report.HasVote && !report.Fenced && report.Permit == quorum.PermitAny
}

// hasDisagreement reports whether m is not serving, or has a coin that is not settled or another record than the
// first server.
func (m *machine) hasDisagreement() bool {
	for index, state := range m.history.states {
		if !isSettled(&state.Report) || state.Record != m.world.machines[0].history.states[index].Record {
			return true
		}
	}
	return !m.isServing()
}

// checkNoConflictWasReported requires that no running server has raised the alert that is meant for rollbacks beyond the bound,
// except about the faulty server.
func (w *world) checkNoConflictWasReported() {
	for _, m := range w.machines {
		if count := m.process.node.GetStatus().Counters.RollbackConflicts; count > 0 && !w.exceedsRollbackBound && !m.process.blamesFaultyServer() {
			w.fail(ErrSafety, "S%d reports %d rollback conflicts within the bound:\n%s", m.index, count, &m.process.errorLog)
		}
	}
}

// alertPattern captures the peers that a rollback alert names.
var alertPattern = regexp.MustCompile(`rollback bound exceeded.* peers="?\[([\d ]*)\]`)

// blamesFaultyServer reports whether p has logged rollback alerts, and each names the faulty server.
func (p *process) blamesFaultyServer() bool {
	faulty, alerts := p.machine.world.faulty.everFaulty, alertPattern.FindAllStringSubmatch(p.errorLog.String(), -1)
	return faulty != 0 && len(alerts) > 0 &&
		!slices.ContainsFunc(alerts, func(alert []string) bool {
			return !slices.Contains(strings.Fields(alert[1]), fmt.Sprint(faulty.First()))
		})
}

// findProblem says why id has not converged, or returns "".
func (w *world) findProblem(id coin.ID) string {
	var owner *ownership
	if first := w.machines[0].history.states[getCoinIndex(id)].Record; first.Generation > 0 {
		owner = w.checker.findOwner(id, first)
	}
	for _, m := range w.machines {
		if !m.isServing() || m.process.view != m.process.syncedView {
			return "has a server that is not serving"
		}
		state := &m.history.states[getCoinIndex(id)]
		if !isSettled(&state.Report) || owner == nil && state.Record.Generation > 0 ||
			owner != nil && (!owner.owns(state.Record) || !state.HasNumber || state.Number != owner.numbers[m.index]) {
			return "does not pass on every server"
		}
	}
	if saved := w.checker.coins[getCoinIndex(id)].saved; len(saved) > 0 && (owner == nil || saved[len(saved)-1].record.Generation > owner.version.Generation) {
		return "has lost a saved transfer"
	}
	for _, a := range w.wallets {
		if a.hasIncoming(id) {
			return "is still incoming for " + a.index.String()
		}
		holding, isHeld := a.run.client.GetHolding(id)
		isOwner := owner != nil && owner.wallet == a.index
		isIdle := holding.State == client.StateOwned || holding.State == client.StateSent
		if isOwner && (!isHeld || holding.Version != owner.version || !isIdle) {
			return "is not held by its owner " + a.index.String()
		}
		if !isOwner && isHeld && holding.State != client.StateSent {
			return "is also held by " + a.index.String()
		}
	}
	return ""
}

// repairManually does what the runbook tells a wallet to do after a transfer
// behind its back or the restore of a backup: scan, then repair.
func (w *world) repairManually(id coin.ID) {
	var newest quorum.Record
	for _, m := range w.machines {
		if state := &m.history.states[getCoinIndex(id)]; state.Record.Generation > newest.Generation && !m.isFaulty() {
			newest = state.Record
		}
	}
	latest := w.checker.findOwner(id, newest)
	for _, a := range w.wallets {
		holding, isHeld := a.run.client.GetHolding(id)
		switch {
		case latest != nil && latest.wallet == a.index && (!isHeld || holding.Generation < latest.version.Generation):
			a.scan()
		case isHeld:
			a.repair([]coin.ID{id})
		}
	}
}

func (w *world) describeAllCoins() string {
	var description string
	for _, id := range w.layout.getCoins() {
		description += fmt.Sprintf("\n  coin %d: %s", id, w.describeFleet(id))
		for _, a := range w.wallets {
			if a.run == nil {
				continue
			}
			if holding, isHeld := a.run.client.GetHolding(id); isHeld {
				description += fmt.Sprintf("; %v holds %+v", a.index, holding)
			}
		}
	}
	return description
}

func (a *wallet) hasIncoming(id coin.ID) bool {
	return a.run.client.GetBalance().Incoming > 0 && slices.ContainsFunc(a.run.client.GetHoldings(), func(holding client.Holding) bool {
		return holding.Coin == id && holding.State == client.StateIncoming
	})
}
