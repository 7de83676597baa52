package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

const (
	// checkTimeout, beyond the round trip, ends a batch whose issuer is live but does not answer.
	checkTimeout = 3 * time.Second
	// batchInterval is the least time between two batches, since each costs a message each way on every link.
	batchInterval = 25 * time.Millisecond
	// maxPendingCoins bounds the coins of the fixes that wait for Submit or for their issuers.
	maxPendingCoins = 3 << 17
)

// PeerSender sends a message to a peer, with the contract of server.Driver.
type PeerSender interface {
	SendPeer(peer coin.ServerIndex, message []byte, urgent bool)
}

// Target collects fixes into batches, and asks each issuer once per batch.
// Calls of Submit, HandleVerdicts and Tick must not overlap. The other methods are safe for concurrent use.
type Target struct {
	self  coin.ServerIndex
	size  quorum.Size
	peers PeerSender

	pendingCoinCount, invalidTicketCount atomic.Int64

	nextID uint64
	sentAt time.Duration
	queued []*Fix
	// batches holds those that wait for an issuer, oldest first.
	batches []*batch
	// builder and checks are scratch space.
	builder batchBuilder
	checks  [coin.MaxServers][]coin.Version
}

// NewTarget returns the Target of server self. firstID is random, so that replies to an earlier process match no batch.
func NewTarget(self coin.ServerIndex, size quorum.Size, peers PeerSender, firstID uint64) *Target {
	return &Target{self: self, size: size, peers: peers, nextID: firstID}
}

// DeriveShares returns the shares that header names, or false unless they are of a quorum of known issuers.
func (t *Target) DeriveShares(shares *channel.Shares, header *channel.Header, view *membership.View) bool {
	shares.Target, shares.Version, shares.Issuers = t.self, coin.Version{Coin: header.KeyCoin, Generation: header.Generation}, header.Issuers
	//safeguard:false ticket-key-needs-quorum-of-shares header.Issuers.Len() < t.size.Quorum()
	if header.Issuers&^t.size.All() != 0 || header.Issuers.Len() < t.size.Quorum() {
		return false
	}
	for issuer := range header.Issuers.Members() {
		if view.Keys[issuer] == nil {
			return false
		}
		view.Keys[issuer].WriteShare(&shares.Values[issuer], view.Epoch, shares.Version)
	}
	return true
}

// VerifyFix returns the Fix of request, which must be passed to Submit, or nil if too many are pending. claims is scratch space.
func (t *Target) VerifyFix(request *wire.Request, view *membership.View, claims *ticket.Claims) *Fix {
	if t.pendingCoinCount.Load() >= maxPendingCoins {
		return nil
	}
	fix := newFix(request, view, claims)
	t.pendingCoinCount.Add(int64(len(fix.coins)))
	if invalidCount := len(request.Tickets) - fix.issuers.Len(); invalidCount > 0 {
		t.invalidTicketCount.Add(int64(invalidCount))
	}
	return fix
}

// Submit queues fixes, and appends to decided those with too few valid tickets.
func (t *Target) Submit(decided, fixes []*Fix, now time.Duration) []*Fix {
	for _, fix := range fixes {
		//safeguard:replace fix-needs-quorum-of-issuers-2 fix.issuers.Len() < t.size.Quorum() => fix.issuers.Len() == 0
		if fix.issuers.Len() < t.size.Quorum() {
			t.pendingCoinCount.Add(-int64(len(fix.coins)))
			decided = append(decided, fix)
			continue
		}
		fix.waiting, t.queued = fix.issuers, append(t.queued, fix)
	}
	t.sendQueued(now)
	return decided
}

// sendQueued asks each issuer whether it still stands by its tickets of the queued fixes.
func (t *Target) sendQueued(now time.Duration) {
	var fixes []*Fix
	if len(t.queued) > 0 && now-t.sentAt >= batchInterval {
		fixes, t.queued, t.sentAt = t.queued, make([]*Fix, 0, len(t.queued)), now
	}
	for len(fixes) > 0 {
		b := t.builder.buildBatch(fixes, now)
		fixes = fixes[len(b.entries):]
		issuers := b.waiting
		t.nextID++
		b.id, t.batches = t.nextID, append(t.batches, b)
		b.listChecks(&t.checks)
		for issuer := range issuers.Members() {
			t.peers.SendPeer(issuer, wire.EncodePeerMessage(&wire.TicketCheck{ID: b.id, Coins: t.checks[issuer]}), true)
		}
	}
}

// HandleVerdicts counts the reply of issuer from, and appends the fixes that it decides to decided.
// It returns when the issuer was asked, or 0 if reply matches no batch.
func (t *Target) HandleVerdicts(decided []*Fix, from coin.ServerIndex, reply *wire.TicketCheckReply) ([]*Fix, time.Duration) {
	var b *batch
	if index := slices.IndexFunc(t.batches, func(b *batch) bool { return b.id == reply.ID }); index >= 0 {
		b = t.batches[index]
	}
	if b == nil {
		return decided, 0
	}
	if !b.waiting.Has(from) {
		return decided, 0
	}
	b.waiting = b.waiting.Without(from)
	b.answered, b.verdicts[from] = b.answered.With(from), verdict{reply.Epoch, reply.Process, reply.Uptime}
	b.markRefusals(from, reply.Refused)
	for index := range b.entries {
		// A fix is read only once it can be decided, since each read is a cache miss.
		//safeguard:true fix-needs-quorum-of-issuers-3 t.size
		if entry := &b.entries[index]; entry.fix != nil && entry.issuers.Has(from) && (entry.issuers&b.answered).Len() >= t.size.Quorum() {
			if entry.fix.countVerdicts(&b.verdicts, b.answered, b.sentAt); entry.fix.isDecided(t.size) {
				decided = t.decide(decided, entry)
			}
		}
	}
	return decided, b.sentAt
}

func (t *Target) decide(decided []*Fix, entry *batchEntry) []*Fix {
	t.pendingCoinCount.Add(-int64(len(entry.fix.coins)))
	decided, entry.fix = append(decided, entry.fix), nil
	return decided
}

// Tick sends the queued fixes. It ends the batches that
// wait for no live issuer or have timed out, and appends their undecided fixes to decided.
// roundTrip is the median of the peers, so that no faulty one extends the wait.
func (t *Target) Tick(decided []*Fix, live quorum.Set, roundTrip, now time.Duration) []*Fix {
	t.sendQueued(now)
	t.batches = slices.DeleteFunc(t.batches, func(b *batch) bool {
		if b.waiting&live != 0 && now-b.sentAt < checkTimeout+roundTrip {
			return false
		}
		b.waiting = 0
		for index := range b.entries {
			if entry := &b.entries[index]; entry.fix != nil {
				entry.fix.countVerdicts(&b.verdicts, b.answered, b.sentAt)
				decided = t.decide(decided, entry)
			}
		}
		return true
	})
	return decided
}

// GetCounts returns the coins that wait for Submit or for their issuers, and the total of tickets that failed verification.
func (t *Target) GetCounts() (pendingCoinCount int, invalidTicketCount uint64) {
	return int(t.pendingCoinCount.Load()), uint64(t.invalidTicketCount.Load())
}
