package settle

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	merchantCoinCount, merchantPaymentSize = 3000, 50
	// bulkPaymentPeriod ends before the first fault of a generated workload.
	bulkPaymentPeriod = 2 * time.Second
	// The contested payments and the merchant's own fall within contestPeriod after the last fault, during its repair.
	contestedCoinCount, spentCoinCount, contestPeriod = 200, 100, 2 * time.Second
	// maxRespendDelay is the longest that the merchant keeps a contested coin.
	maxRespendDelay = 500 * time.Millisecond
)

// merchant is a wallet whose repairs have many parts. While they run, it races rivals for coins, and spends some.
type merchant struct {
	*wallet
	payer *wallet
	// ids is shuffled, so that contested coins are in any part.
	ids []coin.ID
	// contestedCount counts the coins that a rival has tried to receive too.
	contestedCount int
}

func newMerchant(w *world) *merchant {
	m := &merchant{wallet: w.wallets[0], payer: w.wallets[1]}
	for _, offset := range w.random.Perm(merchantCoinCount) {
		m.ids = append(m.ids, coin.ID(len(w.coins)+offset))
	}
	for range merchantCoinCount {
		w.addCoin(m.payer)
	}
	return m
}

func (m *merchant) schedulePayments() {
	w := m.world
	faultEnd, _ := w.workload.GetLastFaultEnd()
	for _, id := range m.ids[:contestedCoinCount] {
		w.startTimer(faultEnd+w.drawDuration(contestPeriod), func() { m.payContested(id) })
	}
	for _, id := range m.ids[len(m.ids)-spentCoinCount:] {
		w.startTimer(faultEnd+w.drawDuration(contestPeriod), func() { m.spendCoin(id) })
	}
	for ids := range slices.Chunk(m.ids[contestedCoinCount:], merchantPaymentSize) {
		w.startTimer(w.drawDuration(bulkPaymentPeriod), func() { m.payer.payAll(ids, func() {}, m.wallet) })
	}
}

// payContested offers coin id to m and to a rival at once.
func (m *merchant) payContested(id coin.ID) {
	w := m.world
	m.payer.payAll([]coin.ID{id}, func() {
		m.contestedCount++
		w.startTimer(w.drawDuration(maxRespendDelay), func() { m.spendCoin(id) })
	}, m.wallet, m.drawOtherWallet())
}

func (m *merchant) spendCoin(id coin.ID) {
	if m.world.coins[id].owner == m.wallet {
		m.pay(id, m.drawOtherWallet())
	}
}

// drawOtherWallet returns a wallet other than m and its payer.
func (m *merchant) drawOtherWallet() *wallet {
	return m.world.wallets[2+m.world.random.IntN(len(m.world.wallets)-2)]
}
