// Package scan lists the coins whose memos match a wallet's find key, for a restore from the seed.
package scan

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// scanRate is the number of coin IDs that scans may read each second, on about a fifth of a core.
	scanRate = 32 << 20
	// scanBurst admits two restores of 60 million coins at once.
	scanBurst = 4 * scanRate
	// The times to select one coin, and to hash and send its fingerprint, in coin IDs read.
	scanSelectionCost = 16
	scanEntryCost     = 48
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

// Service answers scans. It is safe for concurrent use.
type Service struct {
	self    coin.ServerIndex
	store   *store.Store
	members *membership.Shared
	getNow  func() time.Duration
	budget  scanBudget
}

// New returns the Service of server self, with a full budget.
func New(self coin.ServerIndex, coins *store.Store, members *membership.Shared, getNow func() time.Duration) *Service {
	return &Service{self: self, store: coins, members: members, getNow: getNow}
}

// Evaluate sets c.Reply.Scan if the budget admits the scan c. It runs without
// the lock, on the goroutine of c's TCP connection, so no other connection waits for it.
func (v *Service) Evaluate(c *step.Call) {
	if v.budget.isExhausted(v.getNow()) {
		return
	}
	view := v.members.GetView()
	isServing, limit := view.Serving.Has(v.self), uint64(v.store.BlockCount())*store.BlockSize
	c.ScanEpoch = view.Epoch
	if !isServing {
		return
	}
	request := c.Request.Scan
	start := uint64(request.Start)
	end := max(min(start+uint64(request.Count), limit), start)
	v.budget.charge(v.getNow(), int(end-start))
	s := scanner{store: v.store, self: v.self, request: request, reply: &wire.ScanReply{Count: request.Count, Limit: limit}}
	unreadCount := s.scanRange(start, end)
	cost := scanSelectionCost*s.selectedCount + scanEntryCost*(len(s.reply.Records)+len(s.reply.Votes))
	v.budget.charge(v.getNow(), cost-unreadCount)
	if next := start + uint64(s.reply.Count); next < limit {
		written := uint64(v.store.FindNextBlock(int(next/store.BlockSize))) * store.BlockSize
		s.reply.EmptyCount = uint32(min(max(written, next), limit) - next)
	}
	c.Reply.Scan = s.reply
}

// Finish completes the reply to c in epoch. It defers the request if Evaluate gave
// no result, or if a recovery may have changed the table meanwhile.
func Finish(c *step.Call, epoch quorum.Epoch) {
	if c.Reply.Scan == nil || c.ScanEpoch != epoch {
		c.Reply.Scan = &wire.ScanReply{}
	}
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
	// records and votes hold the AN, or else the root, of each entry of reply.Records and reply.Votes.
	records, votes [][16]byte
	selectedCount  int
}

// scanRange scans the IDs from start up to end, and returns how many it left unread because they were never written or the reply was full.
func (s *scanner) scanRange(start, end uint64) (unreadCount int) {
	labeler := coin.NewLabeler(s.request.Key)
	for next := start; next < end; next += store.BlockSize - next%store.BlockSize {
		if s.selectedCount > wire.MaxScanEntries-store.BlockSize {
			s.reply.Count, unreadCount = uint32(next-start), unreadCount+int(end-next)
			break
		}
		written := min(max(uint64(s.store.FindNextBlock(int(next/store.BlockSize)))*store.BlockSize, next), end)
		if unreadCount, next = unreadCount+int(written-next), written; next == end {
			break
		}
		if s.request.ListsLabels {
			s.listLabels(int(next / store.BlockSize))
		} else {
			labeler.FillKeystream(coin.ID(next-next%store.BlockSize), s.keystream[:])
			s.scanBlock(int(next / store.BlockSize))
		}
		s.selectedCount = len(s.reply.Records) + len(s.reply.Votes)
	}
	if known := s.request.KnownRecords; known != nil && *known == s.request.ComputeDigest(s.reply.Records) {
		s.reply.Records = nil
	}
	if !s.request.ListsLabels {
		s.setFingerprints(s.reply.Records, s.records)
		s.setFingerprints(s.reply.Votes, s.votes)
	}
	return unreadCount
}

func (s *scanner) isSelected(id coin.ID, memo coin.Memo) bool {
	return s.keystream.Selects(int(id%store.BlockSize), &memo, s.request.IncludesUnlabeled)
}

func (s *scanner) isInRange(id coin.ID) bool {
	return id >= s.request.Start && uint32(id-s.request.Start) < s.request.Count
}

// listLabels adds every record and vote of block index.
func (s *scanner) listLabels(index int) {
	s.ids = s.store.AppendUsed(index, s.ids[:0])
	s.reply.Records = slices.Grow(s.reply.Records, len(s.ids))
	for _, id := range s.ids {
		if !s.isInRange(id) {
			continue
		}
		state := s.store.Get(id)
		if s.reply.HasFence = s.reply.HasFence || state.Fenced; state.Record.Generation > 0 {
			s.reply.Records = append(s.reply.Records, buildLabelEntry(id, state.Record))
		}
		if state.HasVote {
			s.reply.Votes = append(s.reply.Votes, buildLabelEntry(id, state.GetVotedRecord()))
		}
	}
}

func buildLabelEntry(id coin.ID, record quorum.Record) wire.ScanEntry {
	entry := wire.ScanEntry{Version: coin.Version{Coin: id, Generation: record.Generation}}
	binary.LittleEndian.PutUint32(entry.Fingerprint[:], uint32(record.Tag.GetMemo().GetLabel()))
	return entry
}

func (s *scanner) scanBlock(index int) {
	s.ids = s.store.AppendLabeled(index, &s.keystream, s.request.IncludesUnlabeled, s.ids[:0])
	for _, id := range s.ids {
		state := s.store.Get(id)
		if !s.isInRange(id) {
			continue
		}
		s.reply.HasFence = s.reply.HasFence || state.Fenced
		if state.Record.Generation > 0 && s.isSelected(id, state.Record.Tag.GetMemo()) {
			entry, source := buildEntry(id, state.Record, state.Number, state.HasNumber)
			s.reply.Records, s.records = append(s.reply.Records, entry), append(s.records, source)
		}
		//safeguard:false scan-lists-votes state.HasVote
		//safeguard:replace scan-lists-votes-without-an HasVote => HasVoteNumber
		if state.HasVote && s.isSelected(id, state.Vote.GetMemo()) {
			number, hasNumber := state.GetVoteNumber()
			entry, source := buildEntry(id, state.GetVotedRecord(), number, hasNumber)
			s.reply.Votes, s.votes = append(s.reply.Votes, entry), append(s.votes, source)
		}
	}
}

// buildEntry returns the entry of record, and the source of its fingerprint: number, or else the root.
func buildEntry(id coin.ID, record quorum.Record, number coin.AuthenticityNumber, hasNumber bool) (wire.ScanEntry, [16]byte) {
	entry := wire.ScanEntry{Version: coin.Version{Coin: id, Generation: record.Generation}, HasNumber: hasNumber}
	if hasNumber {
		return entry, number
	}
	return entry, record.Tag.GetRoot()
}

func (s *scanner) setFingerprints(entries []wire.ScanEntry, sources [][16]byte) {
	for index := range entries {
		entry, hash := &entries[index], sources[index]
		if entry.HasNumber {
			hash = coin.HashLeaf(entry.Version, s.self, coin.AuthenticityNumber(hash).DeriveToken())
		}
		entry.Fingerprint = [4]byte(hash[:])
	}
}
