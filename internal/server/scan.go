package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// scanRate is the number of coin IDs that scans may read each second, on about a fifth of a core.
	scanRate = 32 << 20
	// scanBurst admits two restores of 60 million coins at once.
	scanBurst = 4 * scanRate
	// scanEntryCost is the time to build one wire.ScanEntry, in coin IDs read.
	scanEntryCost = 64
)

// scanBudget limits the work of scans. Its zero value is full, and it is safe for concurrent use.
type scanBudget struct {
	mutex sync.Mutex
	// refilledAt is the time at which the budget is full again.
	refilledAt time.Duration
}

// isExhausted reports whether the charges up to now exceed scanBurst.
func (b *scanBudget) isExhausted(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refilledAt-now > scanBurst/scanRate*time.Second
}

// charge adds cost, in coin IDs read. A negative cost is a refund.
func (b *scanBudget) charge(now time.Duration, cost int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refilledAt = max(b.refilledAt, now) + time.Duration(cost)*time.Second/scanRate
}

// evaluateScan sets c.reply.Scan if c is a scan that the budget admits. It runs without
// the lock, on the goroutine of c's TCP connection, so no other connection waits for it.
func (n *Node) evaluateScan(c *call) {
	if c.request.Op != wire.OpScan || n.scanBudget.isExhausted(n.config.Host.Now()) {
		return
	}
	view := n.view.Load()
	isServing, limit := view.Serving.Has(n.config.Self), uint64(n.store.BlockCount())*store.BlockSize
	c.epoch = view.Epoch
	if !isServing {
		return
	}
	request := c.request.Scan
	start := uint64(request.Start)
	end := max(min(start+uint64(request.Count), limit), start)
	n.scanBudget.charge(n.config.Host.Now(), int(end-start))
	s := scanner{store: n.store, self: n.config.Self, request: request, reply: &wire.ScanReply{Count: request.Count, Limit: limit}}
	unreadCount := s.scanRange(start, end)
	n.scanBudget.charge(n.config.Host.Now(), scanEntryCost*(len(s.reply.Records)+len(s.reply.Votes))-unreadCount)
	c.reply.Scan = s.reply
}

// serveScan sends the result of evaluateScan. It defers the request if there is none,
// or if a recovery may have changed the table meanwhile.
func (n *Node) serveScan(t *turn, c *call) {
	if c.reply.Scan == nil || c.epoch != n.epoch {
		c.reply.Scan = &wire.ScanReply{}
	}
	n.reply(t, c)
}

// scanner builds the reply to one wire.ScanRequest.
type scanner struct {
	store   *store.Store
	self    coin.ServerIndex
	request *wire.ScanRequest
	reply   *wire.ScanReply
	// keystream holds the labels of the current block.
	keystream store.BlockLabels
	ids       []coin.ID
}

// scanRange scans the IDs from start up to end, and returns how many it left unread because the reply was full.
func (s *scanner) scanRange(start, end uint64) int {
	labeler := coin.NewLabeler(s.request.Key)
	for next := start; next < end; next += store.BlockSize - next%store.BlockSize {
		if len(s.reply.Records)+len(s.reply.Votes) > wire.MaxScanEntries-store.BlockSize {
			s.reply.Count = uint32(next - start)
			return int(end - next)
		}
		labeler.FillKeystream(coin.ID(next-next%store.BlockSize), s.keystream[:])
		s.scanBlock(int(next / store.BlockSize))
	}
	return 0
}

func (s *scanner) isSelected(id coin.ID, memo coin.Memo) bool {
	return s.keystream.Selects(int(id%store.BlockSize), &memo, s.request.IncludesUnlabeled)
}

func (s *scanner) scanBlock(index int) {
	s.ids = s.store.AppendLabeled(index, &s.keystream, s.request.IncludesUnlabeled, s.ids[:0])
	for _, id := range s.ids {
		state := s.store.Get(id)
		if id < s.request.Start || uint32(id-s.request.Start) >= s.request.Count {
			continue
		}
		s.reply.HasFence = s.reply.HasFence || state.Fenced
		if state.Record.Generation > 0 && s.isSelected(id, state.Record.Tag.GetMemo()) {
			s.reply.Records = append(s.reply.Records, s.buildEntry(id, state.Record, state.HasNumber, state.Number))
		}
		if state.HasVote && s.isSelected(id, state.Vote.GetMemo()) {
			s.reply.Votes = append(s.reply.Votes, s.buildEntry(id, state.GetVotedRecord(), true, state.VoteNumber))
		}
	}
}

func (s *scanner) buildEntry(id coin.ID, record quorum.Record, hasNumber bool, number coin.AuthenticityNumber) wire.ScanEntry {
	version, hash := coin.Version{Coin: id, Generation: record.Generation}, [16]byte(record.Tag.GetRoot())
	if hasNumber {
		hash = coin.HashLeaf(version, s.self, number.DeriveToken())
	}
	return wire.ScanEntry{Version: version, Fingerprint: [4]byte(hash[:]), HasNumber: hasNumber}
}
