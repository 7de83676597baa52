// Package fracture measures when coins fracture and heal, from the fault schedule
// and the events of a run. The servers' own times of installs only date a healing that those events show.
// A verdict depends on it only through the coins whose ANs the final audit tests.
package fracture

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

const (
	stripeCount       = 4096
	maxDescribedCount = 5
)

// Coins numbers the coins under test densely. Wallet w starts with the indexes
// from GetFirstCoinIndex(w) to GetFirstCoinIndex(w+1), at generation 1.
type Coins interface {
	GetFirstCoinIndex(wallet int) int
	GetCoinIndex(id coin.ID) int
	GetCoinID(index int) coin.ID
}

// Config describes the wallets and coins of one Tracker.
type Config struct {
	Coins       Coins
	WalletCount int
	// Now returns the monotonic time of the events.
	Now func() time.Duration
	// DeliveryTimeout is how long after a save a server may take to acknowledge
	// the new AN before the coin counts as fractured.
	DeliveryTimeout time.Duration
	// HasHiddenWallets means that the record has saves, but none of the wallets' traffic. Every save is then
	// listed for inspection, and a fractured coin that passes without a later save counts as fixed.
	HasHiddenWallets bool
}

// Tracker follows which coins are fractured. Its methods are safe for concurrent use.
type Tracker struct {
	config  Config
	coins   []coinState
	stripes [stripeCount]stripe

	servers   [checker.ServerCount]serverHistory
	presence  []presence
	snapshots atomic.Pointer[[]*Snapshot]
	lossCount atomic.Uint32

	// listsMutex is acquired after the lock of a stripe.
	listsMutex     sync.Mutex
	otherDurations []time.Duration
	otherFixes     []SeenFix
	wakes          []Wake
	// A healing that its owner did not see moves from unasked through unconfirmed to confirmations.
	unasked, unconfirmed, confirmations []Healing

	deliveriesMutex sync.Mutex
	deliveries      []delivery
}

// stripe guards the coins whose index is its own modulo stripeCount.
type stripe struct {
	mutex sync.Mutex
	// unsaved holds, by tag prefix, the acknowledgements of transfers that have no save yet.
	unsaved  map[uint64]acknowledgements
	healings []Healing
	// earlierFixes holds, by index, the EarlierFix of each fractured coin that has one.
	earlierFixes map[int]*EarlierFix
}

// New returns a Tracker for coins that pass on every server at generation 1.
func New(config Config) *Tracker {
	t := &Tracker{config: config, coins: make([]coinState, config.Coins.GetFirstCoinIndex(config.WalletCount)), presence: make([]presence, config.WalletCount)}
	for index := range t.stripes {
		t.stripes[index].unsaved = map[uint64]acknowledgements{}
		t.stripes[index].earlierFixes = map[int]*EarlierFix{}
	}
	for wallet := range config.WalletCount {
		for index, end := config.Coins.GetFirstCoinIndex(wallet), config.Coins.GetFirstCoinIndex(wallet+1); index < end; index++ {
			t.coins[index] = coinState{generation: 1, owner: uint32(wallet)}
		}
	}
	return t
}

// updateCoin calls update under the lock of the coin at index.
func (t *Tracker) updateCoin(index int, update func(*coinState)) {
	lock := &t.stripes[index%stripeCount].mutex
	lock.Lock()
	update(&t.coins[index])
	t.queueInspections(index, &t.coins[index])
	lock.Unlock()
}

func (t *Tracker) getCoin(index int) (copied coinState) {
	t.updateCoin(index, func(state *coinState) { copied = *state })
	return copied
}
