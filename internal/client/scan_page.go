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
	// maxFirstServerAttempts is how many silent servers a page tries before it is downloaded from all.
	maxFirstServerAttempts = 4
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

// readPage reads the IDs from r.next on. The first page of a scan has one ID, and finds the servers that answer.
func (r *scanRange) readPage() {
	s := r.scan
	page := &scanPage{request: s.template, count: uint32(r.end - r.next)}
	page.request.Start, page.request.Count = coin.ID(r.next), page.count
	switch {
	case s.servers == 0:
		page.request.Count, page.count = 1, 1
		r.askServers(page, s.client.size.All())
	case page.request.IncludesUnlabeled:
		r.askFirstServer(page, maxFirstServerAttempts)
	default:
		r.askServers(page, s.addSpareServer())
	}
}

// addSpareServer returns s.servers and one other server, so that one slow server delays nothing.
func (s *scan) addSpareServer() quorum.Set {
	return s.servers | s.client.chooseServers(s.client.size.All()&^s.servers, 1)
}

// askFirstServer downloads page from one server, so that the others need list their records only if those differ.
func (r *scanRange) askFirstServer(page *scanPage, attemptCount int) {
	s, c := r.scan, r.scan.client
	r.exchangePage(page, c.chooseServers(s.servers, 1), 1, func(isDeferred bool) {
		switch {
		case isDeferred:
			c.startTimer(c.addJitter(deferredScanDelay), func() { r.askFirstServer(page, attemptCount) })
		case page.answered != 0:
			page.request.Count, page.request.KnownRecords = page.count, new(wire.ComputeScanDigest(page.tested))
			r.askServers(page, s.addSpareServer())
		case attemptCount > 1:
			r.askFirstServer(page, attemptCount-1)
		default:
			r.askServers(page, s.addSpareServer())
		}
	})
}

// askServers asks those of servers that have not answered page, and then all others if page is still not covered.
func (r *scanRange) askServers(page *scanPage, servers quorum.Set) {
	s, c := r.scan, r.scan.client
	sendCount := 2
	if servers == c.size.All() {
		sendCount = defaultSendCount
	}
	r.exchangePage(page, servers&^page.answered, sendCount, func(isDeferred bool) {
		switch {
		case page.isCovered(c.size):
			s.servers = page.answered
			s.advance()
			r.endPage(page.count)
		case servers != c.size.All():
			r.askServers(page, c.size.All())
		case isDeferred:
			c.startTimer(c.addJitter(deferredScanDelay), func() { r.askServers(page, servers) })
		case page.answered.Len() >= c.size.Quorum():
			r.fail(ScanError(fmt.Sprintf("only %d of the %d servers that answered have recovered every coin, and fewer than %d answered in one epoch",
				page.unfenced.Len(), page.answered.Len(), c.size.FastQuorum())))
		default:
			s.nextStart = max(s.nextStart, s.limit)
			r.fail(ErrNoQuorum)
		}
	})
}

// exchangePage sends page's request to servers up to sendCount times, until page is covered. Unless the
// scan has ended, it then calls then, with isDeferred true if a server's rate limit deferred the request.
func (r *scanRange) exchangePage(page *scanPage, servers quorum.Set, sendCount int, then func(isDeferred bool)) {
	s, c := r.scan, r.scan.client
	isDeferred := false
	e := &exchange{client: c, maxSendCount: sendCount, endsAtTimeout: func() bool { return s.isEnded || isDeferred }}
	e.onReply = func(k *call, reply *wire.Reply) {
		if reply.Scan.Count == 0 {
			isDeferred = true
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
		if e.close(); !s.isEnded {
			then(isDeferred)
		}
	}
	if servers == 0 || s.isEnded {
		e.end()
		return
	}
	request := &wire.Request{Op: wire.OpScan, Scan: new(page.request)}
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
