package checker

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

// Cause is how a fractured coin came to pass on every server.
type Cause uint8

// The causes.
const (
	// NotHealed means that the coin is still fractured.
	NotHealed Cause = iota + 1
	// HealedByFix means that the last server accepted a fix.
	HealedByFix
	// HealedByTransfer means that the last server acknowledged a new owner's AN.
	HealedByTransfer
	// HealedUnobserved means that only the audit showed the coin passing.
	HealedUnobserved
)

// fracture is what the record shows about the servers on which one coin passes.
type fracture struct {
	// missing holds the servers that have not acknowledged the current AN. It has
	// not grown since missingSince, nor shrunk since acknowledgedAt.
	missing                      ServerSet
	missingSince, acknowledgedAt time.Duration
	// isFractured is false while missing holds only servers to which a new AN is on its way.
	isFractured bool
	// isByFault means that a fault explains the fracture.
	isByFault bool
	// isPresumed means that only the time of a snapshot shows the fracture, and no reply yet.
	isPresumed bool
	isFixSent  bool
	// wokenAt is when an earlier owner of the fractured coin came back online, or 0.
	wokenAt time.Duration
	// healing is the end of the last fracture by a fault. Its Cause is 0 if there was none.
	healing Healing
}

// Healing is the end of a fracture.
type Healing struct {
	At time.Duration
	// WokenAt is when an owner of the fractured coin came back online, or 0 if none was offline.
	WokenAt time.Duration
	Cause   Cause
}

type presence struct {
	isOffline atomic.Bool
	wokenAt   atomic.Int64
	// fracturedCount is the number of the wallet's coins that are fractured.
	fracturedCount atomic.Int32
}

type delivery struct {
	index   int
	savedAt time.Duration
}

// tracker follows which coins are fractured.
type tracker struct {
	servers   [serverCount]serverHistory
	presence  []presence
	snapshots atomic.Pointer[[]*Snapshot]
	lossCount atomic.Uint32
	// fracturedBits has a bit for each fractured coin. Probe continues at the word probeCursor.
	fracturedBits []atomic.Uint64
	probeCursor   int

	lateFixCount atomic.Int64

	otherMutex     sync.Mutex
	otherDurations []time.Duration

	deliveriesMutex sync.Mutex
	deliveries      []delivery
}

// SetOnline records that wallet goes silent or comes back.
func (c *Checker) SetOnline(wallet int, isOnline bool) {
	if c.presence[wallet].isOffline.Swap(!isOnline) && isOnline {
		c.presence[wallet].wokenAt.Store(int64(c.config.Now()))
	}
}

func (c *Checker) openFracture(index int, state *coinState, isByFault, isPresumed bool) {
	if !state.isFractured {
		state.isFractured, state.isByFault, state.isPresumed, state.isFixSent, state.wokenAt = true, false, isPresumed, false, 0
		c.presence[state.owner].fracturedCount.Add(1)
		c.fracturedBits[index/64].Or(1 << (index % 64))
	}
	state.isByFault = state.isByFault || isByFault
}

// closeFracture ends the fracture, if any. cause is 0 if the coin was not fractured after all.
func (c *Checker) closeFracture(index int, state *coinState, cause Cause) {
	if !state.isFractured {
		return
	}
	state.isFractured = false
	c.fracturedBits[index/64].And(^(1 << (index % 64)))
	c.presence[state.owner].fracturedCount.Add(-1)
	switch {
	case cause == 0:
	case state.isByFault:
		state.healing = Healing{c.config.Now(), c.getWokenAt(state, state.owner), cause}
	default:
		c.otherMutex.Lock()
		defer c.otherMutex.Unlock()
		c.otherDurations = append(c.otherDurations, c.config.Now()-max(state.missingSince, c.getWokenAt(state, state.owner)))
	}
}

func (c *Checker) getWokenAt(state *coinState, owner uint32) time.Duration {
	return max(state.wokenAt, time.Duration(c.presence[owner].wokenAt.Load()))
}

func (c *Checker) markStored(index int, servers ServerSet) {
	for _, snapshot := range c.getSnapshots() {
		snapshot.changed[index] |= servers
	}
}

// markTransferred takes a save, of which the servers in acknowledged have the AN.
func (c *Checker) markTransferred(index int, state *coinState, previousOwner uint32, acknowledged ServerSet) {
	now := c.config.Now()
	c.markStored(index, allServers)
	if state.isFractured {
		state.wokenAt = c.getWokenAt(state, previousOwner)
		c.presence[previousOwner].fracturedCount.Add(-1)
		c.presence[state.owner].fracturedCount.Add(1)
	}
	state.missing, state.missingSince = allServers&^acknowledged, now
	state.isPresumed, state.isFixSent = false, false
	if state.missing == 0 {
		c.closeFracture(index, state, HealedByTransfer)
		return
	}
	c.deliveriesMutex.Lock()
	c.deliveries = append(c.deliveries, delivery{index, now})
	c.deliveriesMutex.Unlock()
}

// markPassing takes a reply showing that the server has the current AN.
func (c *Checker) markPassing(e exchange, index int, state *coinState) {
	server := newServerSet(e.server)
	if state.missing&server == 0 || !e.isCurrent {
		return
	}
	c.markStored(index, server)
	state.acknowledgedAt = e.receivedAt
	if e.op == wire.OpFix {
		c.openFracture(index, state, c.isOutageSince(server, state.missingSince-c.config.DeliveryTimeout), false)
		state.isFixSent = true
	}
	if state.missing &^= server; state.missing != 0 {
		return
	}
	switch {
	case state.isFixSent:
		c.closeFracture(index, state, HealedByFix)
	case state.isPresumed:
		c.closeFracture(index, state, 0)
	default:
		c.closeFracture(index, state, HealedByTransfer)
	}
}

// markFailing takes a reply showing that the server lacks the current AN.
func (c *Checker) markFailing(e exchange, index int, state *coinState) {
	server := newServerSet(e.server)
	switch {
	case state.missing&server != 0:
		state.isPresumed = false
	case e.isCurrent && e.sentAt > max(state.missingSince, state.acknowledgedAt):
		// The server had the AN and lost it, which only a fault explains.
		state.missing |= server
		c.openFracture(index, state, true, false)
	}
}

// CountFractured returns the number of fractured coins of online and of offline
// wallets, and the number of saves that are still within DeliveryTimeout. It
// first marks as fractured the coins whose DeliveryTimeout has passed, so call
// it several times a second.
func (c *Checker) CountFractured() (online, offline, deliveryCount int) {
	deadline := c.config.Now() - c.config.DeliveryTimeout
	c.deliveriesMutex.Lock()
	dueCount := 0
	for dueCount < len(c.deliveries) && c.deliveries[dueCount].savedAt <= deadline {
		dueCount++
	}
	due := c.deliveries[:dueCount]
	c.deliveries = c.deliveries[dueCount:]
	deliveryCount = len(c.deliveries)
	c.deliveriesMutex.Unlock()

	for _, d := range due {
		c.updateCoin(d.index, func(state *coinState) {
			if state.missing != 0 && state.missingSince <= d.savedAt {
				c.openFracture(d.index, state, c.isOutageSince(state.missing, d.savedAt-c.config.DeliveryTimeout), false)
			}
		})
	}
	for wallet := range c.presence {
		if p := &c.presence[wallet]; p.isOffline.Load() {
			offline += int(p.fracturedCount.Load())
		} else {
			online += int(p.fracturedCount.Load())
		}
	}
	return online, offline, deliveryCount
}

// Fractures summarizes the fractures of one run.
type Fractures struct {
	// Healings has one element for each coin that a fault fractured.
	Healings []Healing
	// OtherDurations has, for each fracture that no fault explains, the time from the
	// last save, or the owner's waking, to its end. Lost or slow messages cause them.
	OtherDurations []time.Duration
	// LateFixCount counts the fixes that were sent with unexpired tickets and
	// acknowledged after those expired. The record cannot show when they were applied.
	LateFixCount int
}

// TakeFractures returns the fractures since its last call, and forgets when wallets were woken.
func (c *Checker) TakeFractures() Fractures {
	c.otherMutex.Lock()
	fractures := Fractures{OtherDurations: c.otherDurations, LateFixCount: int(c.lateFixCount.Swap(0))}
	c.otherDurations = nil
	c.otherMutex.Unlock()
	for index := range c.coins {
		c.updateCoin(index, func(state *coinState) {
			if state.isFractured && state.isByFault {
				state.healing = Healing{WokenAt: c.getWokenAt(state, state.owner), Cause: NotHealed}
			}
			if state.healing.Cause != 0 {
				fractures.Healings = append(fractures.Healings, state.healing)
			}
			state.healing = Healing{}
		})
	}
	for wallet := range c.presence {
		c.presence[wallet].wokenAt.Store(0)
	}
	return fractures
}

// DescribeFractures describes the first few fractured coins.
func (c *Checker) DescribeFractures() string {
	var descriptions []string
	for index := 0; index < len(c.coins) && len(descriptions) < maxExamples; index++ {
		if state := c.getCoin(index); state.isFractured {
			descriptions = append(descriptions, fmt.Sprintf("generation %d of coin %d in wallet %d, on the servers with mask %#x",
				state.generation, c.config.Coins.GetCoinID(index), state.owner, uint32(state.missing)))
		}
	}
	return strings.Join(descriptions, "; ")
}
