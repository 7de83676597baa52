package wire

import (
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
	// MaxSmallRepairCoins is the most coins that a wallet repairs by datagrams and through one relay.
	MaxSmallRepairCoins = 64
)

// Poll starts or renews a subscription, and says which repairs the wallet may have.
type Poll struct {
	// Subscriber tells apart the running copies of a wallet. Sequence grows with each poll of one.
	Subscriber, Sequence uint32
	// Partner is the wallet's other server. A backup subscription gets grants only once that has lost its own.
	IsBackup bool
	Partner  coin.ServerIndex
	// IsKeepalive asks for no reply.
	IsKeepalive bool
	// IsLarge means that the wallet has more than MaxSmallRepairCoins coins.
	IsLarge bool
	// Pending holds the targets for which the wallet awaits a grant, and Busy those on which it repairs.
	Pending, Busy quorum.Set
	// Handled holds each server's highest incarnation number whose horizon the wallet has applied.
	Handled [coin.MaxServers]uint32
	Stamps  Stamps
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

// Notice answers a Poll, or is pushed later. It is a hint: it decides when a wallet repairs, never whether a fix is accepted.
type Notice struct {
	// Serving holds the servers that serve.
	Serving quorum.Set
	// IsSubscribed is false if the poll proved no coin, or the server has no room. No grant follows then.
	IsSubscribed bool
	// NeedsPoll means that the server has restarted and does not know what the wallet needs. The wallet declines Grants and polls.
	NeedsPoll bool
	// Sequence is that of the latest poll.
	Sequence   uint32
	Recoveries []Recovery
	Grants     []Grant
	// QueueDelay estimates how long the wallet waits for a grant that it did not get.
	QueueDelay time.Duration
}

// Recovery says that Server has lost no AN with a stamp below Horizon in its incarnations above From and up to To.
type Recovery struct {
	Server   coin.ServerIndex
	From, To uint32
	Horizon  replica.Stamp
}

// Grant tells a wallet to begin its repairs on Target. The granting server admits one OpCollect under it without delay.
type Grant struct {
	// ID is random and not 0. A wallet proves its address by repeating it.
	ID     uint32
	Target coin.ServerIndex
	// Relays holds the servers that can reach Target.
	Relays quorum.Set
	// Wait is how long the answer to that OpCollect may take beyond the wallet's round trips.
	Wait time.Duration
}

func (p *Poll) code(c *codec) {
	codeFixed(c, &p.Subscriber, 4)
	codeVarint(c, &p.Sequence)
	c.codeFlags(&p.IsBackup, &p.IsKeepalive, &p.IsLarge)
	c.codeServer(&p.Partner)
	codeVarint(c, &p.Pending)
	codeVarint(c, &p.Busy)
	for server := range p.Handled {
		codeVarint(c, &p.Handled[server])
	}
	codeVarint(c, &p.Stamps.Vote)
	codeVarint(c, &p.Stamps.Repair)
	codeVarint(c, &p.Stamps.Repaired)
}

func (n *Notice) code(c *codec) {
	codeVarint(c, &n.Serving)
	c.codeFlags(&n.IsSubscribed, &n.NeedsPoll)
	codeVarint(c, &n.Sequence)
	codeLength(c, &n.Recoveries, coin.MaxServers)
	for index := range n.Recoveries {
		recovery := &n.Recoveries[index]
		c.codeServer(&recovery.Server)
		codeVarint(c, &recovery.From)
		codeVarint(c, &recovery.To)
		codeVarint(c, &recovery.Horizon)
	}
	codeLength(c, &n.Grants, coin.MaxServers)
	for index := range n.Grants {
		grant := &n.Grants[index]
		codeFixed(c, &grant.ID, 4)
		c.codeServer(&grant.Target)
		codeVarint(c, &grant.Relays)
		c.codeMilliseconds(&grant.Wait)
	}
	c.codeMilliseconds(&n.QueueDelay)
}

// codeMilliseconds codes a duration of up to 285 years, rounded down to milliseconds.
func (c *codec) codeMilliseconds(duration *time.Duration) {
	milliseconds := uint64(duration.Milliseconds())
	codeVarint(c, &milliseconds)
	if c.require(milliseconds < 9e12); c.decoding {
		*duration = time.Duration(milliseconds) * time.Millisecond
	}
}
