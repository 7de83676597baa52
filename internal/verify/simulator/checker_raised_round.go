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
	raisedVote coinRecord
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
		answers, vote := c.answers[key], coinRecord{id, getVotedRecord(report)}
		if c.world.faulty.servers.Has(server) && report.HasVote && slices.Contains(c.world.faulty.raisedVotes, vote) {
			answers.raisedVote = vote
		}
		answers.servers |= newSet(server, asker)
		if c.answers[key] = answers; answers.servers == c.world.layout.Size.All() && answers.raisedVote != (coinRecord{}) {
			c.hiddenVotes[answers.raisedVote] = true
		}
	}
}

// restsOnRaisedVote reports whether record has a quorum of votes only with one of c.hiddenVotes. Correct servers give
// the same reports after a split, and must end that round. A rival may then be certified, but still no two servers may store rival records.
func (c *checker) restsOnRaisedVote(id coin.ID, record quorum.Record) bool {
	w := c.world
	return c.hiddenVotes[coinRecord{id, record}] && !slices.ContainsFunc(c.coins[getCoinIndex(id)].voters, func(t tally) bool {
		return t.record == record && countServers(t.servers&^w.faulty.everFaulty) >= getQuorum(w.layout.Size)
	})
}
