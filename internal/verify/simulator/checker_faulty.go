package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// blockedTime is how long a coin must wait for the stopped faulty server before the check of that coin ends.
const blockedTime = 3 * time.Second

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
		if blockedFor += convergenceInterval; !w.needsFaultyServer(id) && !w.needsLeadingServer(id) {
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
				w.getWallet(history.latest.wallet).rotate([]coin.ID{id})
			}
		}
		w.runFor(convergenceInterval)
	}
}

func (m *machine) canVote(id coin.ID) bool {
	return m.isServing() && isSettled(&m.history.states[getCoinIndex(id)].Report)
}

// needsFaultyServer reports whether a transfer of id is in a state that waits for the last server, whichever that is.
// Either two tags may each have a fast quorum, or one may and has too few votes for the servers to complete it.
func (w *world) needsFaultyServer(id coin.ID) bool {
	size := w.layout.Size
	var votes []tally
	var correct, fenced quorum.Set
	for _, m := range w.machines {
		if m.isFaulty() {
			continue
		}
		state := &m.history.states[getCoinIndex(id)]
		correct = correct.With(m.index)
		if state.Fenced {
			fenced = fenced.With(m.index)
		}
		if state.HasVote {
			addToTally(&votes, tallyKey{record: getVotedRecord(&state.Report)}, m.index)
		}
	}
	possibleCount, needsPayee := 0, false
	for _, t := range votes {
		// Of the servers without that vote, one may lie, and the fenced ones may have forgotten it.
		others := correct &^ t.servers
		hiddenCount := min(1+countServers(others&fenced), getRollbackBound(size))
		if int(size)-countServers(others)+hiddenCount >= getFastQuorum(size) {
			possibleCount++
			needsPayee = needsPayee || countServers(t.servers) < getQuorum(size)
		}
	}
	return possibleCount > 1 || needsPayee
}

// needsLeadingServer reports whether every correct server is needed, as in a fleet of 5, while a fence remains and one
// server is alone a generation or two rounds ahead. Its word proves nothing, and the others are one too few.
func (w *world) needsLeadingServer(id coin.ID) bool {
	var states []*replica.State
	for _, m := range w.machines {
		if !m.isFaulty() {
			states = append(states, m.getState(id))
		}
	}
	slices.SortFunc(states, func(a, b *replica.State) int { return compareProgress(&b.Report, &a.Report) })
	isAhead := states[0].Record.Generation > states[1].Record.Generation || states[0].Round-states[1].Round >= 2
	hasFence := slices.ContainsFunc(states, func(state *replica.State) bool { return state.Fenced })
	return len(states) == getLockQuorum(w.layout.Size) && hasFence && isAhead
}
