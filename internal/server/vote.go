package server

import (
	"crypto/ed25519"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// evaluateBallots computes the tag of each ballot from its AN, so that no AN
// is stored under a tag that it does not belong to. It runs without the lock.
func (n *Node) evaluateBallots(c *call) {
	c.ballots = append(c.ballots, make([]replica.Ballot, len(c.request.Ballots))...)
	for index := range c.ballots {
		version, received, ballot := c.request.Coins[index], &c.request.Ballots[index], &c.ballots[index]
		*ballot = replica.Ballot{
			Generation: version.Generation, Round: received.Round, Number: received.Number, Token: received.Token,
			Tag: coin.BuildTag(received.Path.ComputeRoot(version.Next(), n.config.Self, received.Number.DeriveToken()), received.Memo),
		}
		if received.TokenPath != nil {
			ballot.TokenRoot = new(received.TokenPath.ComputeRoot(version, n.config.Self, received.Token))
		}
		if received.MintSignature == nil {
			continue
		}
		message := coin.BuildMintMessage(n.config.Fleet, version.Coin, ballot.Tag.GetRoot())
		if ballot.HasMintSignature = ed25519.Verify(n.config.MintKey, message, received.MintSignature[:]); !ballot.HasMintSignature {
			// One bad signature voids the rest, so that a frame cannot buy more than one failed verification.
			return
		}
	}
}

// serveVote casts the ballots of c, if it has any, and reports each coin. If the
// request is ahead of this server or asks for it, the peers are queried and the
// ballots cast again before the reply.
func (n *Node) serveVote(t *turn, c *call) {
	c.reply.Reports = make([]quorum.Report, len(c.request.Coins))
	// Without a fast quorum the votes alone cannot save a coin, so waiting for the wallet to ask would waste a round trip.
	c.request.Resolve = c.request.Resolve || c.request.Op == wire.OpVote && n.peers.serving.Len()+1 < n.config.Size.FastQuorum()
	var unresolved []coin.ID
	for index, version := range c.request.Coins {
		state := n.store.Get(version.Coin)
		isBehind := state.Fenced || state.Record.Generation < version.Generation
		if c.request.Op == wire.OpVote {
			ballot := &c.ballots[index]
			if state.CastVote(ballot) {
				n.store.Put(version.Coin, state)
				n.noteVote(t, version.Coin, &state)
			}
			isCurrent := state.Record.Generation == version.Generation
			isBehind = isBehind || isCurrent && (c.request.Resolve || state.Round < ballot.Round)
		}
		if isBehind || c.request.Resolve && state.HasVote {
			unresolved = append(unresolved, version.Coin)
		}
		c.reply.Reports[index] = state.Report
	}
	if !n.queryBeforeReply(t, c, unresolved) {
		n.reply(t, c)
	}
}

func (n *Node) noteVote(t *turn, id coin.ID, state *replica.State) {
	n.counters.Votes++
	n.queries.schedule.add(id, state, voteQueryLevel, t.now)
	n.proposeIfCoordinator(t, id)
}
