package simulator

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// endorsementTime is how long the faulty server collects endorsements.
const endorsementTime = settleTime / 2

// forgedBatch is a proposal that the faulty server has made beside its process.
type forgedBatch struct {
	request      wire.Propose
	endorsements [coin.MaxServers]*wire.Endorse
}

// coordinate proposes the latest vote for step.Wallet, first as a vote and then as a lock, and certifies
// the endorsements to step.Peers alone.
func (f *faultyServer) coordinate(p *process, step *Step) {
	w := f.world
	for _, t := range slices.Backward(w.checker.coins[getCoinIndex(step.Coin)].voters) {
		if owner := w.checker.findOwner(step.Coin, t.record); owner == nil || owner.wallet != step.Wallet {
			continue
		}
		proposals := []quorum.Proposal{{Coin: step.Coin, Record: t.record, Round: t.round}}
		f.propose(p, wire.Propose{Proposals: proposals}, step.Peers)
		w.queue.schedule(2*endorsementTime,
			func() { f.propose(p, wire.Propose{IsLock: true, Proposals: proposals}, step.Peers) })
		return
	}
}

func (f *faultyServer) propose(p *process, request wire.Propose, receivers quorum.Set) {
	w, self := f.world, p.machine.index
	if p.machine.process != p {
		return
	}
	request.Exchange = wire.Exchange{ID: w.random.Uint64(), Epoch: p.view.epoch}
	batch := &forgedBatch{request: request}
	batch.endorsements[self], f.batches = f.buildEndorsement(request.Exchange, &request), append(f.batches, batch)
	for peer := range w.layout.Size.All().Without(self).Members() {
		w.network.sendPeer(self, peer, wire.EncodePeerMessage(&request))
	}
	w.queue.schedule(endorsementTime, func() {
		for receiver := range (receivers & w.layout.Size.All()).Without(self).Members() {
			for _, certificate := range batch.listCertificates(receiver) {
				w.coverage[pathCertificateForged]++
				w.network.sendPeer(self, receiver, wire.EncodePeerMessage(&certificate))
			}
		}
	})
}

// observeMessage keeps data if it is an endorsement of a forged batch.
func (f *faultyServer) observeMessage(from coin.ServerIndex, data []byte) {
	if getKind(data) != kindEndorse {
		return
	}
	message, _ := wire.ParsePeerMessage(data) // The sender's checks have parsed it.
	endorsement := message.(*wire.Endorse)
	for _, batch := range f.batches {
		if batch.request.ID == endorsement.ID {
			batch.endorsements[from] = endorsement
		}
	}
}

// listCertificates returns the true certificate for receiver, and others with the same MACs: for the other kind,
// for the next round, without the omissions, with the receiver's own endorsement, and with repeated issuers.
func (b *forgedBatch) listCertificates(receiver coin.ServerIndex) []wire.Certify {
	var others, all, unomitted, supporters []wire.Endorsement
	for issuer, endorsement := range b.endorsements {
		if endorsement == nil {
			continue
		}
		entry := wire.Endorsement{Issuer: coin.ServerIndex(issuer), MAC: endorsement.MACs[receiver]}
		unomitted = append(unomitted, entry)
		entry.Omitted = endorsement.Omitted
		all = append(all, entry)
		if entry.Issuer != receiver {
			others = append(others, entry)
		}
		if len(entry.Omitted) == 0 {
			supporters = append(supporters, entry)
		}
	}
	isLock, proposals := b.request.IsLock, b.request.Proposals
	nextRound := slices.Clone(proposals)
	nextRound[0].Round++
	return []wire.Certify{
		{IsLock: isLock, Proposals: proposals, Endorsements: others},
		{IsLock: !isLock, Proposals: proposals, Endorsements: others},
		{IsLock: isLock, Proposals: nextRound, Endorsements: others},
		{IsLock: isLock, Proposals: proposals, Endorsements: unomitted},
		{IsLock: isLock, Proposals: proposals, Endorsements: all},
		{IsLock: isLock, Proposals: proposals,
			Endorsements: slices.Repeat(supporters, coin.MaxServers)[:coin.MaxServers]},
	}
}
