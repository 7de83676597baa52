package client

import (
	"fmt"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// scanTimeout is added to the retransmission timeout of a page, which waits behind the others of the window.
	scanTimeout = 500 * time.Millisecond
	// deferredScanDelay is the wait before servers whose rate limit deferred a page are asked again.
	deferredScanDelay = 200 * time.Millisecond
)

// scanPage collects the servers' replies to one wire.ScanRequest.
type scanPage struct {
	request wire.ScanRequest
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

// readPage reads the IDs from r.next on.
func (r *scanRange) readPage() {
	page := &scanPage{request: r.scan.template, count: uint32(r.end - r.next)}
	page.request.Start, page.request.Count = coin.ID(r.next), page.count
	r.askServers(page, r.scan.servers)
}

// askServers asks those of servers that have not answered page, and then all others if page is still not covered.
func (r *scanRange) askServers(page *scanPage, servers quorum.Set) {
	s, c := r.scan, r.scan.client
	if s.isEnded {
		return
	}
	var deferred quorum.Set
	e := &exchange{client: c, endsAtTimeout: func() bool { return s.isEnded || deferred != 0 }}
	if servers != c.size.All() {
		e.maxSendCount = 2
	}
	e.onReply = func(k *call, reply *wire.Reply) {
		if reply.Scan.Count == 0 {
			deferred = deferred.With(k.server)
			return
		}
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
			r.askServers(page, c.size.All())
		case deferred != 0:
			c.startTimer(c.addJitter(deferredScanDelay), func() { r.askServers(page, servers) })
		case page.answered.Len() >= c.size.Quorum():
			r.fail(ScanError(fmt.Sprintf("only %d of the %d servers that answered have recovered every coin, and fewer than %d answered in one epoch",
				page.unfenced.Len(), page.answered.Len(), c.size.FastQuorum())))
		default:
			s.nextStart = max(s.nextStart, s.limit)
			r.fail(ErrNoQuorum)
		}
	}
	for server := range (servers &^ page.answered).Members() {
		e.add(server, &wire.Request{Op: wire.OpScan, Scan: &page.request})
	}
	if e.timeout += scanTimeout; len(e.calls) == 0 {
		e.end()
		return
	}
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
