package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	ticketCheckTimeout = 3 * time.Second
	maxPendingFixes    = 1 << 16
	fullBatchSize      = 512
	// maxBatchCoins bounds the size of one TicketCheck.
	maxBatchCoins = 16 * wire.MaxRequestCoins
)

// fixBatch checks the tickets of many fixes, with one request per issuer. It is
// built under the Node's lock and counts verdicts under its own.
type fixBatch struct {
	exchange wire.Exchange
	sentAt   time.Duration
	// issuers holds, for each fix, the servers that are asked about it.
	issuers []quorum.Set
	// coins is the storage of the fixes' coins.
	coins []claimedCoin
	// checks is nil once the batch has been sent.
	checks *[coin.MaxServers]wire.TicketCheck

	mutex sync.Mutex
	fixes []pendingFix
	// waiting holds the issuers that have not answered.
	waiting quorum.Set
}

type fixTable struct {
	// pendingCount counts the unanswered fixes, including those of unsent.
	pendingCount int
	// unsent is the batch that gathers fixes, or nil.
	unsent *fixBatch
	// lastBatchSize predicts the size of the next batch.
	lastBatchSize int
	// sent holds the IDs of batches, oldest first.
	sent fifo.Queue[uint64]
}

func newFixBatch(capacity int) *fixBatch {
	b := &fixBatch{
		issuers: make([]quorum.Set, 0, capacity), coins: make([]claimedCoin, 0, 2*capacity),
		checks: new([coin.MaxServers]wire.TicketCheck), fixes: make([]pendingFix, 0, capacity),
	}
	// A wallet asks 14 of 24 issuers, for about two coins.
	for issuer := range b.checks {
		b.checks[issuer] = wire.TicketCheck{Tickets: make([]wire.CheckedTicket, 0, capacity*2/3), Coins: make([]coin.ID, 0, capacity*4/3)}
	}
	return b
}

// queueFix copies the fix c into the unsent batch, and sends that if it is full.
func (n *Node) queueFix(t *turn, c *call) {
	if n.fixes.unsent == nil {
		n.fixes.unsent = newFixBatch(min(n.fixes.lastBatchSize*3/2, fullBatchSize))
	}
	b := n.fixes.unsent
	firstCoin := len(b.coins)
	b.coins = c.appendClaimedCoins(b.coins)
	fix := c.buildPendingFix(b.coins[firstCoin:])
	for index := range c.tickets {
		presented := &c.tickets[index]
		check := &b.checks[presented.Issuer]
		check.Tickets = append(check.Tickets, wire.CheckedTicket{
			Expiry: presented.Expiry, CoinCount: uint32(len(fix.coins) - len(presented.Omitted)), MAC: presented.MAC,
		})
		c.visitCovered(presented.Omitted, func(index int) { check.Coins = append(check.Coins, fix.coins[index].id) })
		fix.addTicket(presented)
	}
	b.fixes, b.issuers, b.waiting = append(b.fixes, fix), append(b.issuers, fix.issuers), b.waiting|fix.issuers
	if len(b.fixes) >= fullBatchSize || len(b.coins) >= maxBatchCoins {
		n.sendFixes(t)
	}
}

// sendFixesIfIdle sends the unsent batch unless other fixes are in flight. Under load,
// fixes wait for a full batch or the next tick, since each batch costs 24 messages each way.
func (n *Node) sendFixesIfIdle(t *turn) {
	if b := n.fixes.unsent; b != nil && len(b.fixes) == n.fixes.pendingCount {
		n.sendFixes(t)
	}
}

// sendFixes asks each issuer whether it still stands by its tickets of the unsent batch.
func (n *Node) sendFixes(t *turn) {
	b := n.fixes.unsent
	if b == nil {
		return
	}
	n.fixes.unsent, n.fixes.lastBatchSize = nil, len(b.fixes)
	b.exchange, b.sentAt = n.newExchange(), t.now
	for issuer := range b.waiting.Members() {
		b.checks[issuer].Exchange = b.exchange
		t.sendTo(issuer, &b.checks[issuer], sendBulk)
	}
	b.checks = nil
	n.fixBatches.Store(b.exchange.ID, b)
	n.fixes.sent.Push(b.exchange.ID)
}

func (n *Node) findFixBatch(id uint64) *fixBatch {
	value, _ := n.fixBatches.Load(id)
	b, _ := value.(*fixBatch)
	return b
}

// countVerdicts records reply and appends the fixes that it decides to decided. It runs without the Node's lock.
func (n *Node) countVerdicts(decided []*pendingFix, from coin.ServerIndex, reply *wire.TicketCheckReply) []*pendingFix {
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
	for index, issuers := range b.issuers {
		if !issuers.Has(from) {
			continue
		}
		verdict := wire.VerdictRefused
		if len(verdicts) > 0 && reply.Epoch == b.exchange.Epoch {
			verdict, verdicts = verdicts[0], verdicts[1:]
		}
		if fix := &b.fixes[index]; !fix.isDecided && fix.addVerdict(n.config.Size, from, verdict) {
			decided = append(decided, b.decide(fix))
		}
	}
	return decided
}

func (b *fixBatch) decide(fix *pendingFix) *pendingFix {
	fix.isDecided, fix.askedAt = true, b.sentAt
	return fix
}

// finishFixes applies and answers decided fixes.
func (n *Node) finishFixes(t *turn, decided []*pendingFix) {
	t.ids = t.ids[:0]
	for _, fix := range decided {
		for index := range fix.coins {
			t.ids = append(t.ids, fix.coins[index].id)
		}
	}
	n.store.Prefetch(t.ids)
	for _, fix := range decided {
		if n.phase == PhaseServing {
			n.finishFix(t, fix)
		} else {
			n.fixes.pendingCount--
		}
	}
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
		var decided []*pendingFix
		b.mutex.Lock()
		for index := range b.fixes {
			if fix := &b.fixes[index]; !fix.isDecided {
				decided = append(decided, b.decide(fix))
			}
		}
		b.mutex.Unlock()
		n.finishFixes(t, decided)
	}
}
