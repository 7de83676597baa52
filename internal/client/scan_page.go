package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// scanTimeout is added to the retransmission timeout of a page, which waits behind the others of the window.
const scanTimeout = 500 * time.Millisecond

// scanPage collects the servers' replies to one wire.ScanRequest.
type scanPage struct {
	// count is the number of IDs that every reply covers.
	count              uint32
	answered, unfenced quorum.Set
	epochs             [coin.MaxServers]quorum.Epoch
	// tested holds the records of the first reply. Servers agree on a version's record, so each is hashed once.
	tested []wire.ScanEntry
}

// isCovered reports whether the replies list every saved coin. A quorum holds such
// a coin or has it fenced, and all but RollbackBound of that quorum hold it.
func (p *scanPage) isCovered(size quorum.Size) bool {
	return p.unfenced.Len() >= size.Quorum() || findLargestEpoch(p.answered, &p.epochs).Len() >= size.FastQuorum()
}

// readPage asks servers for the IDs from r.next on, and then all servers if those do not cover them.
func (r *scanRange) readPage(servers quorum.Set) {
	s, c := r.scan, r.scan.client
	selection := s.template
	selection.Start, selection.Count = coin.ID(r.next), uint32(r.end-r.next)
	page := &scanPage{count: selection.Count}
	e := &exchange{client: c, endsAtTimeout: func() bool { return s.isEnded }}
	if servers != c.size.All() {
		e.maxSendCount = 2
	}
	e.onReply = func(k *call, reply *wire.Reply) {
		s.limit = max(s.limit, reply.Scan.Limit)
		page.addReply(k.server, reply)
		r.addCandidates(page, k.server, reply.Scan)
		if page.isCovered(c.size) {
			e.end()
		}
	}
	e.onEnd = func() {
		e.close()
		switch {
		case s.isEnded:
		case page.isCovered(c.size):
			s.servers = page.answered | c.chooseServers(c.size.All()&^page.answered, 1)
			r.endPage(page.count)
		case servers != c.size.All():
			r.readPage(c.size.All())
		case page.answered.Len() >= c.size.Quorum():
			r.fail("%d of the %d servers that answered have not recovered every coin, so %d must answer", page.answered.Len()-page.unfenced.Len(), page.answered.Len(), c.size.FastQuorum())
		default:
			s.nextStart = max(s.nextStart, s.limit)
			r.fail("%d servers answered, expected at least %d; the others are unreachable, recovering or busy", page.answered.Len(), c.size.Quorum())
		}
	}
	request := &wire.Request{Op: wire.OpScan, Scan: &selection}
	for server := range servers.Members() {
		e.add(server, request)
	}
	e.timeout += scanTimeout
	e.start(path{})
}

func (p *scanPage) addReply(server coin.ServerIndex, reply *wire.Reply) {
	p.count, p.answered, p.epochs[server] = min(p.count, reply.Scan.Count), p.answered.With(server), reply.Epoch
	if !reply.Scan.HasFence {
		p.unfenced = p.unfenced.With(server)
	}
}

// addCandidates adds the records and votes of reply that have the seed's root.
func (r *scanRange) addCandidates(page *scanPage, server coin.ServerIndex, reply *wire.ScanReply) {
	c, tested := r.scan.client, page.tested
	untested := make([]*wire.ScanEntry, 0, len(reply.Votes))
	for index := range reply.Votes {
		untested = append(untested, &reply.Votes[index])
	}
	for index := range reply.Records {
		entry := &reply.Records[index]
		for len(tested) > 0 && tested[0].Coin < entry.Coin {
			tested = tested[1:]
		}
		if len(tested) == 0 || tested[0].Version != entry.Version {
			untested = append(untested, entry)
		}
	}
	if page.tested == nil {
		page.tested = reply.Records
	}
	isOwn := make([]bool, len(untested))
	c.forEach(len(untested), func(index int) { isOwn[index] = c.matchesSeed(server, untested[index]) })
	for index, entry := range untested {
		if isOwn[index] {
			r.addCandidate(entry.Version)
		}
	}
}

func (c *Client) matchesSeed(server coin.ServerIndex, entry *wire.ScanEntry) bool {
	var hash [16]byte
	if entry.HasNumber {
		hash = coin.HashLeaf(entry.Version, server, c.config.Seed.DeriveNumber(entry.Version, server).DeriveToken())
	} else {
		hash = coin.ComputeRoot(entry.Version, c.config.Seed.DeriveTokens(entry.Version, int(c.size)))
	}
	return [4]byte(hash[:]) == entry.Fingerprint
}
