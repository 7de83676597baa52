package checker

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const lockCount = 4096

// coinState is what the events have shown about one coin.
type coinState struct {
	id, initialGeneration uint32
	// generation, owner and tag describe the latest save. The tag of an initial
	// generation is zero until a server reports it.
	generation uint32
	owner      int32
	tag        Tag
	// isWritten means that a vote or a fix named the coin, so that a server's
	// statement that it passes is insufficient without a test of its AN.
	isWritten bool
	final     finalAnswers
	// history is nil until a reply to a vote, a save or a later generation needs it.
	history *coinHistory
}

type coinHistory struct {
	// savedAt and previousSavedAt are the times of the latest two saves.
	savedAt, previousSavedAt Microseconds
	// claims holds the transfers that have replies and no save.
	claims []*claim
	marks  [ServerCount]serverMarks
}

func (s *coinState) getOrCreateHistory() *coinHistory {
	if s.history == nil {
		s.history = new(coinHistory)
	}
	return s.history
}

// Checker applies the rules to the events of one group of wallets that pay only
// each other. Its memory grows with the coins and the recent tickets, not with the length of the run.
type Checker struct {
	tally
	// getCoinIndex returns an index outside coins for an unknown coin. indexes backs its default.
	getCoinIndex func(id uint32) int
	indexes      map[uint32]int
	coins        []coinState
	locks        [lockCount]sync.Mutex
	tickets      ticketTable
	fixes        fixTable
	// lostServers is the ServerSet that the current final audit cannot ask.
	lostServers atomic.Uint32
	outages     atomic.Pointer[outageLists]

	version int
	faults  []fault
	phase   string
	// hasUnauditedLoad means that the latest load has no final audit yet.
	hasUnauditedLoad bool
}

// New returns a Checker without coins. getCoinIndex, which saves a hash table and
// may be nil, returns the position of a coin among those of the initial events.
func New(getCoinIndex func(id uint32) int) *Checker {
	c := &Checker{getCoinIndex: getCoinIndex, hasUnauditedLoad: true}
	if getCoinIndex == nil {
		c.indexes = map[uint32]int{}
		c.getCoinIndex = func(id uint32) int { return c.indexes[id] - 1 }
	}
	c.outages.Store(new(outageLists))
	return c
}

// Apply checks e and retains nothing of it. Violations go to TakeFindings; an
// error means that e cannot be part of a record. The header and the initial events
// come first. Later calls may be concurrent, except those for two phase events.
func (c *Checker) Apply(e *Event) error {
	if err := e.validate(); err != nil {
		return err
	}
	switch {
	case c.version == 0:
		return c.applyHeader(e)
	case e.Type == "initial":
		return c.addCoins(e)
	case e.Type == "probe":
		return c.checkProbe(e)
	}
	if index := slices.IndexFunc(e.Coins, func(version Version) bool { return !c.hasCoin(version[0]) }); index >= 0 {
		return fmt.Errorf("coin %d has no initial event", e.Coins[index][0])
	}
	switch e.Type {
	case "phase":
		c.beginPhase(e)
	case "request":
		c.checkSentTickets(e)
	case "reply", "inspection", "audit":
		c.applyReply(e)
	case "tickets":
		c.applyTickets(e)
	case "lost_server":
		c.lostServers.Or(1 << e.Server)
	case "save":
		c.forEachCoin(e, func(index int, state *coinState) { c.checkSave(e, e.Coins[index][1], state) })
	case "reported_save":
		c.forEachCoin(e, func(index int, state *coinState) { c.checkReportedSave(e, e.Coins[index][1], state) })
	case "late_rival":
		c.checkLateRival(e)
	case "repair":
		c.checkRepair(e)
	case "holdings":
		c.forEachCoin(e, func(index int, state *coinState) { c.checkHolding(e, index, state) })
	default:
		return errors.New("unknown event type")
	}
	return nil
}

func (c *Checker) applyHeader(e *Event) (err error) {
	if e.Type != "header" || e.Details.Version < 1 || e.Details.Version > RecordVersion {
		return fmt.Errorf("version is %d, expected a header of version 1 to %d", e.Details.Version, RecordVersion)
	}
	c.version = e.Details.Version
	c.faults, err = parseFaults(e.Details.Workload)
	return err
}

func (c *Checker) hasLocks() bool { return c.version >= firstLockVersion }

func (c *Checker) addCoins(e *Event) error {
	for _, version := range e.Coins {
		id, generation := version[0], version[1]
		if c.hasCoin(id) {
			return fmt.Errorf("coin %d has a second initial event", id)
		}
		c.coins = append(c.coins, coinState{id: id, initialGeneration: generation, generation: generation, owner: int32(e.Wallet)})
		if c.indexes != nil {
			c.indexes[id] = len(c.coins)
		}
	}
	return nil
}

func (c *Checker) hasCoin(id uint32) bool {
	index := c.getCoinIndex(id)
	return index >= 0 && index < len(c.coins)
}

// updateCoin calls update under the lock of the coin at index.
func (c *Checker) updateCoin(index int, update func(*coinState)) {
	lock := &c.locks[index%lockCount]
	lock.Lock()
	update(&c.coins[index])
	lock.Unlock()
}

// forEachCoin calls update with each index of e.Coins, under that coin's lock.
func (c *Checker) forEachCoin(e *Event, update func(index int, state *coinState)) {
	for index, version := range e.Coins {
		c.updateCoin(c.getCoinIndex(version[0]), func(state *coinState) { update(index, state) })
	}
}

// Coin is the last saved state of a coin.
type Coin struct {
	Generation uint32
	Owner      int
	// Tag is zero for an initial generation that no server has reported.
	Tag Tag
	// IsWritten means that the final audit must test the coin's AN on each server.
	IsWritten bool
	// IsHealed means that the final audit has shown the coin passing on every server that is not lost.
	IsHealed bool
}

// GetCoin returns the coin id, which must have had an initial event.
func (c *Checker) GetCoin(id uint32) (result Coin) {
	c.updateCoin(c.getCoinIndex(id), func(s *coinState) {
		result = Coin{s.generation, int(s.owner), s.tag, s.isWritten, s.getPassingServers()|ServerSet(c.lostServers.Load()) == AllServers}
	})
	return result
}

func (c *Checker) beginPhase(e *Event) {
	c.endPhase(e.Time)
	switch c.phase = e.Details.Name; c.phase {
	case "load":
		requiredCount := quorumSize
		if c.hasLocks() {
			requiredCount = lockQuorumSize
		}
		start := e.Details.StartAt
		c.outages.Store(&outageLists{findOutages(c.faults, start, requiredCount),
			findOutages(c.faults, start, quorumSize)})
		c.hasUnauditedLoad = true
	case "audit":
		for index := range c.coins {
			c.updateCoin(index, func(state *coinState) { state.final = finalAnswers{} })
		}
	}
}

func (c *Checker) endPhase(now Microseconds) {
	if c.phase == "audit" {
		for index := range c.coins {
			c.updateCoin(index, func(state *coinState) { c.checkFinalAnswers(now, state) })
		}
		c.hasUnauditedLoad = false
		c.statistics[statisticUnauditedServers].Add(int64(ServerSet(c.lostServers.Swap(0)).countMembers()))
	}
}

func (c *Checker) applyReply(e *Event) {
	if e.Status != "ok" {
		return
	}
	if isWithinOutage(c.outages.Load().ofProgress, e.SentAt, e.Time) {
		c.count(statisticOutageReplies)
	}
	if len(e.Reports)+len(e.Results) == 0 {
		return
	}
	c.forEachCoin(e, func(index int, state *coinState) {
		if len(e.Reports) > 0 {
			c.checkReport(e, &e.Reports[index], state)
			c.checkRepeatedReport(e, &e.Reports[index], state)
		} else {
			c.checkResult(e, index, state)
		}
		if e.Type == "audit" {
			state.addFinalAnswer(e, index)
		} else if e.Type == "reply" && len(e.Reports) > 0 {
			state.addEvidence(e, index)
		}
	})
	switch {
	case e.Type != "reply":
	case e.Op == "ticket":
		c.tickets.addTickets(e)
	case e.Op == "fix":
		c.checkFix(e)
	}
}
