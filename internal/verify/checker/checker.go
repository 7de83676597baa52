// Package checker judges a run from the record of what wallets sent, received
// and saved, and from a final audit of every server. It uses the product's coin
// derivation and message types, and none of its decisions: every threshold here
// is a second statement of the protocol.
//
// The record is streamed. A Checker keeps a fixed amount of state per coin, and
// a Wallet keeps the evidence of its unfinished transfers and repairs.
package checker

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	serverCount    = 25
	majority       = 13
	fastMajority   = 19
	ticketLifetime = 30 * time.Second

	allServers  = ServerSet(1<<serverCount - 1)
	lockCount   = 4096
	maxExamples = 5
)

// ServerSet has bit i for server i.
type ServerSet uint32

func newServerSet(server coin.ServerIndex) ServerSet { return 1 << server }

func (s ServerSet) count() int { return bits.OnesCount32(uint32(s)) }

// Rule names a kind of violation.
type Rule string

// The rules.
const (
	RuleDoubleSave         Rule = "generation_saved_twice"
	RuleLateRival          Rule = "late_rival_succeeded"
	RuleUnrecordedHolding  Rule = "holding_without_save"
	RuleSaveWithoutQuorum  Rule = "saved_without_quorum"
	RuleFixWithoutTickets  Rule = "fix_without_13_tickets"
	RuleFixWithOldTickets  Rule = "fix_with_expired_tickets"
	RuleFixForEarlierOwner Rule = "fix_for_earlier_owner"
	RuleServerRegressed    Rule = "server_returned_to_earlier_owner"
	RuleCoinLost           Rule = "coin_lost"
	RuleCoinUnhealed       Rule = "coin_unhealed"
)

// Finding is the violations of one Rule.
type Finding struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Findings holds the rules that were violated.
type Findings map[Rule]Finding

// Merge adds other to f.
func (f Findings) Merge(other Findings) {
	for rule, addition := range other {
		finding := f[rule]
		finding.Count += addition.Count
		finding.Examples = append(finding.Examples, addition.Examples...)
		finding.Examples = finding.Examples[:min(len(finding.Examples), maxExamples)]
		f[rule] = finding
	}
}

// Coins numbers the coins under test densely. Wallet w starts with the indexes
// from GetFirstCoinIndex(w) to GetFirstCoinIndex(w+1), at generation 1.
type Coins interface {
	GetFirstCoinIndex(wallet int) int
	GetCoinIndex(id coin.ID) int
	GetCoinID(index int) coin.ID
}

// Config describes the wallets and coins of one Checker.
type Config struct {
	Coins       Coins
	WalletCount int
	// GetSeed returns the seed of a wallet, for the audit.
	GetSeed func(wallet int) coin.Seed
	// Now returns the monotonic time of the record.
	Now func() time.Duration
	// DeliveryTimeout is how long after a save a server may take to acknowledge
	// the new AN before the coin counts as fractured.
	DeliveryTimeout time.Duration
}

// coinState is what the record shows about one coin.
type coinState struct {
	generation coin.Generation
	owner      uint32
	// tagPrefix is the first bytes of the saved tag, and 0 for generation 1.
	tagPrefix uint64
	// showedCurrent and showedPrevious hold the servers that reported at least
	// generation and generation-1. Neither has grown since showedAt.
	showedCurrent, showedPrevious ServerSet
	showedAt                      time.Duration
	// isTouched means that a vote or a fix named the coin.
	isTouched bool
	fracture
}

// Checker holds the record of one group of wallets that pay only each other.
// Its methods are safe for concurrent use.
type Checker struct {
	config Config
	coins  []coinState
	locks  [lockCount]sync.Mutex
	tracker

	findingsMutex sync.Mutex
	findings      Findings
}

// New returns a Checker for coins that pass on every server at generation 1.
func New(config Config) *Checker {
	c := &Checker{config: config, findings: Findings{}}
	c.coins = make([]coinState, config.Coins.GetFirstCoinIndex(config.WalletCount))
	c.fracturedBits = make([]atomic.Uint64, (len(c.coins)+63)/64)
	c.presence = make([]presence, config.WalletCount)
	for wallet := range config.WalletCount {
		for index, end := config.Coins.GetFirstCoinIndex(wallet), config.Coins.GetFirstCoinIndex(wallet+1); index < end; index++ {
			c.coins[index] = coinState{generation: 1, owner: uint32(wallet), showedCurrent: allServers}
		}
	}
	return c
}

// updateCoin calls update under the lock of the coin at index.
func (c *Checker) updateCoin(index int, update func(*coinState)) {
	lock := c.getLock(index)
	lock.Lock()
	update(&c.coins[index])
	lock.Unlock()
}

func (c *Checker) getLock(index int) *sync.Mutex { return &c.locks[index%lockCount] }

func (c *Checker) getCoin(index int) (copied coinState) {
	c.updateCoin(index, func(state *coinState) { copied = *state })
	return copied
}

// AddViolation records one violation of rule. The arguments must hold no secret.
func (c *Checker) AddViolation(rule Rule, format string, arguments ...any) {
	c.findingsMutex.Lock()
	defer c.findingsMutex.Unlock()
	finding := c.findings[rule]
	finding.Count++
	if len(finding.Examples) < maxExamples {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, arguments...))
	}
	c.findings[rule] = finding
}

// TakeFindings returns the violations since its last call.
func (c *Checker) TakeFindings() Findings {
	c.findingsMutex.Lock()
	defer c.findingsMutex.Unlock()
	findings := c.findings
	c.findings = Findings{}
	return findings
}
