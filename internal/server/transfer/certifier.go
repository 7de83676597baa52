package transfer

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// ProposalInterval is the time between a coordinator's batches.
	ProposalInterval = 50 * time.Millisecond
	// minProposalAge gives the same ballot time to reach the other servers.
	minProposalAge = 10 * time.Millisecond
	// proposalTimeout is how long a batch waits for a quorum of replies.
	proposalTimeout = time.Second
	// CoordinatorCount servers propose. Each waits BackupDelay longer than the one ranked before it.
	CoordinatorCount = 3
	BackupDelay      = 250 * time.Millisecond
	// Each proposes a remaining vote again after repeatDelay, at most maxRepeatCount times, since its ballots may wait in other servers' queues.
	repeatDelay    = CoordinatorCount * BackupDelay
	maxRepeatCount = 4
)

// certifier confirms votes in batches. A coordinator proposes its own votes,
// collects a quorum of endorsements and sends them to every server. Each server
// verifies them itself, so the coordinator is not trusted. Backup coordinators
// propose the votes that remain, and a background query confirms what they miss.
type certifier struct {
	*environment
	// onCertificate runs after each certificate.
	onCertificate func(*step.Step)
	// rank is 0 for the coordinator, and below CoordinatorCount for a backup.
	rank  int
	votes fifo.Queue[coordinatedVote]
	// expedited holds the coins that the next tick proposes, whatever their age.
	expedited   []coin.ID
	nextBatchAt time.Duration
	inFlight    []*proposalBatch
	certified   certifiedRecords
	lateVotes   fifo.Queue[certifiedRecord]
	repeats     fifo.Queue[repeatedBatch]
}

type coordinatedVote struct {
	id      coin.ID
	votedAt time.Duration
}

// repeatedBatch holds the coins of a batch that was the repeatCount-th repetition.
type repeatedBatch struct {
	ids         []coin.ID
	repeatCount int
	dueAt       time.Duration
}

type proposalBatch struct {
	request      wire.Propose
	sentAt       time.Duration
	answered     quorum.Set
	endorsements [coin.MaxServers]*wire.Endorse
	coverage     coverage
	repeat       repeatedBatch
}

func (c *certifier) proposeIfCoordinator(s *step.Step, id coin.ID) {
	if c.rank < CoordinatorCount {
		c.votes.Push(coordinatedVote{id, s.Now})
	}
}

// expedite has the coordinator propose its votes on versions at the next tick.
func (c *certifier) expedite(versions []coin.Version) {
	if c.rank == 0 {
		for _, version := range versions {
			c.expedited = append(c.expedited, version.Coin)
		}
	}
}

// computeCoordinatorRank returns the number of serving peers that rank before this
// server. Fewer recoveries rank first, so that a restored server spends its time on repairs.
func (c *certifier) computeCoordinatorRank() (rank int) {
	for peer := range c.members.GetServingPeers().Members() {
		if cmp.Or(cmp.Compare(c.members.GetHeartbeat(peer).Incarnations, c.members.CountIncarnations()), cmp.Compare(peer, c.members.Self)) < 0 {
			rank++
		}
	}
	return rank
}

func (c *certifier) tick(s *step.Step) {
	c.confirmLateVotes()
	for _, batch := range slices.Clone(c.inFlight) {
		if c.isFinished(batch, s.Now) {
			c.sendCertify(s, batch)
		}
	}
	c.rank = c.computeCoordinatorRank()
	for c.repeats.Len() > 0 && s.Now >= c.repeats.At(0).dueAt {
		due := c.repeats.Pop()
		c.proposeVotes(s, due.ids, due.repeatCount+1)
	}
	if s.Now < c.nextBatchAt && c.votes.Len() < wire.MaxRequestCoins && len(c.expedited) == 0 {
		return
	}
	minAge := minProposalAge + time.Duration(min(c.rank, CoordinatorCount-1))*BackupDelay
	ids := c.expedited
	c.expedited = nil
	for c.votes.Len() > 0 && s.Now-c.votes.At(0).votedAt >= minAge {
		ids = append(ids, c.votes.Pop().id)
	}
	for batchIDs := range slices.Chunk(ids, wire.MaxRequestCoins) {
		c.proposeVotes(s, batchIDs, 0)
	}
}

// proposeVotes starts a batch for those of ids that still have a vote.
func (c *certifier) proposeVotes(s *step.Step, ids []coin.ID, repeatCount int) {
	slices.Sort(ids)
	ids = slices.Compact(ids)
	c.store.PrefetchVotes(ids)
	var proposals []quorum.Proposal
	for _, id := range ids {
		if state := c.store.Get(id); state.HasVote {
			proposals = append(proposals, quorum.Proposal{Coin: id, Record: state.GetVotedRecord(), Round: state.Round})
		}
	}
	if len(proposals) == 0 {
		return
	}
	batch := &proposalBatch{request: wire.Propose{Exchange: c.members.NewExchange(), Proposals: proposals}, sentAt: s.Now}
	batch.repeat = repeatedBatch{ids, repeatCount, s.Now + repeatDelay}
	batch.addEndorsement(c.members.Self, c.buildEndorsement(&batch.request))
	if c.inFlight = append(c.inFlight, batch); repeatCount == 0 {
		c.nextBatchAt = s.Now + ProposalInterval
	}
	c.replies.noteRequest(c.members.GetServingPeers(), s.Now)
	s.Send(c.members.GetServingPeers(), &batch.request, step.SendAfterSync|step.SendUrgent)
}

func (b *proposalBatch) addEndorsement(issuer coin.ServerIndex, endorsement *wire.Endorse) {
	b.endorsements[issuer] = endorsement
	b.coverage.add(issuer, endorsement.Omitted, len(b.request.Proposals))
}

// prefetchProposals needs no lock.
func (e *environment) prefetchProposals(proposals []quorum.Proposal) {
	ids := make([]coin.ID, 0, wire.MaxRequestCoins)
	for index := range proposals {
		ids = append(ids, proposals[index].Coin)
	}
	e.store.PrefetchVotes(ids)
}

// findUnsupported returns the indexes of the proposals that this server, which must serve, does not attest.
func (c *certifier) findUnsupported(proposals []quorum.Proposal) []uint16 {
	var indexes []uint16
	for index, proposal := range proposals {
		if state := c.store.Get(proposal.Coin); !state.Supports(proposal.Record, proposal.Round) {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

func (c *certifier) buildEndorsement(request *wire.Propose) *wire.Endorse {
	endorsement := &wire.Endorse{Exchange: c.members.AnswerExchange(request.Exchange), Omitted: c.findUnsupported(request.Proposals)}
	digest := ticket.HashEndorsement(ticket.HashProposals(request.Proposals), endorsement.Omitted)
	for peer := range c.members.Others.Members() {
		endorsement.MACs[peer] = c.members.GetShared().SigningKeys[peer].Load().SignEndorsement(c.members.GetEpoch(), digest)
	}
	return endorsement
}

func (c *certifier) answerPropose(s *step.Step, from coin.ServerIndex, request *wire.Propose) {
	if c.members.IsServing() {
		//safeguard:replace endorsements-wait-for-sync step.SendAfterSync|step.SendUrgent => step.SendUrgent
		s.SendTo(from, c.buildEndorsement(request), step.SendAfterSync|step.SendUrgent)
	}
}

func (c *certifier) handleEndorse(s *step.Step, from coin.ServerIndex, endorsement *wire.Endorse) {
	position := slices.IndexFunc(c.inFlight, func(b *proposalBatch) bool { return b.request.ID == endorsement.ID })
	if position < 0 || c.inFlight[position].answered.Has(from) {
		return
	}
	batch := c.inFlight[position]
	batch.answered = batch.answered.With(from)
	if endorsement.Epoch == batch.request.Epoch {
		batch.addEndorsement(from, endorsement)
	}
	if c.isFinished(batch, s.Now) {
		c.sendCertify(s, batch)
	}
}

// isFinished reports whether batch has a quorum for each proposal, or can expect no further endorsement.
func (c *certifier) isFinished(batch *proposalBatch, now time.Duration) bool {
	missing, elapsed := c.findAnsweringPeers()&^batch.answered, now-batch.sentAt
	if batch.coverage.issuers.Len() < c.members.Size.Quorum() {
		return elapsed > proposalTimeout
	}
	return batch.coverage.isComplete(c.members.Size) || missing == 0 || elapsed > min(c.replies.computeTimeout(missing), proposalTimeout)
}

// sendCertify ends batch and gives each server the endorsements that it can verify.
func (c *certifier) sendCertify(s *step.Step, batch *proposalBatch) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(other *proposalBatch) bool { return other == batch })
	// A batch without a quorum of replies may still be queued on the links, where a repetition would only wait behind it.
	if batch.answered.Len()+1 >= c.members.Size.Quorum() && batch.repeat.repeatCount < maxRepeatCount {
		c.repeats.Push(batch.repeat)
	}
	issuers := batch.coverage.issuers
	if issuers.Len() < c.members.Size.Quorum() {
		return
	}
	for receiver := range c.members.GetServingPeers().With(c.members.Self).Members() {
		certify := &wire.Certify{Proposals: batch.request.Proposals, Endorsements: make([]wire.Endorsement, 0, issuers.Len())}
		for issuer := range issuers.Without(receiver).Members() {
			endorsement := batch.endorsements[issuer]
			certify.Endorsements = append(certify.Endorsements, wire.Endorsement{Issuer: issuer, Omitted: endorsement.Omitted, MAC: endorsement.MACs[receiver]})
		}
		if receiver == c.members.Self {
			c.handleCertify(s, certify)
		} else {
			s.SendTo(receiver, certify, step.SendAfterSync|step.SendUrgent)
		}
	}
}

func (c *certifier) handleCertify(s *step.Step, certify *wire.Certify) {
	if !c.members.IsServing() {
		return
	}
	var attested coverage
	digest := ticket.HashProposals(certify.Proposals)
	for _, endorsement := range certify.Endorsements {
		key := c.members.GetPeerKey(endorsement.Issuer)
		if key != nil && endorsement.Issuer != c.members.Self &&
			key.VerifyEndorsement(c.members.GetEpoch(), ticket.HashEndorsement(digest, endorsement.Omitted), endorsement.MAC) {
			attested.add(endorsement.Issuer, endorsement.Omitted, len(certify.Proposals))
		}
	}
	for index, proposal := range certify.Proposals {
		// A server without a vote keeps its record, so that a late ballot can still bring it the AN. Otherwise anti-entropy finds it.
		state := c.store.Get(proposal.Coin)
		supporterCount := attested.countIssuers(index)
		if state.Supports(proposal.Record, proposal.Round) {
			supporterCount++
		}
		switch {
		case supporterCount < c.members.Size.Quorum():
		case state.HasVote:
			c.confirmRecord(proposal.Coin, &state, proposal.Record)
		case state.Record.Generation < proposal.Record.Generation:
			c.certified.add(certifiedRecord{proposal.Coin, proposal.Record, c.members.GetEpoch()})
		}
	}
	c.onCertificate(s)
}

// noteVote has the next tick confirm the new vote on coin id, if its certificate has already arrived.
// The reply thus shows the vote, since a record does not count toward the wallet's fast quorum.
func (c *certifier) noteVote(id coin.ID) {
	if record, exists := c.certified.take(id); exists {
		c.lateVotes.Push(record)
	}
}

func (c *certifier) confirmLateVotes() {
	for c.lateVotes.Len() > 0 {
		late := c.lateVotes.Pop()
		if state := c.store.Get(late.id); late.epoch == c.members.GetEpoch() && state.IsVoteFor(late.record) {
			c.confirmRecord(late.id, &state, late.record)
		}
	}
}

func (c *certifier) confirmRecord(id coin.ID, state *replica.State, record quorum.Record) {
	if state.Confirm(record) {
		c.store.Put(id, *state)
		c.counters.Confirms++
	}
}
