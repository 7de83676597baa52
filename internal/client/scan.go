package client

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// scanWindow is how many ID ranges a scan has in flight.
const scanWindow = 8

// scan finds the coins whose current tag derives from the seed. It reads each ID
// range from a quorum, since every saved coin is on at least one of any quorum.
type scan struct {
	*operation
	progress func(done, total int)
	// limit is the highest wire.Reply.ScanLimit so far.
	limit, nextStart, scannedCount uint64
	activeCount                    int
	candidates                     map[coin.ID]coin.Generation
	found                          []coin.Version
	isComplete                     bool
}

// Scan stores as owned, and passes to done, each coin that the seed owns and the
// wallet does not know. It changes no known coin and transfers nothing. It fails
// with ErrNoQuorum if it could not cover every coin in time. progress may be nil.
func (c *Client) Scan(timeout time.Duration, progress func(done, total int), done func([]coin.Version, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	s := &scan{progress: progress, limit: 1, candidates: map[coin.ID]coin.Generation{}}
	s.operation = c.startOperation(timeout, func(err error) {
		if err == nil && !s.isComplete {
			err = fmt.Errorf("scan for coins: %w: %d of %d coin IDs were read from %d servers; retry when they are reachable",
				ErrNoQuorum, s.scannedCount, s.limit, c.size.Quorum())
		}
		found := s.found
		c.queueCallback(func() { done(found, err) })
	})
	s.advance()
	return s.cancel
}

func (s *scan) advance() {
	c := s.client
	for s.nextStart < s.limit && s.activeCount < scanWindow && !s.isEnded {
		s.activeCount++
		s.scanRange(coin.ID(s.nextStart), c.chooseServers(c.size.All(), c.size.Quorum()+1))
		s.nextStart += wire.MaxScanCoins
	}
	if s.activeCount > 0 || s.isEnded {
		return
	}
	var versions []coin.Version
	for id, generation := range s.candidates {
		versions = append(versions, coin.Version{Coin: id, Generation: generation})
	}
	slices.SortFunc(versions, compareVersions)
	c.newCheck(versions, func() bool { return s.isEnded }, s.storeOwnedCoins).advance()
}

func (s *scan) scanRange(start coin.ID, servers quorum.Set) {
	c := s.client
	request := &wire.Request{Op: wire.OpScan, ScanStart: start}
	answeredCount := 0
	// tested holds the newest generation of each coin that has been compared with the seed.
	tested := make([]coin.Generation, wire.MaxScanCoins)
	e := &exchange{client: c}
	if servers != c.size.All() {
		e.maxSendCount = 2
	}
	e.onReply = func(k *call, reply *wire.Reply) {
		s.limit = min(max(s.limit, reply.ScanLimit), 1<<32)
		for _, entry := range reply.ScanEntries {
			if offset := entry.Coin - start; offset < wire.MaxScanCoins && entry.Generation > tested[offset] {
				tested[offset] = entry.Generation
				if !c.ledger.isCredited(entry.Version) && c.matchesSeed(k.server, &entry) {
					s.candidates[entry.Coin] = entry.Generation
				}
			}
		}
		if answeredCount++; answeredCount == c.size.Quorum() {
			e.end()
		}
	}
	e.onEnd = func() {
		e.close()
		switch {
		case s.isEnded:
		case answeredCount >= c.size.Quorum():
			s.finishRange()
		case servers != c.size.All():
			s.scanRange(start, c.size.All())
		default:
			s.end(nil)
		}
	}
	for server := range servers.Members() {
		e.add(server, request)
	}
	e.start(path{})
}

func (s *scan) finishRange() {
	s.activeCount--
	s.scannedCount = min(s.scannedCount+wire.MaxScanCoins, s.limit)
	if doneCount, totalCount := int(s.scannedCount), int(s.limit); s.progress != nil {
		s.client.queueCallback(func() { s.progress(doneCount, totalCount) })
	}
	s.advance()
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

// storeOwnedCoins credits the candidates that a quorum holds under the seed's tag.
func (s *scan) storeOwnedCoins(statuses []CoinStatus) {
	c := s.client
	if s.isEnded {
		return
	}
	var entries []Entry
	var allUnconfirmed quorum.Set
	isComplete := true
	for _, status := range statuses {
		holderCount := 0
		var unconfirmedServers quorum.Set
		for server, state := range status.Servers[:c.size] {
			if state == ServerPass || state == ServerNoNumber || state == ServerVoted {
				holderCount++
			}
			if state != ServerPass {
				unconfirmedServers = unconfirmedServers.With(coin.ServerIndex(server))
			}
		}
		_, hasIntent := c.ledger.intents[coin.Version{Coin: status.Coin, Generation: status.Generation - 1}]
		switch {
		case status.Health == HealthNoQuorum:
			isComplete = false
		case status.Health == HealthSpent || holderCount < c.size.Quorum() || hasIntent || c.ledger.isCredited(status.Version):
		default:
			entries = append(entries, Entry{Kind: EntrySaved, Version: status.Version, UnconfirmedServers: unconfirmedServers})
			s.found, allUnconfirmed = append(s.found, status.Version), allUnconfirmed|unconfirmedServers
		}
	}
	c.commit(entries, func() {
		s.isComplete = isComplete
		s.end(nil)
	})
	for server := range allUnconfirmed.Members() {
		c.scheduleRepair(server, 0)
	}
}
