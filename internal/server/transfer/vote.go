package transfer

import (
	"crypto/ed25519"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// EvaluateBallots computes the tag of each ballot from its AN, so that no AN
// is stored under a tag that it does not belong to. It runs without the lock.
func (v *Service) EvaluateBallots(c *step.Call) {
	c.Ballots = append(c.Ballots, make([]replica.Ballot, len(c.Request.Ballots))...)
	for index := range c.Ballots {
		version, received, ballot := c.Request.Coins[index], &c.Request.Ballots[index], &c.Ballots[index]
		*ballot = replica.Ballot{
			Generation: version.Generation, Round: received.Round, Number: received.Number, Token: received.Token,
			Tag: coin.BuildTag(received.Path.ComputeRoot(version.Next(), v.members.Self, received.Number.DeriveToken()), received.Memo),
		}
		if received.TokenPath != nil {
			ballot.TokenRoot = new(received.TokenPath.ComputeRoot(version, v.members.Self, received.Token))
		}
		if received.MintSignature == nil {
			continue
		}
		value, isFinal := v.getValueTable().FindValue(version.Coin)
		//safeguard:false no-mint-outside-value-range
		if !isFinal {
			return
		}
		message := coin.BuildValuedMintMessage(v.fleet, version.Coin, ballot.Tag.GetRoot(), value)
		if ballot.HasMintSignature = ed25519.Verify(*v.mintKey.Load(), message, received.MintSignature[:]); !ballot.HasMintSignature {
			// One bad signature voids the rest, so that a frame cannot buy more than one failed verification.
			return
		}
	}
}

// ServeVote casts the ballots of c, if it has any, and reports each coin. If the
// request is ahead of this server or asks for it, the ballots are cast again
// before the reply, after a certificate or a query of the peers.
func (v *Service) ServeVote(s *step.Step, c *step.Call) {
	c.Reply.Reports, c.Reply.Delays = make([]quorum.Report, len(c.Request.Coins)), v.replies.walletHints
	// After a wait, the record may come from the ballots of c.
	if c.QueryCount == 0 && c.CertificateDeadline == 0 {
		c.Reply.WasSpent = c.Request.Op == wire.OpVote && v.areAllSpent(c.Request.Coins)
		v.load.addBallots(len(c.Ballots), c.Reply.Load.NeedsAdmission, s.Now)
	}
	// Without a fast quorum the votes alone cannot save a coin, so waiting for the wallet to ask would waste a round trip.
	hasFastQuorum := v.findAnsweringPeers().Len()+1 >= v.thresholds.FastQuorum
	resolvesVotes := c.Request.Resolve || c.Request.Op == wire.OpVote && !hasFastQuorum
	// needed holds those of unresolved that get a query even in an overload.
	var unresolved, needed []coin.ID
	var awaited []coin.Version
	for index, version := range c.Request.Coins {
		state := v.store.Get(version.Coin)
		//safeguard:false lagging-servers-confirmed state.Record.Generation < version.Generation
		isBehind := state.Fenced || state.Record.Generation < version.Generation
		isPlain := !isBehind || c.Request.Op == wire.OpCheck && !c.Request.Resolve
		if c.Request.Op == wire.OpVote {
			ballot := &c.Ballots[index]
			if state.CastVote(ballot) {
				v.StoreVote(s, version.Coin, &state)
				if version.Generation == 0 {
					v.counters.MintVotes++
				}
				v.certifier.noteVote(version.Coin)
			} else if state.HasVote && c.Reply.Load.NeedsAdmission {
				// The others may have refused this ballot until now.
				v.certifier.proposeIfCoordinator(s, version.Coin)
			}
			isPlain = isPlain && canAwaitCertificate(&state, ballot)
			isCurrent := state.Record.Generation == version.Generation
			isBehind = isBehind || isCurrent && (c.Request.Resolve || state.Round < ballot.Round || state.Permit == quorum.PermitNone)
		}
		if isBehind || resolvesVotes && !state.IsSettled() {
			unresolved = append(unresolved, version.Coin)
			if !isPlain {
				needed = append(needed, version.Coin)
			}
			prefersCertificate := c.Request.Op == wire.OpVote && (hasFastQuorum || v.load.isBusy(s.Now))
			if prefersCertificate && canAwaitCertificate(&state, &c.Ballots[index]) {
				awaited = append(awaited, coin.Version{Coin: version.Coin, Generation: state.Record.Generation})
			}
		}
		c.Reply.Reports[index] = state.Report
		if c.Request.NeedsChecksums && state.Record.Generation == version.Generation && state.HasSettledNumber() {
			if c.Reply.Checksums == nil {
				c.Reply.Checksums = make([]coin.NumberChecksum, len(c.Request.Coins))
			}
			c.Reply.Checksums[index] = state.Number.DeriveChecksum()
		}
	}
	if len(awaited) > 0 && len(awaited) == len(unresolved) && v.awaitCertificate(s, c, awaited, hasFastQuorum) {
		return
	}
	// A query costs several ballots. In an overload, the coordinator's batches decide the uncontested votes.
	if v.load.isOverloaded(s.Now) {
		unresolved = needed
	}
	if !v.resolver.queryBeforeReply(s, c, unresolved) {
		c.Reply.LacksVotes = c.Request.Op == wire.OpVote && !hasFastQuorum &&
			len(unresolved) > 0 && c.WasQueryIneffective
		v.members.AnswerCall(s, c)
	}
}

// StoreVote stores state, which has a new vote, and schedules its confirmation.
func (v *Service) StoreVote(s *step.Step, id coin.ID, state *replica.State) {
	v.store.Put(id, *state)
	v.counters.Votes++
	v.resolver.schedule.add(id, state, voteQueryLevel, s.Now)
	v.certifier.proposeIfCoordinator(s, id)
}
