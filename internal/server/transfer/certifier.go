package transfer

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// ProposalInterval is the time between a coordinator's batches.
	ProposalInterval = 50 * time.Millisecond
	// minProposalAge gives the same ballot time to reach the other servers.
	minProposalAge = 10 * time.Millisecond
	// proposalTimeout, beyond the round trip, is how long a batch with a quorum of replies waits for more.
	proposalTimeout = time.Second
	// Without a quorum it accepts them for lateProposalTimeout, while at most maxOpenBatches do.
	lateProposalTimeout = 30 * time.Second
	maxOpenBatches      = 128
	// The votes and then the locks of a batch take certificateRoundTrips round trips to a quorum, in all.
	certificateRoundTrips = 3
	// CoordinatorCount servers propose. Each waits BackupDelay longer than the one ranked before it.
	CoordinatorCount = 3
	BackupDelay      = 250 * time.Millisecond
	// Each proposes a remaining vote again after repeatDelay, at most maxRepeatCount times, since its ballots may wait in other servers' queues.
	repeatDelay    = CoordinatorCount * BackupDelay
	maxRepeatCount = 4
	// An overload adds overloadProposalDelay to both delays. The earlier batch or its certificate then probably waits
	// in a queue, which each further proposal of the same votes would lengthen.
	overloadProposalDelay = 2 * time.Second
)

// certifier confirms votes in batches. A coordinator proposes its own votes,
// collects the endorsements and sends them to every server. Each server verifies them
// itself, so the coordinator is not trusted. Votes that suffice only for a lock are proposed again as locks. Backup coordinators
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
	request wire.Propose
	// quorumAt is when the endorsements first sufficed for a lock.
	sentAt, quorumAt time.Duration
	answered         quorum.Set
	endorsements     [coin.MaxServers]*wire.Endorse
	coverage         coverage
	repeat           repeatedBatch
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

// computeCoordinatorRank returns the number of serving peers that rank before this server.
// A slow disk ranks last, since a batch waits for two of its syncs.
// Fewer recoveries rank first, so that a restored server spends its time on repairs.
func (c *certifier) computeCoordinatorRank() (rank int) {
	getSlowness := func(server coin.ServerIndex) wire.SyncDelay { return min(c.replies.relay.GetSyncDelay(server), 1) }
	for peer := range c.members.GetServingPeers().Members() {
		order := cmp.Or(
			cmp.Compare(getSlowness(peer), getSlowness(c.members.Self)),
			cmp.Compare(c.members.GetHeartbeat(peer).Incarnations, c.members.CountIncarnations()),
			cmp.Compare(peer, c.members.Self),
		)
		if order < 0 {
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
	minAge := minProposalAge + time.Duration(min(c.rank, CoordinatorCount-1))*c.computeBackupDelay(s.Now)
	ids := c.expedited
	c.expedited = nil
	for c.votes.Len() > 0 && s.Now-c.votes.At(0).votedAt >= minAge {
		ids = append(ids, c.votes.Pop().id)
	}
	for batchIDs := range slices.Chunk(ids, wire.MaxRequestCoins) {
		c.proposeVotes(s, batchIDs, 0)
	}
}

// computeBackupDelay returns the time in which the coordinator of the previous rank probably confirms a vote.
func (c *certifier) computeBackupDelay(now time.Duration) time.Duration {
	return BackupDelay + c.estimateCertificateDelay(now)
}

// estimateCertificateDelay returns what the links and queues add to the time from a proposal to its certificate.
func (c *certifier) estimateCertificateDelay(now time.Duration) time.Duration {
	delay := certificateRoundTrips * c.replies.quorumDelay
	//safeguard:false load-overload-delays-further-proposals
	if c.load.isOverloaded(now) {
		delay += overloadProposalDelay
	}
	return delay
}

// proposeVotes starts a batch for those of ids that still have a vote.
func (c *certifier) proposeVotes(s *step.Step, ids []coin.ID, repeatCount int) {
	slices.Sort(ids)
	ids = slices.Compact(ids)
	c.store.PrefetchVotes(ids)
	var proposals []quorum.Proposal
	for _, id := range ids {
		if state := c.store.Get(id); state.HasCurrentVote() {
			proposals = append(proposals, quorum.Proposal{Coin: id, Record: state.GetVotedRecord(), Round: state.Round})
		}
	}
	if len(proposals) == 0 {
		return
	}
	if repeatCount == 0 {
		c.nextBatchAt = s.Now + ProposalInterval
	}
	dueAt := s.Now + repeatDelay + c.estimateCertificateDelay(s.Now)
	c.startBatch(s, proposals, false).repeat = repeatedBatch{ids, repeatCount, dueAt}
}

func (c *certifier) startBatch(s *step.Step, proposals []quorum.Proposal, isLock bool) *proposalBatch {
	batch := &proposalBatch{sentAt: s.Now}
	batch.request = wire.Propose{Exchange: c.members.NewExchange(), IsLock: isLock, Proposals: proposals}
	batch.addEndorsement(c.members.Self, c.buildEndorsement(&batch.request))
	c.inFlight = append(c.inFlight, batch)
	c.replies.noteRequest(c.members.GetServingPeers(), s.Now)
	s.Send(c.members.GetServingPeers(), &batch.request, step.SendAfterSync|step.SendUrgent)
	return batch
}

// proposeLocks starts a batch for the votes of batch whose certificate, which precedes it on each link, allows only a lock.
func (c *certifier) proposeLocks(s *step.Step, batch *proposalBatch) {
	var proposals []quorum.Proposal
	for index, proposal := range batch.request.Proposals {
		votes := buildCertificate(proposal, false, batch.coverage.countIssuers(index))
		if votes.AllowsLock(c.thresholds) && !votes.IsDecision(c.thresholds) {
			proposals = append(proposals, proposal)
		}
	}
	if len(proposals) > 0 {
		c.startBatch(s, proposals, true)
	}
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
	if batch.coverage.issuers.Len() <= c.thresholds.LockQuorum {
		batch.quorumAt = s.Now
	}
	if c.isFinished(batch, s.Now) {
		c.sendCertify(s, batch)
	}
}

// isFinished reports whether batch decides each proposal, or can expect no further endorsement.
func (c *certifier) isFinished(batch *proposalBatch, now time.Duration) bool {
	missing, elapsed := c.findAnsweringPeers()&^batch.answered, now-batch.sentAt
	timeout := proposalTimeout + c.replies.quorumRoundTrip
	if batch.coverage.issuers.Len() < c.thresholds.LockQuorum {
		// Discarding late endorsements would leave the votes to queries, which cost 25 times as much.
		//safeguard:replace load-late-endorsements-count elapsed <= lateProposalTimeout => false
		isAwaited := elapsed <= lateProposalTimeout && batch.request.Epoch == c.members.GetEpoch() &&
			batch.answered.Len()+1 < c.thresholds.LockQuorum && len(c.inFlight) <= maxOpenBatches
		return elapsed > timeout && !isAwaited
	}
	isDecided := batch.coverage.countFewestIssuers() >= replica.GetDecidingCount(c.thresholds, batch.request.IsLock)
	// Behind a queue, the endorsements that save the batch of locks closely follow the quorum's.
	isOverdue := elapsed > min(c.replies.computeTimeout(missing), timeout) && now-batch.quorumAt > ProposalInterval
	return isDecided || missing == 0 || isOverdue
}

// sendCertify ends batch and gives each server the endorsements that it can verify.
func (c *certifier) sendCertify(s *step.Step, batch *proposalBatch) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(other *proposalBatch) bool { return other == batch })
	// A batch without a quorum of replies may still be queued on the links, where a repetition would only wait behind it.
	if !batch.request.IsLock && batch.answered.Len()+1 >= c.thresholds.LockQuorum && batch.repeat.repeatCount < maxRepeatCount {
		c.repeats.Push(batch.repeat)
	}
	issuers := batch.coverage.issuers
	if issuers.Len() < c.thresholds.LockQuorum {
		return
	}
	for receiver := range c.members.GetServingPeers().With(c.members.Self).Members() {
		certify := &wire.Certify{IsLock: batch.request.IsLock, Proposals: batch.request.Proposals}
		certify.Endorsements = make([]wire.Endorsement, 0, issuers.Len())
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
	if !batch.request.IsLock {
		c.proposeLocks(s, batch)
	}
}
