package server

import (
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/quorum"
	"example.com/lodestone/internal/wire"
)

// claimedCoin is what a fix installs for one coin.
type claimedCoin struct {
	id     coin.ID
	record quorum.Record
	number coin.AuthenticityNumber
}

// pendingFix is a fix whose tickets are being checked with their issuers. It
// holds a compact copy of its call, so that thousands of them stay in the cache.
type pendingFix struct {
	// issuers holds the servers with a valid ticket, and waiting those of them that have not answered.
	issuers, waiting quorum.Set
	approvedCount    uint8
	// isDecided means that no further verdict is recorded.
	isDecided bool
	verdicts  [coin.MaxServers]wire.Verdict
	// omitted holds each ticket's Omitted. It is nil if every ticket covers every coin.
	omitted *[coin.MaxServers][]uint16
	askedAt time.Duration

	coins   []claimedCoin
	epoch   wire.Epoch
	slotKey coin.ID
	session channel.Session
	route   route
}

// getClaimedRecord returns the record that the fix c presents for its coin index.
func (c *call) getClaimedRecord(index int) quorum.Record {
	return quorum.Record{Generation: c.request.Coins[index].Generation, Tag: c.roots[index]}
}

func (c *call) appendClaimedCoins(coins []claimedCoin) []claimedCoin {
	for index, version := range c.request.Coins {
		coins = append(coins, claimedCoin{version.Coin, c.getClaimedRecord(index), c.request.Proofs[index].Number})
	}
	return coins
}

// buildPendingFix returns the fix c, whose claimed coins are coins, without its tickets.
func (c *call) buildPendingFix(coins []claimedCoin) pendingFix {
	return pendingFix{coins: coins, epoch: c.epoch, slotKey: c.getSlotKey(0), session: c.session, route: c.route}
}

func (f *pendingFix) addTicket(presented *wire.Ticket) {
	f.issuers, f.waiting = f.issuers.With(presented.Issuer), f.waiting.With(presented.Issuer)
	if len(presented.Omitted) == 0 {
		return
	}
	if f.omitted == nil {
		f.omitted = new([coin.MaxServers][]uint16)
	}
	f.omitted[presented.Issuer] = presented.Omitted
}

// addCoverage counts the ticket of issuer in approved.
func (f *pendingFix) addCoverage(approved *coverage, issuer coin.ServerIndex) {
	var omitted []uint16
	if f.omitted != nil {
		omitted = f.omitted[issuer]
	}
	approved.add(issuer, omitted, len(f.coins))
}

// addVerdict reports whether every issuer has answered, or a quorum has approved every coin.
func (f *pendingFix) addVerdict(size quorum.Size, from coin.ServerIndex, verdict wire.Verdict) bool {
	f.waiting, f.verdicts[from] = f.waiting.Without(from), verdict
	if verdict > wire.VerdictExpired {
		f.approvedCount++
	}
	if f.waiting == 0 || int(f.approvedCount) < size.Quorum() {
		return f.waiting == 0
	}
	var approved coverage
	for issuer := range f.issuers.Members() {
		if f.verdicts[issuer] > wire.VerdictExpired {
			f.addCoverage(&approved, issuer)
		}
	}
	return approved.isComplete(size)
}
