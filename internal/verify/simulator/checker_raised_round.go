package simulator

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// queriedVersion is one coin version in the replies of one epoch to one query.
type queriedVersion struct {
	exchange wire.Exchange
	version  coin.Version
}

// queryAnswers holds the asker and the servers that have attested the version to it. raisedVote is the faulty server's vote among them, if any.
type queryAnswers struct {
	servers    quorum.Set
	raisedVote quorum.Proposal
}

// hiddenVote is a raised vote that a query in epoch has shown.
type hiddenVote struct {
	quorum.Proposal
	epoch quorum.Epoch
}

// noteQueryReply adds to c.hiddenVotes each raised vote that a query has shown together with every other server's attestation of the spent record.
func (c *checker) noteQueryReply(server, asker coin.ServerIndex, data []byte) {
	message, err := wire.ParsePeerMessage(data)
	if err != nil || c.world.faulty.everFaulty.Has(asker) {
		return
	}
	reply := message.(*wire.QueryReply)
	for index, id := range c.queries[reply.ID] {
		report := &reply.Reports[index]
		if report.Fenced {
			continue
		}
		key := queriedVersion{reply.Exchange, coin.Version{Coin: id, Generation: report.Record.Generation}}
		answers, vote := c.answers[key], quorum.Proposal{Coin: id, Record: getVotedRecord(report), Round: report.Round}
		if c.world.faulty.servers.Has(server) && report.HasVote && slices.Contains(c.world.faulty.raisedVotes, vote) {
			answers.raisedVote = vote
		}
		answers.servers |= newSet(server, asker)
		if c.answers[key] = answers; answers.servers == c.world.layout.Size.All() && answers.raisedVote != (quorum.Proposal{}) {
			c.hiddenVotes[hiddenVote{answers.raisedVote, reply.Epoch}] = true
		}
	}
}

// restsOnRaisedVote reports whether the only certificate of first in epoch needs one of c.hiddenVotes of that epoch, no server has
// attested first as its record, and second has its quorum in a later round. Correct servers give the same reports after a split, and must end that round.
func (c *checker) restsOnRaisedVote(id coin.ID, first, second quorum.Record, epoch quorum.Epoch) bool {
	history, quorumSize := &c.coins[getCoinIndex(id)], getQuorum(c.world.layout.Size)
	var certificates []tally
	for _, t := range history.attestations {
		if t.record == first && (!t.isVote || t.epoch == epoch && countServers(t.servers) >= quorumSize) {
			certificates = append(certificates, t)
		}
	}
	if len(certificates) != 1 || !certificates[0].isVote {
		return false
	}
	round := certificates[0].round
	return c.hiddenVotes[hiddenVote{quorum.Proposal{Coin: id, Record: first, Round: round + 1}, epoch}] && !slices.ContainsFunc(history.voters, func(t tally) bool {
		return t.record == first && countServers(t.servers&^c.world.faulty.everFaulty) >= quorumSize ||
			t.record == second && t.round <= round && countServers(t.servers) >= quorumSize
	})
}
