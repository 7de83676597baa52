package server

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

const (
	// proposalInterval is the time between a coordinator's batches.
	proposalInterval = 50 * time.Millisecond
	// minProposalAge gives the same ballot time to reach the other servers.
	minProposalAge = 10 * time.Millisecond
	// proposalTimeout is how long a batch waits for a quorum of replies.
	proposalTimeout = time.Second
	// coordinatorCount servers propose. Each waits backupDelay longer than the one ranked before it.
	coordinatorCount = 3
	backupDelay      = 250 * time.Millisecond
)

// certifier confirms votes in batches. A coordinator proposes its own votes,
// collects a quorum of endorsements and sends them to every server. Each server
// verifies them itself, so the coordinator is not trusted. Backup coordinators
// propose the votes that remain, and a background query confirms what they miss.
type certifier struct {
	// rank is 0 for the coordinator, and below coordinatorCount for a backup.
	rank        int
	votes       fifo.Queue[coordinatedVote]
	nextBatchAt time.Duration
	inFlight    []*proposalBatch
}

type coordinatedVote struct {
	id      coin.ID
	votedAt time.Duration
}

type proposalBatch struct {
	request      wire.Propose
	sentAt       time.Duration
	answered     quorum.Set
	endorsements [coin.MaxServers]*wire.Endorse
	coverage     coverage
}

func (n *Node) proposeIfCoordinator(t *turn, id coin.ID) {
	if n.certifier.rank < coordinatorCount {
		n.certifier.votes.Push(coordinatedVote{id, t.now})
	}
}

// computeCoordinatorRank returns the number of serving peers that rank before this
// server. Fewer recoveries rank first, so that a restored server spends its time on repairs.
func (n *Node) computeCoordinatorRank() (rank int) {
	for peer := range n.peers.serving.Members() {
		if cmp.Or(cmp.Compare(n.peers.heartbeats[peer].Incarnations, n.countIncarnations()), cmp.Compare(peer, n.config.Self)) < 0 {
			rank++
		}
	}
	return rank
}

func (n *Node) tickCertifier(t *turn) {
	c := &n.certifier
	for _, batch := range slices.Clone(c.inFlight) {
		missing, elapsed := n.peers.serving&^batch.answered, t.now-batch.sentAt
		isOverdue := batch.coverage.issuers.Len() >= n.config.Size.Quorum() && elapsed > n.computeReplyTimeout(missing)
		if missing == 0 || isOverdue || elapsed > proposalTimeout {
			n.sendCertify(t, batch)
		}
	}
	c.rank = n.computeCoordinatorRank()
	if t.now < c.nextBatchAt && c.votes.Len() < wire.MaxRequestCoins {
		return
	}
	minAge := minProposalAge + time.Duration(min(c.rank, coordinatorCount-1))*backupDelay
	var ids []coin.ID
	for c.votes.Len() > 0 && t.now-c.votes.At(0).votedAt >= minAge {
		ids = append(ids, c.votes.Pop().id)
	}
	for batchIDs := range slices.Chunk(ids, wire.MaxRequestCoins) {
		n.proposeVotes(t, batchIDs)
	}
}

// proposeVotes starts a batch for those of ids that still have a vote.
func (n *Node) proposeVotes(t *turn, ids []coin.ID) {
	slices.Sort(ids)
	n.store.Prefetch(ids)
	var proposals []quorum.Proposal
	for _, id := range slices.Compact(ids) {
		if state := n.store.Get(id); state.HasVote {
			proposals = append(proposals, quorum.Proposal{Coin: id, Record: state.GetVotedRecord(), Round: state.Round})
		}
	}
	if len(proposals) == 0 {
		return
	}
	batch := &proposalBatch{request: wire.Propose{Exchange: n.newExchange(), Proposals: proposals}, sentAt: t.now}
	batch.addEndorsement(n.config.Self, n.buildEndorsement(&batch.request))
	n.certifier.inFlight, n.certifier.nextBatchAt = append(n.certifier.inFlight, batch), t.now+proposalInterval
	t.send(n.peers.serving, &batch.request, sendAfterSync|sendUrgent)
}

func (b *proposalBatch) addEndorsement(issuer coin.ServerIndex, endorsement *wire.Endorse) {
	b.endorsements[issuer] = endorsement
	b.coverage.add(issuer, endorsement.Omitted, len(b.request.Proposals))
}

// findUnsupported returns the indexes of the proposals that this server does not attest.
func (n *Node) findUnsupported(proposals []quorum.Proposal) []uint16 {
	ids := make([]coin.ID, len(proposals))
	for index := range proposals {
		ids[index] = proposals[index].Coin
	}
	n.store.Prefetch(ids)
	var indexes []uint16
	for index, proposal := range proposals {
		if report := n.getReport(proposal.Coin); !report.Supports(proposal.Record, proposal.Round) {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

func (n *Node) buildEndorsement(request *wire.Propose) *wire.Endorse {
	endorsement := &wire.Endorse{Exchange: n.answerExchange(request.Exchange), Omitted: n.findUnsupported(request.Proposals)}
	digest := ticket.HashEndorsement(ticket.HashProposals(request.Proposals), endorsement.Omitted)
	for peer := range n.others.Members() {
		endorsement.MACs[peer] = n.signingKeys[peer].SignEndorsement(n.epoch, digest)
	}
	return endorsement
}

func (n *Node) answerPropose(t *turn, from coin.ServerIndex, request *wire.Propose) {
	if n.phase == PhaseServing {
		t.sendTo(from, n.buildEndorsement(request), sendAfterSync|sendUrgent)
	}
}

func (n *Node) handleEndorse(t *turn, from coin.ServerIndex, endorsement *wire.Endorse) {
	position := slices.IndexFunc(n.certifier.inFlight, func(b *proposalBatch) bool { return b.request.ID == endorsement.ID })
	if position < 0 || n.certifier.inFlight[position].answered.Has(from) {
		return
	}
	batch := n.certifier.inFlight[position]
	batch.answered = batch.answered.With(from)
	if endorsement.Epoch == batch.request.Epoch {
		batch.addEndorsement(from, endorsement)
	}
	if batch.coverage.isComplete(n.config.Size) || n.peers.serving&^batch.answered == 0 {
		n.sendCertify(t, batch)
	}
}

// sendCertify ends batch and gives each server the endorsements that it can verify.
func (n *Node) sendCertify(t *turn, batch *proposalBatch) {
	n.certifier.inFlight = slices.DeleteFunc(n.certifier.inFlight, func(other *proposalBatch) bool { return other == batch })
	issuers := batch.coverage.issuers
	if issuers.Len() < n.config.Size.Quorum() {
		return
	}
	for receiver := range n.peers.serving.With(n.config.Self).Members() {
		certify := &wire.Certify{Proposals: batch.request.Proposals, Endorsements: make([]wire.Endorsement, 0, issuers.Len())}
		for issuer := range issuers.Without(receiver).Members() {
			endorsement := batch.endorsements[issuer]
			certify.Endorsements = append(certify.Endorsements, wire.Endorsement{Issuer: issuer, Omitted: endorsement.Omitted, MAC: endorsement.MACs[receiver]})
		}
		if receiver == n.config.Self {
			n.handleCertify(certify)
		} else {
			t.sendTo(receiver, certify, sendAfterSync|sendUrgent)
		}
	}
}

func (n *Node) handleCertify(certify *wire.Certify) {
	if n.phase != PhaseServing {
		return
	}
	var attested coverage
	attested.add(n.config.Self, n.findUnsupported(certify.Proposals), len(certify.Proposals))
	digest := ticket.HashProposals(certify.Proposals)
	for _, endorsement := range certify.Endorsements {
		key := n.peers.members.Keys[endorsement.Issuer]
		if key != nil && key.VerifyEndorsement(n.epoch, ticket.HashEndorsement(digest, endorsement.Omitted), endorsement.MAC) {
			attested.add(endorsement.Issuer, endorsement.Omitted, len(certify.Proposals))
		}
	}
	for index, proposal := range certify.Proposals {
		// A server without a vote keeps its record, so that a late ballot can still bring it the AN. Otherwise antiEntropy finds it.
		state := n.store.Get(proposal.Coin)
		if state.HasVote && attested.hasQuorum(n.config.Size, index) && state.Confirm(proposal.Record) {
			n.store.Put(proposal.Coin, state)
			n.counters.Confirms++
		}
	}
}
