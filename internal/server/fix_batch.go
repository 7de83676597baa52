package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	ticketCheckTimeout = 3 * time.Second
	maxPendingFixes    = 1 << 16
	fullBatchSize      = 512
	// maxBatchCoins bounds the size of one TicketCheck.
	maxBatchCoins = 16 * wire.MaxRequestCoins
)

// fixBatch checks the tickets of many fixes, with one
// request per issuer. It is built, and counts verdicts, outside the Node's lock.
type fixBatch struct {
	exchange wire.Exchange
	sentAt   time.Duration
	fixes    []*pendingFix

	mutex sync.Mutex
	// entries has one element per fix.
	entries []batchEntry
	// waiting holds the issuers that have not answered.
	waiting quorum.Set
}

type batchEntry struct {
	issuers quorum.Set
	// tally does not change once isDecided.
	tally     verdictTally
	isDecided bool
}

type fixTable struct {
	// pendingCount counts the unanswered fixes, including the queued ones, which are in no batch yet.
	pendingCount int
	queued       []*pendingFix
	// sent holds the IDs of batches, oldest first.
	sent fifo.Queue[uint64]
}

// ticketChecks holds the request of one batch for each issuer.
type ticketChecks [coin.MaxServers]wire.TicketCheck

var ticketChecksPool = sync.Pool{New: func() any { return new(ticketChecks) }}

// takeQueuedFixes returns the queued fixes if they are due. Under load they wait
// for a full batch or the next tick, since each batch costs 24 messages each way.
func (n *Node) takeQueuedFixes(isTick bool) []*pendingFix {
	queued := n.fixes.queued
	if len(queued) == 0 || !isTick && len(queued) < fullBatchSize && n.fixes.pendingCount > len(queued) {
		return nil
	}
	n.fixes.queued = make([]*pendingFix, 0, len(queued))
	return queued
}

// checkFixes asks each issuer whether it still stands by its tickets of fixes. It runs without the Node's lock.
func (n *Node) checkFixes(fixes []*pendingFix) {
	for len(fixes) > 0 {
		checks, _ := ticketChecksPool.Get().(*ticketChecks)
		b := checks.buildBatch(fixes)
		fixes = fixes[len(b.fixes):]
		t := n.beginTurn()
		b.exchange, b.sentAt = n.newExchange(), t.now
		for issuer := range b.waiting.Members() {
			checks[issuer].Exchange = b.exchange
			t.sendTo(issuer, &checks[issuer], sendBulk)
		}
		n.fixBatches.Store(b.exchange.ID, b)
		n.fixes.sent.Push(b.exchange.ID)
		n.endTurn(t)
		ticketChecksPool.Put(checks)
	}
}

// buildBatch returns a batch of as many of fixes as fit, and sets checks to their tickets.
func (checks *ticketChecks) buildBatch(fixes []*pendingFix) *fixBatch {
	for issuer := range checks {
		checks[issuer].Tickets, checks[issuer].Coins = checks[issuer].Tickets[:0], checks[issuer].Coins[:0]
	}
	b := &fixBatch{entries: make([]batchEntry, 0, min(len(fixes), wire.MaxCheckedTickets))}
	for coinCount := 0; len(b.entries) < cap(b.entries) && coinCount < maxBatchCoins; {
		fix, issuers := fixes[len(b.entries)], quorum.Set(0)
		for _, valid := range fix.tickets {
			check, omitted := &checks[valid.issuer], fix.getOmitted(valid.issuer)
			check.Tickets = append(check.Tickets, wire.CheckedTicket{Expiry: valid.expiry, CoinCount: uint32(len(fix.coins) - len(omitted)), MAC: valid.mac})
			fix.visitCovered(omitted, func(claimed *claimedCoin) { check.Coins = append(check.Coins, claimed.id) })
			issuers = issuers.With(valid.issuer)
		}
		b.entries, b.waiting = append(b.entries, batchEntry{issuers: issuers, tally: verdictTally{waiting: issuers}}), b.waiting|issuers
		coinCount += len(fix.coins)
	}
	b.fixes = fixes[:len(b.entries)]
	return b
}

func (n *Node) findFixBatch(id uint64) *fixBatch {
	value, _ := n.fixBatches.Load(id)
	b, _ := value.(*fixBatch)
	return b
}

// countVerdicts records reply and appends the fixes that it decides to decided. It runs without the Node's lock.
func (n *Node) countVerdicts(decided []decidedFix, from coin.ServerIndex, reply *wire.TicketCheckReply) []decidedFix {
	b := n.findFixBatch(reply.ID)
	if b == nil {
		return decided
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.waiting.Has(from) {
		return decided
	}
	if b.waiting = b.waiting.Without(from); b.waiting == 0 {
		n.fixBatches.Delete(reply.ID)
	}
	n.observeLatency(from, n.config.Host.Now()-b.sentAt)
	verdicts := reply.Verdicts
	for index := range b.entries {
		entry := &b.entries[index]
		if !entry.issuers.Has(from) {
			continue
		}
		verdict := wire.VerdictRefused
		if len(verdicts) > 0 && reply.Epoch == b.exchange.Epoch {
			verdict, verdicts = verdicts[0], verdicts[1:]
		}
		if entry.isDecided {
			continue
		}
		if entry.tally.add(from, verdict); entry.tally.isFinal(n.config.Size, b.fixes[index]) {
			decided = append(decided, b.decide(index))
		}
	}
	return decided
}

func (b *fixBatch) decide(index int) decidedFix {
	b.entries[index].isDecided = true
	return decideFix(b.fixes[index], b.entries[index].tally, b.sentAt)
}

// tickFixes ends the batches whose issuers have not all answered in time.
func (n *Node) tickFixes(t *turn) {
	for sent := &n.fixes.sent; sent.Len() > 0; sent.Pop() {
		b := n.findFixBatch(*sent.At(0))
		if b == nil {
			continue
		}
		if t.now-b.sentAt < ticketCheckTimeout {
			return
		}
		n.fixBatches.Delete(b.exchange.ID)
		var decided []decidedFix
		b.mutex.Lock()
		for index := range b.entries {
			if !b.entries[index].isDecided {
				decided = append(decided, b.decide(index))
			}
		}
		b.mutex.Unlock()
		n.finishFixes(t, decided)
	}
}
