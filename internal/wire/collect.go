package wire

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
)

const (
	// MinCollectSize is the size to which an OpCollect is padded, so that MaxAmplification leaves room for every issuer's ticket.
	MinCollectSize = 384
	// MaxRepairWait is the longest expected wait of a fix at which a relay still collects tickets.
	MaxRepairWait = ticket.TTL / 3
	// RoundTripUnit is coarse, since each change of a RepairStatus is sent to every peer.
	RoundTripUnit = 8 * time.Millisecond
)

// Collect is the part of an OpCollect besides its target and coins.
type Collect struct {
	// Notice is the RepairNotice.ID that the request answers, or 0.
	Notice uint32
	// Holders holds the servers that have the AN of every coin, as far as the wallet knows.
	Holders quorum.Set
	// AsksAll asks for every issuer's ticket, because a fix with a bare quorum has failed.
	AsksAll bool
	// RoundTrip is the wallet's estimate of its own, or 0. The relay takes the excess of an answer's delay over it as queueing.
	RoundTrip time.Duration
}

// CollectState is what a relay has done with an OpCollect.
type CollectState uint8

// The states of an OpCollect.
const (
	// CollectWaiting means that the request or its fix is queued.
	CollectWaiting CollectState = iota
	// CollectTicketed means that the relay awaits the fix for the tickets of the reply.
	CollectTicketed
	// CollectUnreachable means that the relay cannot reach the target and a quorum of its issuers.
	CollectUnreachable
)

// CollectReply answers an OpCollect and each repetition of it. A relay also sends it unasked while it awaits the fix.
type CollectReply struct {
	State CollectState
	// Wait is how long the relay's next message may take beyond the wallet's round trips.
	Wait time.Duration
	// Relays belongs to CollectUnreachable, and holds the servers that can reach the target.
	Relays quorum.Set

	// The other fields belong to CollectTicketed. The fix repeats Repair, Collection and SentAt in its BundleHeader.
	// A new Collection means that the earlier tickets are void.
	Repair     uint64
	Collection uint32
	// SentAt is the low 16 bits of the relay's clock, in milliseconds.
	SentAt uint16
	Epoch  quorum.Epoch
	// Answered holds the issuers of Tickets, and those that refused every coin.
	Answered quorum.Set
	Tickets  []BoxedTicket
	// Roots holds one issuer's roots of the first coins, or zeros. They spare the wallet its Merkle trees,
	// and are right if a quorum's boxes open under them.
	Roots []coin.Root
}

// BoxedTicket is a Ticket whose MAC is in Box.
type BoxedTicket struct {
	Issuer          coin.ServerIndex
	Process, Expiry uint32
	Box             ticket.Box
	Omitted         []uint16
}

// IssueRequest asks an issuer for one ticket over each of several lists of coins.
type IssueRequest struct {
	Exchange
	Target coin.ServerIndex
	// RootIssuer is the one issuer that adds IssueReply.Roots.
	RootIssuer coin.ServerIndex
	// Coins is the concatenation of the lists, and Lengths has the length of each.
	Coins   []coin.Version
	Lengths []uint16
}

// IssueReply answers IssueRequest.
type IssueReply struct {
	Exchange
	// Process is the issuer's Heartbeat.Process.
	Process uint64
	Expiry  uint32
	// Boxes has an element for each list, which is zero if every coin is refused.
	// It is empty if the issuer does not serve in the epoch of the request.
	Boxes []ticket.Box
	// Refused lists, ascending, the indexes of the coins that do not pass.
	Refused []uint16
	// Roots is empty, or has an element for each coin, which is zero if the coin is refused.
	Roots []coin.Root
}

// RepairStatus is what a server tells one peer about its roles in repair.
type RepairStatus struct {
	// Process and Epoch are the sender's, and Issuers holds the servers whose tickets it can check.
	Process uint64
	Epoch   quorum.Epoch
	Issuers quorum.Set
	// ServingDelay estimates the time until the sender serves.
	ServingDelay time.Duration
	// RoundTrips holds the sender's round trip to each issuer, in RoundTripUnit.
	RoundTrips [coin.MaxServers]uint8
	// Allowance is how many coins the receiver may have in unanswered fixes at the sender, which may be in catch-up.
	Allowance uint32

	// Targets holds the servers for which the sender relays repairs, and HeldCoins counts the coins of its unanswered fixes for the receiver.
	Targets   quorum.Set
	HeldCoins uint32
	// IsBacklogged means that repairs wait for the sender's pacer or allowance.
	IsBacklogged bool
	// LaggingGroups asks idle peers to start the repairs of that many of the last groups of the sender's subscribers.
	// ClaimedGroups is the number of the receiver's groups for which the sender does so.
	LaggingGroups, ClaimedGroups uint8
}

func (m *Collect) code(c *codec) {
	codeFixed(c, &m.Notice, 4)
	codeVarint(c, &m.Holders)
	c.codeFlags(&m.AsksAll)
	c.codeMilliseconds(&m.RoundTrip)
}

func (m *CollectReply) code(c *codec) {
	codeVarint(c, &m.State)
	c.codeMilliseconds(&m.Wait)
	if codeVarint(c, &m.Relays); m.State != CollectTicketed {
		return
	}
	codeFixed(c, &m.Repair, 8)
	codeFixed(c, &m.Collection, 4)
	codeFixed(c, &m.SentAt, 2)
	codeFixed(c, &m.Epoch, 8)
	codeVarint(c, &m.Answered)
	codeLength(c, &m.Tickets, coin.MaxServers)
	var expiry uint32
	for index := range m.Tickets {
		boxed := &m.Tickets[index]
		c.codeTicketHeader(&boxed.Issuer, &boxed.Expiry, &expiry, &boxed.Omitted, MaxRequestCoins)
		codeFixed(c, &boxed.Process, 4)
		c.codeBytes(boxed.Box[:])
	}
	c.codeRoots(&m.Roots, MaxRequestCoins)
}

func (c *codec) codeRoots(roots *[]coin.Root, limit int) {
	codeLength(c, roots, limit)
	for index := range *roots {
		c.codeBytes((*roots)[index][:])
	}
}

// SetRoots sets m.Roots to as many of roots as keep ComputeMaxPacketSize within maxSize.
func (m *CollectReply) SetRoots(roots []coin.Root, maxSize int) {
	m.Roots = nil
	m.Roots = roots[:min(len(roots), max(maxSize-m.ComputeMaxPacketSize(), 0)/len(coin.Root{}))]
}

// ComputeMaxPacketSize bounds the packet that carries m, in bytes.
func (m *CollectReply) ComputeMaxPacketSize() int {
	const emptySize = 97
	return emptySize + m.computeMaxTicketsSize()
}

func (m *CollectReply) computeMaxTicketsSize() int {
	const ticketSize = 39
	size := ticketSize*len(m.Tickets) + len(coin.Root{})*len(m.Roots)
	for index := range m.Tickets {
		if omitted := m.Tickets[index].Omitted; len(omitted) > 0 {
			size += len(omitted) + int(omitted[len(omitted)-1])/64
		}
	}
	return size
}

func (*IssueRequest) getKind() uint8 { return kindIssueRequest }
func (*IssueReply) getKind() uint8   { return kindIssueReply }

func (m *IssueRequest) code(c *codec) {
	m.Exchange.code(c)
	c.codeServer(&m.Target)
	c.codeServer(&m.RootIssuer)
	codeLength(c, &m.Coins, MaxCheckedCoins)
	for index := range m.Coins {
		codeVarint(c, &m.Coins[index].Coin)
		codeVarint(c, &m.Coins[index].Generation)
	}
	codeLength(c, &m.Lengths, len(m.Coins))
	coinCount := 0
	for index := range m.Lengths {
		codeVarint(c, &m.Lengths[index])
		coinCount += int(m.Lengths[index])
	}
	c.require(coinCount == len(m.Coins))
}

func (m *IssueReply) code(c *codec) {
	m.Exchange.code(c)
	codeFixed(c, &m.Process, 8)
	codeVarint(c, &m.Expiry)
	codeLength(c, &m.Boxes, MaxCheckedCoins)
	for index := range m.Boxes {
		c.codeBytes(m.Boxes[index][:])
	}
	c.codeIndexes(&m.Refused, MaxCheckedCoins)
	c.codeRoots(&m.Roots, MaxCheckedCoins)
}

func (m *RepairStatus) code(c *codec) {
	codeFixed(c, &m.Process, 8)
	codeFixed(c, &m.Epoch, 8)
	codeVarint(c, &m.Issuers)
	c.codeMilliseconds(&m.ServingDelay)
	codeVarint(c, &m.Allowance)
	codeVarint(c, &m.Targets)
	codeVarint(c, &m.HeldCoins)
	hasRoundTrips := m.RoundTrips != [coin.MaxServers]uint8{}
	hasGroups := m.LaggingGroups|m.ClaimedGroups != 0
	c.codeFlags(&m.IsBacklogged, &hasGroups, &hasRoundTrips)
	if hasGroups {
		codeFixed(c, &m.LaggingGroups, 1)
		codeFixed(c, &m.ClaimedGroups, 1)
	}
	if hasRoundTrips {
		c.codeBytes(m.RoundTrips[:])
	}
}
