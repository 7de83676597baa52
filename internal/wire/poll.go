package wire

import (
	"math/bits"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// PollInterval is the longest time between a wallet's polls of each of its two
	// servers. It is below the 30 s after which many NATs drop a UDP mapping.
	PollInterval = 25 * time.Second
	// SubscriptionTTL is how long a server may push further replies to an OpPoll. It outlasts one lost poll.
	SubscriptionTTL = 55 * time.Second
	// MaxJournalLag is how long a server may take to store a poll for its next process.
	MaxJournalLag = 3 * time.Second
	// MinPollSize is the size to which a poll is padded, so that MaxAmplification leaves room for pushes.
	MinPollSize = 256
	// MaxRecentCoins is the most coins that a poll lists.
	MaxRecentCoins = 8
	// EmptyNoticeSize bounds the packet of a Notice without lists, and NoticeItemSize an element without its
	// tickets or frame, in bytes.
	EmptyNoticeSize, NoticeItemSize = 92, 18
	// MaxSmallRepairCoins is the most coins that a wallet repairs by datagrams and through one relay.
	MaxSmallRepairCoins = 64
)

// Poll starts or renews a subscription, and says which repairs the wallet may have.
type Poll struct {
	// Subscriber tells apart the running copies of a wallet. Sequence grows with each poll of one.
	Subscriber, Sequence uint32
	// Partner is the wallet's other server. A backup subscription gets notices only once that has lost its own.
	IsBackup bool
	Partner  coin.ServerIndex
	// IsKeepalive asks for no reply, unless the server has news.
	IsKeepalive bool
	// IsLarge means that the wallet has more than MaxSmallRepairCoins coins.
	IsLarge bool
	// Pending holds the targets for which the wallet awaits a RepairNotice, and Busy those on which it repairs.
	Pending, Busy quorum.Set
	// Handled holds each server's highest incarnation number whose horizon the wallet has applied.
	Handled [coin.MaxServers]uint32
	Stamps  Stamps
	// Cookie is that of the server's latest answer, or 0. It proves the wallet's address.
	Cookie uint32
	// Recent holds the coins that the wallet has received last, newest first.
	// It is a standing request for their tickets.
	Recent []RecentCoin
	// AcceptsReferral lets the server answer with a Referral.
	AcceptsReferral bool
	// PartnerRelay is the Referral.Relay that has the wallet's primary subscription, in a backup's poll, or 0.
	PartnerRelay uint32
}

// RecentCoin is a held coin, and the stamp of its votes.
type RecentCoin struct {
	coin.Version
	Stamp replica.Stamp
}

// Stamps bounds when servers stored the ANs of one coin, or of a whole wallet.
type Stamps struct {
	// Vote applies to every server, and Repair also to those of Repaired.
	Vote, Repair replica.Stamp
	Repaired     quorum.Set
}

// IsAtRisk reports whether a recovery of server with horizon may have lost an AN.
func (s Stamps) IsAtRisk(server coin.ServerIndex, horizon replica.Stamp) bool {
	//safeguard:false repair-stamp-counts s.Repaired.Has(server) && s.Repair >= horizon
	return s.Vote >= horizon || s.Repaired.Has(server) && s.Repair >= horizon
}

// Merge returns the bounds that cover both s and other.
func (s Stamps) Merge(other Stamps) Stamps {
	return Stamps{max(s.Vote, other.Vote), max(s.Repair, other.Repair), s.Repaired | other.Repaired}
}

// Notice answers a Poll, or is pushed later. It is a hint: it decides when a wallet repairs,
// never whether a fix is accepted.
type Notice struct {
	// Serving holds the servers that serve.
	Serving quorum.Set
	// IsSubscribed is false if the poll proved no coin, or the server has no room. Nothing is pushed then.
	IsSubscribed bool
	// NeedsPoll means that the server has restarted, or has otherwise lost the subscription or its address.
	// The wallet declines Repairs and polls.
	NeedsPoll bool
	// IsPushed means that the notice is not the answer to a poll.
	IsPushed bool
	// Sequence is that of the latest poll.
	Sequence   uint32
	Recoveries []Recovery
	Repairs    []RepairNotice
	// QueueDelay estimates how long the wallet waits for a RepairNotice that it did not get.
	QueueDelay time.Duration
	// Cookie, if not 0, is for the next poll.
	Cookie uint32
	// Results holds the targets' replies to the fixes for pushed tickets, and Held the targets whose replies are
	// still to come. A pushed notice has neither.
	Results []FixResult
	Held    quorum.Set
	// IsPartnerRelayLost means that the server has no link to a ready Poll.PartnerRelay.
	IsPartnerRelayLost bool
	// IsClaimed means that the wallet's backup has taken over the repair of this pushed notice, and still serves.
	IsClaimed bool
	// Referral, if not nil, replaces the subscription. The answer then has only Serving, Sequence and Recoveries.
	Referral *Referral
}

// FixResult is the sealed reply of Target to a fix.
type FixResult struct {
	Target coin.ServerIndex
	Frame  []byte
}

// ComputeMaxPacketSize bounds the packet that carries n, in bytes.
func (n *Notice) ComputeMaxPacketSize() int {
	const maxVersionSize, ticketsOverhead = 10, 40
	size := EmptyNoticeSize + NoticeItemSize*(len(n.Repairs)+len(n.Results))
	// After a reboot of all servers, a bound for their 25 recoveries would leave no room for pushes.
	for _, recovery := range n.Recoveries {
		size++
		for _, value := range [...]uint32{recovery.From, recovery.To, uint32(recovery.Horizon)} {
			size += bits.Len32(value)/7 + 1
		}
	}
	for index := range n.Repairs {
		if repair := &n.Repairs[index]; repair.Tickets != nil {
			size += ticketsOverhead + maxVersionSize*len(repair.Coins) + repair.Tickets.computeMaxTicketsSize()
		}
	}
	for index := range n.Results {
		size += len(n.Results[index].Frame)
	}
	return size
}

// Recovery says that Server has lost no AN with a stamp below Horizon in its incarnations above From and up to To.
type Recovery struct {
	Server   coin.ServerIndex
	From, To uint32
	Horizon  replica.Stamp
}

// RepairNotice tells a wallet to begin its repairs on Target. It is repeated until the wallet
// answers with a fix or an OpCollect, or declines it.
type RepairNotice struct {
	// ID is random and not 0. A wallet proves its address by repeating it.
	ID     uint32
	Target coin.ServerIndex
	// Relays holds the servers that can reach Target.
	Relays quorum.Set
	// Wait is how long the answer to an OpCollect may take beyond the wallet's round trips.
	Wait time.Duration
	// Tickets is nil, or covers each of Coins with a quorum. Those are ascending,
	// and from Poll.Recent or from ballots.
	Coins   []coin.Version
	Tickets *CollectReply
}

func (p *Poll) code(c *codec) {
	codeFixed(c, &p.Subscriber, 4)
	codeVarint(c, &p.Sequence)
	hasPartnerRelay := p.PartnerRelay != 0
	c.codeFlags(&p.IsBackup, &p.IsKeepalive, &p.IsLarge, &p.AcceptsReferral, &hasPartnerRelay)
	c.codeServer(&p.Partner)
	codeVarint(c, &p.Pending)
	codeVarint(c, &p.Busy)
	for server := range p.Handled {
		codeVarint(c, &p.Handled[server])
	}
	codeVarint(c, &p.Stamps.Vote)
	codeVarint(c, &p.Stamps.Repair)
	codeVarint(c, &p.Stamps.Repaired)
	codeFixed(c, &p.Cookie, 4)
	codeLength(c, &p.Recent, MaxRecentCoins)
	for index := range p.Recent {
		recent := &p.Recent[index]
		codeVarint(c, &recent.Coin)
		codeVarint(c, &recent.Generation)
		codeVarint(c, &recent.Stamp)
	}
	if hasPartnerRelay {
		codeFixed(c, &p.PartnerRelay, 4)
	}
}

func (n *Notice) code(c *codec) {
	codeVarint(c, &n.Serving)
	hasReferral := n.Referral != nil
	c.codeFlags(&n.IsSubscribed, &n.NeedsPoll, &n.IsPushed, &n.IsPartnerRelayLost, &n.IsClaimed, &hasReferral)
	codeVarint(c, &n.Sequence)
	codeLength(c, &n.Recoveries, coin.MaxServers)
	for index := range n.Recoveries {
		recovery := &n.Recoveries[index]
		c.codeServer(&recovery.Server)
		codeVarint(c, &recovery.From)
		codeVarint(c, &recovery.To)
		codeVarint(c, &recovery.Horizon)
	}
	codeLength(c, &n.Repairs, coin.MaxServers)
	for index := range n.Repairs {
		n.Repairs[index].code(c)
	}
	c.codeMilliseconds(&n.QueueDelay)
	codeFixed(c, &n.Cookie, 4)
	codeVarint(c, &n.Held)
	codeLength(c, &n.Results, coin.MaxServers)
	for index := range n.Results {
		result := &n.Results[index]
		c.codeServer(&result.Target)
		codeLength(c, &result.Frame, MaxDatagramSize)
		c.codeBytes(result.Frame)
	}
	if hasReferral {
		if c.decoding {
			n.Referral = new(Referral)
		}
		n.Referral.code(c)
	}
}

func (n *RepairNotice) code(c *codec) {
	codeFixed(c, &n.ID, 4)
	c.codeServer(&n.Target)
	codeVarint(c, &n.Relays)
	c.codeMilliseconds(&n.Wait)
	codeLength(c, &n.Coins, MaxRecentCoins)
	for index := range n.Coins {
		version := &n.Coins[index]
		codeVarint(c, &version.Coin)
		codeVarint(c, &version.Generation)
		c.require(index == 0 || n.Coins[index-1].Coin < version.Coin)
	}
	if len(n.Coins) > 0 {
		if c.decoding {
			n.Tickets = new(CollectReply)
		}
		n.Tickets.code(c)
	}
}

// codeMilliseconds codes a duration of up to 285 years, rounded down to milliseconds.
func (c *codec) codeMilliseconds(duration *time.Duration) {
	milliseconds := uint64(duration.Milliseconds())
	codeVarint(c, &milliseconds)
	if c.require(milliseconds < 9e12); c.decoding {
		*duration = time.Duration(milliseconds) * time.Millisecond
	}
}
