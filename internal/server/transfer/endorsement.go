package transfer

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

func buildCertificate(proposal quorum.Proposal, isLock bool, count int) replica.Certificate {
	return replica.Certificate{Record: proposal.Record, Round: proposal.Round, IsLock: isLock, Count: count}
}

// findUnsupported returns the indexes of the proposals that this server, which must serve, does not attest.
func (c *certifier) findUnsupported(request *wire.Propose) []uint16 {
	var indexes []uint16
	for index, proposal := range request.Proposals {
		state, asked := c.store.Get(proposal.Coin), buildCertificate(proposal, request.IsLock, 0)
		if !state.Endorses(&asked) {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

func (c *certifier) buildEndorsement(request *wire.Propose) *wire.Endorse {
	endorsement := &wire.Endorse{Exchange: c.members.AnswerExchange(request.Exchange), Omitted: c.findUnsupported(request)}
	digest := ticket.HashEndorsement(ticket.HashProposals(request.Proposals, request.IsLock), endorsement.Omitted)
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

func (c *certifier) handleCertify(s *step.Step, certify *wire.Certify) {
	if !c.members.IsServing() {
		return
	}
	var attested coverage
	digest := ticket.HashProposals(certify.Proposals, certify.IsLock)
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
		certificate := buildCertificate(proposal, certify.IsLock, attested.countIssuers(index))
		if state.Endorses(&certificate) {
			certificate.Count++
		}
		switch {
		case state.HasVote:
			c.applyCertificate(proposal.Coin, &state, &certificate)
		case state.Record.Generation < proposal.Record.Generation && certificate.IsDecision(c.thresholds):
			c.certified.add(certifiedRecord{proposal.Coin, certificate, c.members.GetEpoch()})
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
		if state := c.store.Get(late.id); late.epoch == c.members.GetEpoch() && state.IsVoteFor(late.certificate.Record) {
			c.applyCertificate(late.id, &state, &late.certificate)
		}
	}
}

func (c *certifier) applyCertificate(id coin.ID, state *replica.State, certificate *replica.Certificate) {
	if !state.ApplyCertificate(c.thresholds, certificate) {
		return
	}
	c.store.Put(id, *state)
	if state.HasLock {
		c.counters.Locks++
	} else {
		c.counters.Confirms++
	}
}
