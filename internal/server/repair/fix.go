package repair

import (
	"math"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// claimedCoin is what a fix installs for one coin.
type claimedCoin struct {
	id     coin.ID
	record quorum.Record
	number coin.AuthenticityNumber
	// ticketed holds the issuers whose verified tickets cover the coin, refused those that have said no, and approved those that have said yes.
	ticketed, refused, approved quorum.Set
}

// Sender is the wallet of CoinCount consecutive coins of a Fix.
type Sender struct {
	Route     route.Route
	Session   channel.Session
	CoinCount int
}

// Fix is one or more fix requests whose tickets the target has verified. Their tickets have the same
// issuers and expiries, as those of one relay's batch do, so each issuer's verdict is counted once for all.
type Fix struct {
	Senders []Sender

	// view holds the epoch and the keys under which the tickets were verified.
	view     *membership.View
	coins    []claimedCoin
	expiries [coin.MaxServers]uint32
	// issuers holds those with a verified ticket, and waiting those of them that have not answered.
	issuers, waiting quorum.Set
	// deadline is when the first approving issuer's ticket expires, on this server's clock.
	deadline     time.Duration
	expiredCount uint8
	hasRefusal   bool
}

var fixPool = sync.Pool{New: func() any { return new(Fix) }}

// Recycle ends the use of f.
func (f *Fix) Recycle() {
	*f = Fix{Senders: f.Senders[:0], coins: f.coins[:0]}
	fixPool.Put(f)
}

// Merge moves the requests of other to f and recycles it, unless their tickets differ or f is full.
func (f *Fix) Merge(other *Fix) bool {
	//safeguard:false relay-merged-fixes-have-equal-expiries f.expiries != other.expiries
	if f.view != other.view || f.issuers != other.issuers || f.expiries != other.expiries || len(f.coins) >= wire.MaxRequestCoins {
		return false
	}
	//safeguard:replace relay-merged-fixes-keep-their-own-results append(f.coins, other.coins...) => append(other.coins[:len(other.coins):len(other.coins)], f.coins...)
	f.Senders, f.coins = append(f.Senders, other.Senders...), append(f.coins, other.coins...)
	other.Recycle()
	return true
}

// newFix verifies the tickets of request against its tags. They are secrets of the coins' owner, so they
// also authenticate its ANs. An owner who sends a wrong AN cannot harm a payee, whose ballot may show a token path.
func newFix(request *wire.Request, view *membership.View, claims *ticket.Claims) *Fix {
	f, _ := fixPool.Get().(*Fix)
	f.view, f.deadline = view, math.MaxInt64
	for index, version := range request.Coins {
		proof := &request.Proofs[index]
		record := quorum.Record{Generation: version.Generation, Tag: proof.Tag}
		f.coins = append(f.coins, claimedCoin{id: version.Coin, record: record, number: proof.Number})
	}
	f.verifyTickets(request, claims)
	return f
}

// verifyTickets keeps, for each issuer, the first ticket whose MAC covers this server, the epoch, and
// the coins, generations and tags of f. Aggregated tickets are valid only together.
func (f *Fix) verifyTickets(request *wire.Request, claims *ticket.Claims) {
	var completeIssuers quorum.Set
	var aggregate ticket.MAC
	complete := ticket.NewStatement(f.view.Epoch, f.hashClaims(claims, nil))
	var partial ticket.Statement
	for index := range request.Tickets {
		presented, statement := &request.Tickets[index], &complete
		key := f.view.Keys[presented.Issuer]
		if key == nil || f.issuers.Has(presented.Issuer) {
			continue
		}
		if len(presented.Omitted) > 0 {
			partial, statement = ticket.NewStatement(f.view.Epoch, f.hashClaims(claims, presented.Omitted)), &partial
		}
		expected := key.SignStatement(statement, presented.Expiry)
		//safeguard:false target-verifies-each-separate-ticket expected
		if request.IsAggregated {
			aggregate = ticket.AddMAC(aggregate, expected)
		} else if !ticket.EqualMACs(expected, presented.MAC) {
			continue
		}
		f.issuers, f.expiries[presented.Issuer] = f.issuers.With(presented.Issuer), presented.Expiry
		if len(presented.Omitted) == 0 {
			completeIssuers = completeIssuers.With(presented.Issuer)
			continue
		}
		f.visitCovered(presented.Omitted, func(claimed *claimedCoin) { claimed.ticketed = claimed.ticketed.With(presented.Issuer) })
	}
	//safeguard:false target-verifies-aggregate-mac ticket
	if request.IsAggregated && !ticket.EqualMACs(aggregate, request.AggregateMAC) {
		f.issuers = 0
	}
	f.visitCovered(nil, func(claimed *claimedCoin) { claimed.ticketed = (claimed.ticketed | completeIssuers) & f.issuers })
}

// visitCovered calls visit with each coin whose index is not in omitted.
func (f *Fix) visitCovered(omitted []uint16, visit func(claimed *claimedCoin)) {
	for index := range wire.ListCovered(len(f.coins), omitted) {
		visit(&f.coins[index])
	}
}

func (f *Fix) hashClaims(claims *ticket.Claims, omitted []uint16) ticket.Digest {
	*claims = (*claims)[:0]
	f.visitCovered(omitted, func(claimed *claimedCoin) { *claims = claims.Add(claimed.id, claimed.record) })
	return claims.Sum()
}

// verdict is one issuer's answer on a batch, apart from the coins that it refused.
type verdict struct {
	epoch   quorum.Epoch
	process uint64
	uptime  uint32
}

// countVerdicts sets what the issuers that have answered say on f. An answer counts only if it is of the
// process and epoch of the ticket, and for the lifetime that the ticket had left, measured from askedAt.
func (f *Fix) countVerdicts(verdicts *[coin.MaxServers]verdict, answered quorum.Set, askedAt time.Duration) {
	var valid quorum.Set
	f.waiting, f.deadline, f.expiredCount, f.hasRefusal = f.issuers&^answered, math.MaxInt64, 0, false
	for issuer := range (f.issuers & answered).Members() {
		v := &verdicts[issuer]
		switch lifetime := ticket.ComputeLifetime(f.expiries[issuer], v.uptime); {
		//safeguard:false approval-of-ticket-process v.process != f.view.Processes[issuer]
		case v.epoch != f.view.Epoch || v.process != f.view.Processes[issuer]:
			f.hasRefusal = true
		case lifetime <= 0:
			f.expiredCount++
		default:
			//safeguard:replace shortest-approval-counts min(f.deadline, askedAt+lifetime) => max(f.deadline%math.MaxInt64, askedAt+lifetime)
			valid, f.deadline = valid.With(issuer), min(f.deadline, askedAt+lifetime)
		}
	}
	for index := range f.coins {
		claimed := &f.coins[index]
		//safeguard:replace issuers-asked claimed.ticketed & valid &^ claimed.refused => claimed.ticketed&valid
		claimed.approved = claimed.ticketed & valid &^ claimed.refused
	}
}

// isDecided reports whether every issuer has answered, or a quorum has approved every coin.
func (f *Fix) isDecided(size quorum.Size) bool {
	if f.waiting == 0 {
		return true
	}
	for index := range f.coins {
		if f.coins[index].approved.Len() < size.Quorum() {
			return false
		}
	}
	return true
}

// AppendCoins appends the coins of f from index start up to end to ids.
func (f *Fix) AppendCoins(ids []coin.ID, start, end int) []coin.ID {
	for index := start; index < end; index++ {
		ids = append(ids, f.coins[index].id)
	}
	return ids
}

// GetVersion returns the coin of f at index.
func (f *Fix) GetVersion(index int) coin.Version {
	return coin.Version{Coin: f.coins[index].id, Generation: f.coins[index].record.Generation}
}

// FindApprovedEnd returns the lowest ID above every coin of the decided f,
// from index start up to end, that Apply may install.
func (f *Fix) FindApprovedEnd(start, end int, size quorum.Size) (endID uint64) {
	for index := start; index < end; index++ {
		if claimed := &f.coins[index]; claimed.approved.Len() >= size.Quorum() {
			endID = max(endID, uint64(claimed.id)+1)
		}
	}
	return endID
}

// Outcome is what Fix.Apply did, besides its results.
type Outcome struct {
	// ExpiredTicketCount is that of each request.
	ExpiredTicketCount int
	// TicketAge is that of the oldest approved ticket. It is 0 unless a coin had a quorum.
	TicketAge time.Duration
	// GenerationIncrease is what the newer records have added to the store's sum of generations.
	GenerationIncrease int64
}

// Apply installs each coin of the decided f from index start up to end that a quorum has approved, and appends their results to results.
// The caller excludes other writers of coins and changes of epoch, and reads now after it has done so.
func (f *Fix) Apply(results []replica.Result, start, end int, coins *store.Store, size quorum.Size, epoch quorum.Epoch, now time.Duration) ([]replica.Result, Outcome) {
	outcome, refusal := Outcome{ExpiredTicketCount: int(f.expiredCount)}, replica.ResultTooFewTickets
	//safeguard:replace approval-expires now >= f.deadline => false
	//safeguard:replace approval-of-current-epoch f.view.Epoch != epoch => false
	isExpired, isOtherEpoch := now >= f.deadline, f.view.Epoch != epoch
	if isExpired {
		outcome.ExpiredTicketCount = f.issuers.Len()
	}
	switch {
	case outcome.ExpiredTicketCount > 0:
		refusal = replica.ResultTicketExpired
	case f.hasRefusal || isOtherEpoch:
		refusal = replica.ResultTicketRefused
	case f.waiting != 0:
		refusal = replica.ResultIssuerTimeout
	}
	for index := start; index < end; index++ {
		claimed, result := &f.coins[index], refusal
		if claimed.refused != 0 && refusal != replica.ResultTicketExpired {
			result = replica.ResultTicketRefused
		}
		//safeguard:replace fix-needs-quorum-of-issuers size.Quorum() => size.Quorum()-1
		if claimed.approved.Len() >= size.Quorum() && !isExpired && !isOtherEpoch {
			var increase coin.Generation
			result, increase = coins.ApplyFix(claimed.id, claimed.record, claimed.number)
			outcome.GenerationIncrease += int64(increase)
			outcome.TicketAge = max(ticket.TTL-(f.deadline-now), 1)
		}
		results = append(results, result)
	}
	return results, outcome
}
