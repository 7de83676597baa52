package simulator

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// Lie is a strategy of the faulty server. Unlike the falsifier's changes, each report is well formed
// and depends on its receiver's state, so rivals hear different ones.
type Lie uint8

// The lies. Each but lieNone also endorses every proposal and approves every ticket.
const (
	// lieNone leaves the message to the falsifier.
	lieNone Lie = iota
	// lieAgree reports a vote and a lock for the receiver's tag, in the receiver's round.
	lieAgree
	// lieHold reports the receiver's tag as the final record.
	lieHold
	// lieDeny reports no vote, in the receiver's round.
	lieDeny
	// lieSupersede reports a lock for another tag, in the round after the receiver's.
	lieSupersede
	// lieMix draws each field of each report from the values that the simulation has had.
	lieMix
	lieCount
)

// String returns the name of l.
func (l Lie) String() string {
	return [lieCount]string{"none", "agree", "hold", "deny", "supersede", "mix"}[l]
}

// buildReport returns what the faulty server tells a receiver whose own report on id is receiver.
func (f *faultyServer) buildReport(lie Lie, id coin.ID, receiver quorum.Report) quorum.Report {
	report := quorum.Report{Record: receiver.Record, HasNumber: receiver.Record.Generation > 0, Round: receiver.Round}
	tag := receiver.Vote
	if tag == (coin.Tag{}) || lie == lieSupersede {
		tag = f.drawTag(id, receiver.Record.Generation+1, tag)
	}
	switch lie {
	case lieDeny:
		return report
	case lieHold:
		return quorum.Report{Record: quorum.Record{Generation: receiver.Record.Generation + 1, Tag: tag},
			HasNumber: true}
	case lieMix:
		return f.drawReport(id, receiver)
	case lieSupersede:
		report.Round++
	default:
		if receiver.HasVote && f.world.drawPercent(50) {
			report.Round = receiver.VoteRound
		}
	}
	report.HasVote, report.HasVoteNumber, report.HasLock, report.Vote = true, true, true, tag
	report.VoteRound, report.LockRound = report.Round, report.Round
	return report
}

// drawTag returns a tag of generation other than excluded that has had a vote, or else one that no wallet owns.
func (f *faultyServer) drawTag(id coin.ID, generation coin.Generation, excluded coin.Tag) coin.Tag {
	var tags []coin.Tag
	for _, t := range f.world.checker.coins[getCoinIndex(id)].voters {
		if t.record.Generation == generation && t.record.Tag != excluded {
			tags = append(tags, t.record.Tag)
		}
	}
	if len(tags) == 0 {
		return coin.Tag{1}
	}
	return tags[f.world.random.IntN(len(tags))]
}

// drawReport tells another lie, maybe on another server's state, and changes its rounds, permit and flags.
func (f *faultyServer) drawReport(id coin.ID, receiver quorum.Report) quorum.Report {
	w := f.world
	if w.drawPercent(30) {
		receiver = w.machines[w.random.IntN(len(w.machines))].history.states[getCoinIndex(id)].Report
	}
	report := f.buildReport(lieAgree+Lie(w.random.IntN(int(lieMix-lieAgree))), id, receiver)
	changeRound := func(round *quorum.Round) {
		if w.drawPercent(25) {
			*round = quorum.Round(w.random.IntN(int(min(receiver.Round, 8)) + 3))
		}
	}
	changeRound(&report.Round)
	if report.HasVote {
		changeRound(&report.VoteRound)
		changeRound(&report.LockRound)
		report.HasVoteNumber, report.HasLock = w.drawPercent(70), w.drawPercent(50)
	}
	report.Permit = quorum.Permit(w.random.IntN(int(quorum.PermitCount)))
	report.Fenced, report.Rejoined = w.drawPercent(15), w.drawPercent(30)
	report.IsRefuted = report.Fenced && !report.Rejoined
	return report
}

// lieToPeer changes the reports, endorsements and approvals in message.
func (f *faultyServer) lieToPeer(lie Lie, peer coin.ServerIndex, message wire.PeerMessage) {
	w := f.world
	buildReport := func(id coin.ID) quorum.Report {
		return f.buildReport(lie, id, w.machines[peer].getState(id).Report)
	}
	switch message := message.(type) {
	case *wire.QueryReply:
		for index, id := range w.checker.queries[message.ID] {
			if slices.Contains(coinIDs[:firstKeyCoinIndex], id) {
				message.Reports[index] = buildReport(id)
			}
		}
	case *wire.CompareReply:
		// The block's digest covers only records, so the receiver cannot notice other changes.
		for index := range message.Blocks {
			if block := &message.Blocks[index]; block.Block == 0 {
				block.Idle = slices.DeleteFunc(block.Idle,
					func(idle wire.BlockRecord) bool { return idle.Offset == 0 })
				block.Active = slices.DeleteFunc(block.Active,
					func(entry wire.BlockEntry) bool { return entry.Offset == 0 })
				block.Active = slices.Insert(block.Active, 0, wire.BlockEntry{Report: buildReport(0)})
			}
		}
	case *wire.Endorse:
		if request := w.checker.proposals[message.ID]; request != nil {
			*message = *f.buildEndorsement(message.Exchange, request)
		}
	case *wire.TicketCheckReply:
		message.Refused = nil
	}
}

// noteSigningKey keeps the key in a heartbeat for receiver, before any change to that.
func (f *faultyServer) noteSigningKey(receiver coin.ServerIndex, data []byte) {
	if message, err := wire.ParsePeerMessage(data); err == nil {
		f.world.machines[receiver].peerKeys[f.servers.First()] = message.(*wire.Heartbeat).MACKey
	}
}

// buildEndorsement endorses every proposal of request, with valid MACs.
func (f *faultyServer) buildEndorsement(exchange wire.Exchange, request *wire.Propose) *wire.Endorse {
	endorsement := &wire.Endorse{Exchange: exchange}
	digest := ticket.HashEndorsement(ticket.HashProposals(request.Proposals, request.IsLock), nil)
	for _, m := range f.world.machines {
		endorsement.MACs[m.index] = ticket.NewKey(m.peerKeys[f.servers.First()]).SignEndorsement(exchange.Epoch,
			digest)
	}
	return endorsement
}

// lieToWallet changes the reports in the reply to request. A ballot counts as its wallet's vote.
func (f *faultyServer) lieToWallet(lie Lie, request *wire.Request, reply *wire.Reply) {
	for index := range reply.Reports {
		version, receiver := request.Coins[index], reply.Reports[index]
		if saved, isSaved := f.world.checker.coins[getCoinIndex(version.Coin)].findSaved(version.Generation); isSaved {
			receiver = quorum.Report{Record: saved.record}
		}
		if request.Op == wire.OpVote {
			ballot := &request.Ballots[index]
			root := ballot.Path.ComputeRoot(version.Next(), f.servers.First(), ballot.Number.DeriveToken())
			receiver.Round, receiver.Vote = ballot.Round, coin.BuildTag(root, ballot.Memo)
		}
		reply.Reports[index] = f.buildReport(lie, version.Coin, receiver)
	}
}

// buildState returns a state of id that lie would report to a random server, and that the store can hold.
func (f *faultyServer) buildState(lie Lie, id coin.ID) replica.State {
	receiver := f.world.machines[f.world.random.IntN(len(f.world.machines))]
	state := replica.State{Report: f.buildReport(lie, id, receiver.getState(id).Report)}
	if owner := f.world.checker.findOwner(id, state.Record); owner != nil {
		state.Number = owner.numbers[f.servers.First()]
	}
	return state
}

// getState returns the state of id in m's memory, or on its disk while it is down.
func (m *machine) getState(id coin.ID) *replica.State {
	if m.process != nil {
		return &m.process.view.states[getCoinIndex(id)]
	}
	return &m.history.states[getCoinIndex(id)]
}
