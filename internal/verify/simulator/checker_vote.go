package simulator

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// grantedPermit is a permit that a correct server has had in a round above 0. A zero tag stands for any.
type grantedPermit struct {
	record quorum.Record
	round  quorum.Round
}

func hasCurrentVote(report *quorum.Report) bool {
	return report.HasVote && report.VoteRound == report.Round
}

// isVoteFor reports whether report has a vote for record, in any round.
func isVoteFor(report *quorum.Report, record quorum.Record) bool {
	return report.HasVote && getVotedRecord(report) == record
}

// observeVoting judges how one step of server has changed its round, permit, vote and lock.
func (c *checker) observeVoting(server coin.ServerIndex, id coin.ID, before, after *replica.State) {
	w, voted := c.world, getVotedRecord(&after.Report)
	if after.Record != before.Record {
		before = &replica.State{Report: quorum.Report{Record: after.Record}}
	}
	if after.Round > before.Round {
		w.coverage[pathRoundAdvance]++
	}
	if after.Rejoined && !before.Rejoined {
		w.coverage[pathRejoined]++
	}
	if before.HasVote && !isVoteFor(&after.Report, getVotedRecord(&before.Report)) {
		w.coverage[pathVoteDropped]++
	}
	if after.Round > 0 && after.Permit != quorum.PermitNone {
		c.observePermit(id, &after.Report)
	}
	isSameTag := isVoteFor(&before.Report, voted)
	if after.HasVote && (!isSameTag || after.VoteRound != before.VoteRound) {
		c.observeVote(server, id, after)
	}
	if after.HasVoteNumber && (!isSameTag || !before.HasVoteNumber) {
		c.observeBallot(server, id, after)
	}
	if after.HasLock && (!isSameTag || !before.HasLock || after.LockRound != before.LockRound) {
		c.observeLock(server, id, before, after)
	}
}

func (c *checker) observePermit(id coin.ID, report *quorum.Report) {
	history, permit := &c.coins[getCoinIndex(id)], grantedPermit{getVotedRecord(report), report.Round}
	if report.Permit == quorum.PermitAny {
		permit.record.Tag = coin.Tag{}
	} else {
		c.world.coverage[pathPermitForOneTag]++
	}
	if !slices.Contains(history.permits, permit) {
		history.permits = append(history.permits, permit)
		c.checkPermits(id)
	}
}

// checkPermits requires that each permit of a round after a decision is for the decided tag alone.
// That fails long before a rival has a decision too.
func (c *checker) checkPermits(id coin.ID) {
	history := &c.coins[getCoinIndex(id)]
	for _, permit := range history.permits {
		saved, isSaved := history.findSaved(permit.record.Generation)
		if isSaved && permit.round > saved.round && permit.record != saved.record && !c.world.exceedsRollbackBound {
			c.world.fail(ErrSafety,
				"round %d of coin %d has decided %s, but a server has permitted a rival in round %d",
				saved.round, id, c.describeRecord(id, saved.record), permit.round)
		}
	}
}

// observeVote requires a ballot, or else that a quorum has accepted one, which a theft therefore needs.
func (c *checker) observeVote(server coin.ServerIndex, id coin.ID, state *replica.State) {
	w, history, voted := c.world, &c.coins[getCoinIndex(id)], getVotedRecord(&state.Report)
	addToTally(&history.voters, tallyKey{record: voted, round: state.VoteRound}, server)
	if state.HasVoteNumber {
		return
	}
	w.coverage[pathVoteWithoutBallot]++
	accepters := findServers(history.ballots, func(key tallyKey) bool { return key.record == voted })
	if count := countServers(accepters | w.faulty.everFaulty); count < getQuorum(w.layout.Size) {
		w.fail(ErrSafety, "S%d voted %s on coin %d without a ballot, but %d servers have accepted one, expected %d",
			server, c.describeState(id, state), id, count, getQuorum(w.layout.Size))
	}
}

// observeBallot requires that the holder of the record's spend tokens has sent the vote's AN, and that it fits the
// tag.
func (c *checker) observeBallot(server coin.ServerIndex, id coin.ID, state *replica.State) {
	history, voted := &c.coins[getCoinIndex(id)], getVotedRecord(&state.Report)
	addToTally(&history.ballots, tallyKey{record: voted}, server)
	if c.strayRoots[state.Vote.GetRoot()] {
		return
	}
	payee := c.findOwner(id, voted)
	if number, _ := state.GetVoteNumber(); payee == nil || number != payee.numbers[server] {
		c.world.fail(ErrSafety, "S%d stores a vote on coin %d with an AN that does not belong to the tag", server, id)
		return
	}
	history.latestVoted = payee
	spent := handover{spent: coin.Version{Coin: id, Generation: state.Record.Generation}, payee: payee.wallet}
	payer := c.findOwner(id, state.Record)
	if payer != nil {
		spent.payer = payer.wallet
	}
	if !c.authorized[spent] && (payer == nil || payer.wallet != payee.wallet) {
		c.world.fail(ErrSafety, "S%d voted %s on coin %d without the owner's spend token",
			server, c.describeState(id, state), id)
	}
}

// observeLock requires a lock quorum of votes in the lock's round, unless the record is decided: its holders count
// too.
func (c *checker) observeLock(server coin.ServerIndex, id coin.ID, before, state *replica.State) {
	w, history := c.world, &c.coins[getCoinIndex(id)]
	w.coverage[pathLock]++
	locked := tallyKey{record: getVotedRecord(&state.Report), round: state.LockRound}
	if state.VoteRound > state.LockRound {
		// One step has completed a vote, locked it, left the round and voted again, so no stored state shows the first
		// vote. That vote counts only if before allowed it.
		hasRivalVote := before.HasVote && before.VoteRound == locked.round && !isVoteFor(&before.Report, locked.record)
		if before.Round > locked.round || hasRivalVote {
			w.fail(ErrSafety, "S%d has %s on coin %d, but its previous state %s allowed no such vote in the lock's round",
				server, c.describeState(id, state), id, c.describeState(id, before))
			return
		}
		addToTally(&history.voters, locked, server)
	}
	count := countServers(findServers(history.voters,
		func(key tallyKey) bool { return key == locked }) | w.faulty.everFaulty)
	if saved, _ := history.findSaved(locked.record.Generation); saved.record != locked.record &&
		count < getLockQuorum(w.layout.Size) {
		w.fail(ErrSafety, "S%d has %s on coin %d, but %d servers have voted for that in the lock's round, expected %d",
			server, c.describeState(id, state), id, count, getLockQuorum(w.layout.Size))
	}
}
