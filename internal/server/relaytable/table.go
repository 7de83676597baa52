// Package relaytable is a server's side of the links of separate relays, of all operators. It admits only repair
// traffic from them, counts an operator's relays as part of that operator, and refers wallets to its own.
// Start with [New].
package relaytable

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// Connection describes the authenticated connection of a relay with a valid certificate.
type Connection struct {
	// Operator is the server that has signed the certificate, which names the other fields up to Expiry.
	Operator               coin.ServerIndex
	Key                    ed25519.PublicKey
	Address, StatusAddress netip.AddrPort
	Expiry                 time.Time
	// Send has the contract of server.Driver.SendPeer. Close ends the connection, and must not block.
	Send  func(message []byte, urgent bool)
	Close func()
}

// Table holds the links. It is safe for concurrent use, but calls of Tick must not overlap.
type Table struct {
	self    coin.ServerIndex
	network relay.Network

	// mutex orders the changes of links, which has a slot for each relay of each operator, and of all.
	// It also guards each link's Expiry.
	mutex sync.Mutex
	links [coin.MaxServers][wire.MaxRelaysPerServer]atomic.Pointer[Link]
	// all lists the elements of links that are not nil. A stored list is never modified.
	all atomic.Pointer[[]*Link]
}

// New returns the empty Table of server self. It uses only the clock of network.
func New(self coin.ServerIndex, network relay.Network) *Table {
	t := &Table{self: self, network: network}
	t.all.Store(new([]*Link))
	return t
}

// AddLink returns the link of connection, and closes any earlier one of its key.
// It fails if the operator already has wire.MaxRelaysPerServer other relays.
func (t *Table) AddLink(connection Connection) (*Link, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slots, chosen := &t.links[connection.Operator], -1
	for index := range slots {
		link := slots[index].Load()
		if link != nil && link.Key.Equal(connection.Key) {
			link.Close()
			chosen = index
			break
		}
		if link == nil && chosen < 0 {
			chosen = index
		}
	}
	if chosen < 0 {
		return nil, fmt.Errorf("server %d already has the maximum of %d relays", connection.Operator, len(slots))
	}
	link := &Link{Connection: connection, slot: uint8(chosen + 1), heardAt: t.network.Now()}
	link.frames = relay.NewSeparateLink(t.network, connection.Send)
	slots[chosen].Store(link)
	t.listLinks()
	return link, nil
}

// RemoveLink follows the end of the connection of link.
func (t *Table) RemoveLink(link *Link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.links[link.Operator][link.slot-1].CompareAndSwap(link, nil)
	t.listLinks()
}

// SetExpiry follows a renewal of the certificate of link.
func (t *Table) SetExpiry(link *Link, expiry time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link.Expiry = expiry
}

// listLinks updates all. The caller holds the mutex.
func (t *Table) listLinks() {
	var all []*Link
	for operator := range t.links {
		for index := range t.links[operator] {
			if link := t.links[operator][index].Load(); link != nil {
				all = append(all, link)
			}
		}
	}
	t.all.Store(&all)
}

// SendFixReply implements relay.SeparateRelays. A relay that has taken over the slot cannot open reply.
func (t *Table) SendFixReply(path *route.Route, reply wire.RelayedFrame) {
	if link := t.links[path.Peer][path.RelaySlot-1].Load(); link != nil {
		link.frames.SendFrames(reply)
	}
}

// Summary is what the live relays of each operator have reported. No relay has a word of its own beyond it.
type Summary struct {
	// Operators holds the servers with a live relay.
	Operators quorum.Set
	// HeldCoins sums the coins of each operator's unanswered fixes for this server.
	HeldCoins [coin.MaxServers]uint64
	// Ready holds the IDs of each operator's relays that serve wallets, and 0 for the other slots.
	Ready [coin.MaxServers][wire.MaxRelaysPerServer]uint32
	// IsBacklogged is true if it is for any relay of this server, and LaggingGroups is the highest of theirs.
	IsBacklogged  bool
	LaggingGroups uint8

	// live holds the live links, and heldCoins the count of each.
	live      []*Link
	heldCoins []uint32
}

// Summarize returns the Summary at now.
func (t *Table) Summarize(now time.Duration) (summary Summary) {
	for _, link := range *t.all.Load() {
		status, isLive := link.getStatus(now)
		if !isLive {
			continue
		}
		repair := link.frames.GetDelay().Repair
		summary.live, summary.heldCoins = append(summary.live, link), append(summary.heldCoins, repair.HeldCoins)
		summary.Operators = summary.Operators.With(link.Operator)
		summary.HeldCoins[link.Operator] += uint64(repair.HeldCoins)
		if status.IsReady {
			summary.Ready[link.Operator][link.slot-1] = status.ID
		}
		if link.Operator == t.self {
			summary.IsBacklogged = summary.IsBacklogged || repair.IsBacklogged
			summary.LaggingGroups = max(summary.LaggingGroups, repair.LaggingGroups)
		}
	}
	return summary
}

// Announcement is what a server tells the relays in one Tick.
type Announcement struct {
	Queueing time.Duration
	// Status lacks the Allowance. Allowances has that of each operator, and ServerHeldCoins counts
	// the coins that the operator's server holds itself.
	Status                      wire.RepairStatus
	Allowances, ServerHeldCoins [coin.MaxServers]uint32
	Overload                    wire.OverloadStatus
	// ClaimedGroups holds that field of Status for each operator.
	ClaimedGroups [coin.MaxServers]uint8
	// View is only for this server's relays. Its Clock is current.
	View *wire.RelayView
}

// Tick divides each operator's allowance among its server and the relays of summary, and writes to the links.
// It returns the servers' parts.
func (t *Table) Tick(summary *Summary, announcement *Announcement, now time.Duration) [coin.MaxServers]uint32 {
	serverAllowances := announcement.Allowances
	for start, end := 0, 0; start < len(summary.live); start = end {
		operator := summary.live[start].Operator
		for end < len(summary.live) && summary.live[end].Operator == operator {
			end++
		}
		shares := divideAllowance(announcement.Allowances[operator],
			append(slices.Clone(summary.heldCoins[start:end]), announcement.ServerHeldCoins[operator]))
		serverAllowances[operator] = shares[end-start]
		for index, link := range summary.live[start:end] {
			status := announcement.Status
			status.Allowance, status.ClaimedGroups = shares[index], announcement.ClaimedGroups[operator]
			link.frames.Announce(announcement.Queueing, status, announcement.Overload)
			if operator == t.self {
				link.sendView(announcement.View, now)
			}
			link.frames.Tick(now)
		}
	}
	return serverAllowances
}

// divideAllowance divides allowance among holders of heldCoins coins each, in proportion to those. Each gets
// at least half of an equal share, so that a false count slows the operator's other relays and stops none.
func divideAllowance(allowance uint32, heldCoins []uint32) []uint32 {
	shares, totalCount := make([]uint32, len(heldCoins)), uint64(0)
	if allowance == 0 {
		return shares
	}
	for _, count := range heldCoins {
		totalCount += uint64(count)
	}
	holderCount := uint64(len(heldCoins))
	spareShare := (uint64(allowance) - min(totalCount, uint64(allowance))) / holderCount
	for index, count := range heldCoins {
		share := uint64(allowance)*uint64(count)/max(totalCount, uint64(allowance)) + spareShare
		shares[index] = uint32(max(share, uint64(allowance)/(2*holderCount), 1))
	}
	return shares
}

// Description is what a server knows of one of its own relays. It holds no secret.
type Description struct {
	Address       netip.AddrPort `json:"address"`
	StatusAddress netip.AddrPort `json:"status_address"`
	Expiry        time.Time      `json:"certificate_expiry"`
	// IsReady means that the server refers wallets to the relay.
	IsReady       bool `json:"ready"`
	LinkedServers int  `json:"linked_servers"`
	Subscribers   int  `json:"subscribers"`
}

// DescribeRelays returns this server's linked relays, and the number of links of all operators.
func (t *Table) DescribeRelays() (own []Description, linkCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	all, now := *t.all.Load(), t.network.Now()
	for _, link := range all {
		if status, isLive := link.getStatus(now); link.Operator == t.self {
			own = append(own, Description{
				Address: link.Address, StatusAddress: link.StatusAddress, Expiry: link.Expiry,
				IsReady: isLive && status.IsReady, LinkedServers: status.Linked.Len(),
				Subscribers: int(status.Subscribers),
			})
		}
	}
	return own, len(all)
}
