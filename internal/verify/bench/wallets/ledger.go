package wallets

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	respendWindow = 2 * time.Second
	// maxDrawCount bounds the redraws of one party.
	maxDrawCount = 2000
	noOwner      = ^uint32(0)
)

// distribution draws indexes in proportion to their weights. It holds the cumulative weights.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (d distribution) draw(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d, (1-random.Float64())*d[len(d)-1])
	return index
}

// ledgerCoin is a coin's owner and its position in that owner's spendable list. owner is noOwner during a payment.
type ledgerCoin struct {
	owner, position uint32
	generation      coin.Generation
}

type receipt struct {
	at     time.Duration
	wallet uint32
	coins  []uint32
}

// ledger draws payments. It knows which coins each wallet may spend; no check relies on it.
type ledger struct {
	shard                 *shard
	payers, payees, sizes distribution
	paymentSizes          []int

	mutex  sync.Mutex
	random *rand.Rand
	coins  []ledgerCoin
	// spendable holds each wallet's coin indexes.
	spendable [][]uint32
	receipts  []receipt
}

func newLedger(s *shard) *ledger {
	first, end := s.members.FirstWallet, s.members.FirstWallet+s.members.WalletCount
	l := &ledger{
		shard: s, payers: newDistribution(s.members.PayerWeights[first:end]), payees: newDistribution(s.members.PayeeWeights[first:end]),
		paymentSizes: s.workload.GetPaymentSizes(), random: s.workload.NewRandom("payments", s.Index),
		coins: make([]ledgerCoin, s.members.GetCoinCount()), spendable: make([][]uint32, s.members.WalletCount),
	}
	var probabilities []float64
	for _, size := range l.paymentSizes {
		probabilities = append(probabilities, s.workload.CoinsPerPayment[size])
	}
	l.sizes = newDistribution(probabilities)
	for wallet := range l.spendable {
		from, to := s.members.GetFirstCoinIndex(wallet), s.members.GetFirstCoinIndex(wallet+1)
		l.spendable[wallet] = make([]uint32, 0, to-from)
		for index := from; index < to; index++ {
			l.addCoin(uint32(wallet), uint32(index), 1)
		}
	}
	return l
}

func (l *ledger) addCoin(wallet, index uint32, generation coin.Generation) {
	l.coins[index] = ledgerCoin{wallet, uint32(len(l.spendable[wallet])), generation}
	l.spendable[wallet] = append(l.spendable[wallet], index)
	if len(l.spendable[wallet]) == minLargeCoinCount {
		l.shard.wallets[wallet].isLarge.Store(true)
	}
}

func (l *ledger) removeCoin(index uint32) coin.ID {
	removed := &l.coins[index]
	list := l.spendable[removed.owner]
	last := list[len(list)-1]
	list[removed.position], l.coins[last].position = last, removed.position
	l.spendable[removed.owner], removed.owner = list[:len(list)-1], noOwner
	return l.shard.members.GetCoinID(int(index))
}

// credit lets w spend versions, unless they were credited before.
func (l *ledger) credit(w *wallet, versions []coin.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var credited []uint32
	for _, version := range versions {
		if index := uint32(l.shard.members.GetCoinIndex(version.Coin)); l.coins[index].owner == noOwner && l.coins[index].generation < version.Generation {
			l.addCoin(w.index, index, version.Generation)
			credited = append(credited, index)
		}
	}
	if len(credited) > 0 && l.shard.workload.RespendFraction > 0 {
		l.receipts = append(l.receipts, receipt{l.shard.getTime(), w.index, credited})
	}
}

// getVersions returns the last credited version of each of ids.
func (l *ledger) getVersions(ids []coin.ID) []coin.Version {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	versions := make([]coin.Version, len(ids))
	for position, id := range ids {
		versions[position] = coin.Version{Coin: id, Generation: l.coins[l.shard.members.GetCoinIndex(id)].generation}
	}
	return versions
}

// ownsAny reports whether w may spend one of versions.
func (l *ledger) ownsAny(w *wallet, versions []coin.Version) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(versions, func(version coin.Version) bool {
		held := l.coins[l.shard.members.GetCoinIndex(version.Coin)]
		return held.owner == w.index && held.generation == version.Generation
	})
}

// drawPayment returns a payment and takes its coins from the payer, or nil if no wallets can make one.
func (l *ledger) drawPayment() *payment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := l.shard.workload
	var source receipt
	if l.random.Float64() < w.RespendFraction {
		source = l.drawReceipt()
	}
	size := len(source.coins)
	payer := &l.shard.wallets[source.wallet]
	if size == 0 {
		size = l.paymentSizes[l.sizes.draw(l.random)]
		payer = l.drawWallet(l.payers, func(candidate *wallet) bool { return len(l.spendable[candidate.index]) >= size })
	}
	payee := l.drawWallet(l.payees, func(candidate *wallet) bool { return candidate != payer })
	if payer == nil || payee == nil {
		return nil
	}
	p := &payment{payer: payer, payee: payee}
	for _, index := range source.coins {
		p.coins = append(p.coins, l.removeCoin(index))
	}
	for len(p.coins) < size {
		list := l.spendable[payer.index]
		p.coins = append(p.coins, l.removeCoin(list[l.random.IntN(len(list))]))
	}
	slices.Sort(p.coins)
	if l.random.Float64() < w.DoubleSpendFraction {
		if l.random.IntN(2) == 0 {
			p.rival = l.drawRivalLocked(p)
		} else {
			p.lateRivalDelay = minLateRivalDelay + time.Duration(l.random.Int64N(int64(maxLateRivalDelay-minLateRivalDelay)))
		}
	}
	return p
}

// drawReceipt returns a recent receipt whose coins are all unspent, or the zero receipt.
func (l *ledger) drawReceipt() receipt {
	for oldest := l.shard.getTime() - respendWindow; len(l.receipts) > 0 && l.receipts[0].at < oldest; {
		l.receipts = l.receipts[1:]
	}
	for range min(4*len(l.receipts), maxDrawCount) {
		r := l.receipts[l.random.IntN(len(l.receipts))]
		if l.shard.wallets[r.wallet].isAvailable.Load() && !slices.ContainsFunc(r.coins, func(index uint32) bool { return l.coins[index].owner != r.wallet }) {
			return r
		}
	}
	return receipt{}
}

func (l *ledger) drawWallet(weights distribution, isSuitable func(*wallet) bool) *wallet {
	for range maxDrawCount {
		if candidate := &l.shard.wallets[weights.draw(l.random)]; candidate.isAvailable.Load() && isSuitable(candidate) {
			return candidate
		}
	}
	return nil
}

// drawRival returns a second payee for p, or nil.
func (l *ledger) drawRival(p *payment) *wallet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.drawRivalLocked(p)
}

func (l *ledger) drawRivalLocked(p *payment) *wallet {
	return l.drawWallet(l.payees, func(candidate *wallet) bool { return candidate != p.payer && candidate != p.payee })
}
