package checker

import (
	"encoding/binary"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// exchange is one request and its reply.
type exchange struct {
	server             coin.ServerIndex
	op                 wire.Op
	epoch              quorum.Epoch
	sentAt, receivedAt time.Duration
	// isCurrent is false if the reply may predate the server's last loss of data.
	isCurrent bool
}

func (c *Checker) newExchange(server coin.ServerIndex, op wire.Op, reply *wire.Reply, sentAt time.Duration) exchange {
	isCurrent := c.servers[server].observeReply(reply.Incarnations, sentAt)
	return exchange{server, op, reply.Epoch, sentAt, c.config.Now(), isCurrent}
}

// report is one server's public state for one coin.
type report struct {
	generation                   coin.Generation
	round                        uint32
	tag, vote                    coin.Tag
	hasVote, hasNumber, isFenced bool
}

func newReport(reply *wire.Reply, position int) report {
	source := &reply.Reports[position]
	return report{source.Record.Generation, uint32(source.Round), source.Record.Tag, source.Vote,
		source.HasVote, source.HasNumber, source.Fenced}
}

func getTagPrefix(tag coin.Tag) uint64 { return binary.LittleEndian.Uint64(tag[:]) }

// observeReport applies a reply to OpCheck or OpVote.
func (c *Checker) observeReport(e exchange, id coin.ID, r report) {
	if r.isFenced {
		return
	}
	index := c.config.Coins.GetCoinIndex(id)
	c.updateCoin(index, func(state *coinState) {
		c.checkProgress(e, id, state, r.generation, r.generation)
		holdsRecord := r.generation == state.generation && (state.generation == 1 || getTagPrefix(r.tag) == state.tagPrefix)
		switch {
		case r.hasVote && r.generation+1 == state.generation && getTagPrefix(r.vote) == state.tagPrefix,
			holdsRecord && r.hasNumber:
			c.markPassing(e, index, state)
		case holdsRecord && !r.hasVote:
			c.markFailing(e, index, state)
		}
	})
}

// observeResult applies a reply to OpAdmit, OpTicket or OpFix.
func (c *Checker) observeResult(e exchange, version coin.Version, result replica.Result) {
	if result != replica.ResultPass && result != replica.ResultOlder && result != replica.ResultNoNumber {
		return
	}
	index := c.config.Coins.GetCoinIndex(version.Coin)
	c.updateCoin(index, func(state *coinState) {
		if result == replica.ResultOlder {
			c.checkProgress(e, version.Coin, state, 0, version.Generation-1)
		} else {
			c.checkProgress(e, version.Coin, state, version.Generation, version.Generation)
		}
		switch {
		case version.Generation != state.generation:
		case result == replica.ResultOlder && e.op == wire.OpTicket: // The issuer may hold the AN in an unconfirmed vote.
		case result != replica.ResultPass:
			c.markFailing(e, index, state)
		case e.op != wire.OpTicket: // A server without the AN also issues tickets.
			c.markPassing(e, index, state)
		}
	})
}

// checkProgress takes a reply showing that the server's record is between the
// generations lowest and highest. Replies are reordered, so it compares only
// with replies that arrived before the request was sent.
func (c *Checker) checkProgress(e exchange, id coin.ID, state *coinState, lowest, highest coin.Generation) {
	server := newServerSet(e.server)
	if e.sentAt > state.showedAt && (state.showedCurrent&server != 0 && highest < state.generation ||
		state.showedPrevious&server != 0 && highest+1 < state.generation) {
		c.AddViolation(RuleServerRegressed, "server %d answered %s for coin %d with generation %d or less after it showed a later one; generation %d is saved",
			e.server, e.op, id, highest, state.generation)
	}
	if lowest >= state.generation && state.showedCurrent&server == 0 {
		state.showedCurrent |= server
		state.showedAt = e.receivedAt
	}
	if lowest+1 == state.generation && (state.showedCurrent|state.showedPrevious)&server == 0 {
		state.showedPrevious |= server
		state.showedAt = e.receivedAt
	}
}
