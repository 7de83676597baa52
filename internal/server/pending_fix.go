package server

import (
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// claimedCoin is what a fix installs for one coin.
type claimedCoin struct {
	id     coin.ID
	record quorum.Record
	number coin.AuthenticityNumber
}

// validTicket is a ticket whose MAC the target has verified.
type validTicket struct {
	issuer coin.ServerIndex
	expiry uint32
	mac    ticket.MAC
}

// pendingFix is a compact, immutable copy of a fix request. Thousands of them
// wait for their issuers at once, and cache misses are most of their cost.
type pendingFix struct {
	coins   []claimedCoin
	tickets []validTicket
	// omitted holds each issuer's wire.Ticket.Omitted. It is nil if every ticket covers every coin.
	omitted *[coin.MaxServers][]uint16
	// epoch is the epoch under which the tickets were verified.
	epoch   quorum.Epoch
	slotKey coin.ID
	session channel.Session
	route   route
}

// buildPendingFix hashes the proofs of the fix c. For each issuer, it keeps the first ticket whose
// MAC covers this server, the epoch, and the presented coins and tags. It runs without the lock.
func (n *Node) buildPendingFix(t *turn, c *call) *pendingFix {
	fix := &pendingFix{
		coins: make([]claimedCoin, len(c.request.Coins)), tickets: make([]validTicket, 0, len(c.request.Tickets)),
		epoch: c.epoch, slotKey: c.getSlotKey(0), session: c.session, route: c.route,
	}
	for index, version := range c.request.Coins {
		record := quorum.Record{Generation: version.Generation, Tag: coin.BuildTag(n.computeProofRoot(c, index), c.request.Proofs[index].Memo)}
		fix.coins[index] = claimedCoin{version.Coin, record, c.request.Proofs[index].Number}
	}
	var issuers quorum.Set
	completeDigest := fix.hashClaims(t, nil)
	for index := range c.request.Tickets {
		presented, digest := &c.request.Tickets[index], completeDigest
		if len(presented.Omitted) > 0 {
			digest = fix.hashClaims(t, presented.Omitted)
		}
		key := n.peers.verifyingKeys[presented.Issuer].Load()
		if key != nil && !issuers.Has(presented.Issuer) && key.VerifyTicket(c.epoch, presented.Expiry, digest, presented.MAC) {
			issuers = issuers.With(presented.Issuer)
			fix.addTicket(presented)
		}
	}
	return fix
}

func (f *pendingFix) addTicket(presented *wire.Ticket) {
	f.tickets = append(f.tickets, validTicket{presented.Issuer, presented.Expiry, presented.MAC})
	if len(presented.Omitted) == 0 {
		return
	}
	if f.omitted == nil {
		f.omitted = new([coin.MaxServers][]uint16)
	}
	f.omitted[presented.Issuer] = presented.Omitted
}

func (f *pendingFix) getOmitted(issuer coin.ServerIndex) []uint16 {
	if f.omitted == nil {
		return nil
	}
	return f.omitted[issuer]
}

// visitCovered calls visit with each coin whose index is not in omitted.
func (f *pendingFix) visitCovered(omitted []uint16, visit func(claimed *claimedCoin)) {
	for index := range f.coins {
		if len(omitted) > 0 && int(omitted[0]) == index {
			omitted = omitted[1:]
		} else {
			visit(&f.coins[index])
		}
	}
}

func (f *pendingFix) hashClaims(t *turn, omitted []uint16) ticket.Digest {
	t.claims = t.claims[:0]
	f.visitCovered(omitted, func(claimed *claimedCoin) { t.claims = t.claims.Add(claimed.id, claimed.record) })
	return t.claims.Sum()
}

// computeCoverage counts the tickets of issuers for each coin.
func (f *pendingFix) computeCoverage(issuers quorum.Set) (covered coverage) {
	if f.omitted == nil {
		return coverage{issuers: issuers}
	}
	for issuer := range issuers.Members() {
		covered.add(issuer, f.omitted[issuer], len(f.coins))
	}
	return covered
}
