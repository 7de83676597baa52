package simulator

import (
	"errors"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// errBareQuorum ends a run, without a failure, in which the faulty server has decided a transfer. It may then
// also decide for a rival, which no design with majority quorums prevents.
var errBareQuorum = errors.New("the faulty server completed a quorum")

// blockedTime is how long a coin must wait for the stopped faulty server before the check of that coin ends.
const blockedTime = 3 * time.Second

// checkFaultyServerDecided ends the run if a correct server stores record although the correct servers have no
// certificate for it, provided that the faulty one has added no more than its own vote to theirs.
func (c *checker) checkFaultyServerDecided(server coin.ServerIndex, id coin.ID, record quorum.Record, isAdoption bool) {
	w, history := c.world, &c.coins[getCoinIndex(id)]
	if w.faulty.everFaulty == 0 || c.wasCertified(id, record) {
		return
	}
	threshold := getQuorum(w.layout.Size)
	if isAdoption {
		threshold -= getRollbackBound(w.layout.Size)
	}
	var voters quorum.Set
	for _, t := range history.voters {
		if t.record == record {
			voters |= t.servers
		}
	}
	if countServers(voters|w.faulty.everFaulty) >= threshold {
		w.coverage[pathFaultyServerDecided]++
		w.fail(errBareQuorum, "S%d stores %s for coin %d", server, c.describeRecord(id, record), id)
	}
}

// checkCoinsMoveWithoutFaultyServer requires, while the faulty server is stopped, that the owner of each coin
// can transfer it. It then gives that server an empty disk, which makes it correct.
func (w *world) checkCoinsMoveWithoutFaultyServer() {
	for _, id := range coinIDs[:firstKeyCoinIndex] {
		w.checkCoinMoves(id)
	}
	m := w.machines[w.faulty.servers.First()]
	w.logf("== S%d gets an empty disk", m.index)
	m.rollBack(nil)
	w.faulty.servers, m.subscriptionRecords = 0, nil
	m.start()
}

func (w *world) checkCoinMoves(id coin.ID) {
	history := &w.checker.coins[getCoinIndex(id)]
	initialCount, blockedFor := len(history.saved), time.Duration(0)
	for elapsed := time.Duration(0); history.latest != nil && w.err == nil; elapsed += convergenceInterval {
		if blockedFor += convergenceInterval; !w.needsFaultyServer(id) {
			blockedFor = 0
		}
		switch {
		case len(history.saved) > initialCount:
			w.coverage[pathMovedWithoutFaultyServer]++
			return
		case blockedFor > blockedTime:
			w.logf("coin %d waits for the faulty server: %s", id, w.describeFleet(id))
			w.coverage[pathWaitedForFaultyServer]++
			return
		case elapsed >= convergenceTimeout:
			w.fail(ErrLiveness, "%v after the faulty server stopped, coin %d has not moved: %s", elapsed, id, w.describeAllCoins())
		case elapsed%manualRepairInterval == 0:
			if w.needsManualRepair[getCoinIndex(id)] {
				w.repairManually(id)
			}
			// An earlier transfer could itself lead to a state that needs every server.
			if !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.isFaulty() && !m.canVote(id) }) {
				w.getWallet(w.findCurrentOwner(id).wallet).rotate([]coin.ID{id})
			}
		}
		w.runFor(convergenceInterval)
	}
}

// findCurrentOwner returns the latest owner of id, or the one before it if no wallet has saved its record and no correct server has it any more.
func (w *world) findCurrentOwner(id coin.ID) *ownership {
	history := &w.checker.coins[getCoinIndex(id)]
	latest, previous := history.latest, history.owners[history.latest.version.Generation-1]
	if previous == nil || slices.ContainsFunc(history.saved, func(s savedRecord) bool { return latest.owns(s.record) }) ||
		slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.isFaulty() && latest.owns(m.history.states[getCoinIndex(id)].Record) }) {
		return latest
	}
	return previous
}

func (m *machine) canVote(id coin.ID) bool {
	state := &m.history.states[getCoinIndex(id)]
	return m.isServing() && !state.Fenced && !state.HasVote
}

// needsFaultyServer reports whether a transfer of id is in a state that waits for the last server, whichever that is:
// one tag lacks one voter or holder, also if a lone higher round were corrupt, or so many votes exist that a fenced server must hear every peer.
func (w *world) needsFaultyServer(id coin.ID) bool {
	var votes, supporters, higherRoundVoters []tally
	var voteCount, fencedCount int
	for _, m := range w.machines {
		state := &m.history.states[getCoinIndex(id)]
		if !m.isFaulty() {
			addToTally(&supporters, tallyKey{record: state.Record}, m.index)
		}
		if state.HasVote && !m.isFaulty() {
			addToTally(&supporters, tallyKey{record: getVotedRecord(&state.Report)}, m.index)
			addToTally(&votes, tallyKey{record: getVotedRecord(&state.Report), round: state.Round}, m.index)
			voteCount++
		}
		if state.Fenced && !m.isFaulty() {
			fencedCount++
		}
	}
	for _, lower := range votes {
		for _, higher := range votes {
			if higher.record == lower.record && higher.round > lower.round && countServers(higher.servers) == 1 {
				higherRoundVoters = append(higherRoundVoters, tally{lower.tallyKey, lower.servers | higher.servers})
			}
		}
	}
	latest := w.checker.coins[getCoinIndex(id)].latest
	votes = slices.Concat(votes, higherRoundVoters, slices.DeleteFunc(supporters, func(t tally) bool { return !latest.owns(t.record) }))
	return fencedCount > 0 && voteCount >= getRollbackBound(w.layout.Size) ||
		slices.ContainsFunc(votes, func(t tally) bool { return countServers(t.servers) == getQuorum(w.layout.Size)-1 })
}
