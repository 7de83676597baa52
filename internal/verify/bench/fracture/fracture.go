package fracture

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/verify/checker"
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

// coinState is what the record shows about the servers on which one coin passes.
type coinState struct {
	generation, owner uint32
	// tagPrefix is the first bytes of the saved tag, and 0 for generation 1.
	tagPrefix uint64
	// missing holds the servers that have not acknowledged the current AN. It has
	// not grown since missingSince, nor shrunk since acknowledgedAt.
	missing                      checker.ServerSet
	missingSince, acknowledgedAt time.Duration
	// isFractured is false while missing holds only servers to which a new AN is on its way.
	isFractured bool
	// isByFault means that a fault explains the fracture.
	isByFault bool
	// isPresumed means that only the time of a snapshot shows the fracture, and no reply yet.
	isPresumed bool
	isFixSent  bool
	// isInspected means that an inspection, which the owner does not see, has shown a part of the healing.
	isInspected bool
	// queuedServers holds the servers whose inspectionQueue has the coin.
	queuedServers checker.ServerSet
	fix           FixBounds
	// wokenAt is when an earlier owner of the fractured coin came back online, or 0.
	wokenAt time.Duration
	// fracturedAt is when isFractured was last set.
	fracturedAt time.Duration
}

// Healing is the end of a fracture.
type Healing struct {
	FracturedAt, At time.Duration
	// WokenAt is when an owner of the fractured coin came back online, or 0 if none was offline.
	WokenAt time.Duration
	Cause   Cause
	// IsSuperseded means that a fault fractured the coin again afterwards.
	IsSuperseded bool
	// SeenAt is At before Fractures.ApplyInstalls, which sets it.
	SeenAt time.Duration
	// Owner is the wallet that had the coin at SeenAt.
	Owner      uint32
	Fix        Fix
	EarlierFix *EarlierFix
	coinIndex  uint32
}

type presence struct {
	isOffline atomic.Bool
	wokenAt   atomic.Int64
	// fracturedCount is the number of the wallet's coins that are fractured.
	fracturedCount atomic.Int32
	// fracturedWakeAt is the first wake since fracturedCount was last 0, or 0.
	fracturedWakeAt atomic.Int64
}

type delivery struct {
	index   int
	savedAt time.Duration
}

// SetOnline records that wallet goes silent or comes back.
func (t *Tracker) SetOnline(wallet int, isOnline bool) {
	p, now := &t.presence[wallet], int64(t.config.Now())
	if wasOffline := p.isOffline.Swap(!isOnline); !wasOffline || !isOnline {
		return
	}
	p.wokenAt.Store(now)
	t.listsMutex.Lock()
	defer t.listsMutex.Unlock()
	if p.fracturedCount.Load() > 0 {
		p.fracturedWakeAt.CompareAndSwap(0, now)
	}
}

// HasFractures reports whether wallet owns a fractured coin.
func (t *Tracker) HasFractures(wallet int) bool { return t.presence[wallet].fracturedCount.Load() > 0 }

// Wake is the return of a wallet that had fractured coins.
type Wake struct {
	// HealedAt is when the wallet next had none, or 0.
	At, HealedAt time.Duration
	Wallet       uint32
}

// removeFracture records that wallet has one fractured coin fewer.
func (t *Tracker) removeFracture(wallet uint32, at time.Duration) {
	p := &t.presence[wallet]
	if p.fracturedCount.Add(-1) > 0 {
		return
	}
	t.listsMutex.Lock()
	defer t.listsMutex.Unlock()
	if wokenAt := time.Duration(p.fracturedWakeAt.Swap(0)); wokenAt != 0 {
		t.wakes = append(t.wakes, Wake{wokenAt, max(at, wokenAt), wallet})
	}
}

func (t *Tracker) openFracture(state *coinState, isByFault, isPresumed bool) {
	if !state.isFractured {
		state.isFractured, state.isByFault, state.isPresumed, state.isFixSent, state.wokenAt = true, false, isPresumed, false, 0
		state.fracturedAt, state.isInspected = t.config.Now(), false
		t.presence[state.owner].fracturedCount.Add(1)
	}
	state.isByFault = state.isByFault || isByFault
	if t.config.HasHiddenWallets {
		state.isFixSent, state.fix.Servers = true, state.fix.Servers|state.missing
	}
}

// closeFracture ends the fracture, if any. cause is 0 if the coin was not fractured after all.
func (t *Tracker) closeFracture(index int, state *coinState, at time.Duration, cause Cause) {
	if !state.isFractured {
		return
	}
	state.isFractured = false
	t.removeFracture(state.owner, at)
	defer delete(t.stripes[index%stripeCount].earlierFixes, index)
	switch {
	case cause == 0:
	case state.isByFault:
		t.addHealing(index, state, at, cause)
	default:
		t.listsMutex.Lock()
		defer t.listsMutex.Unlock()
		t.otherDurations = append(t.otherDurations, at-max(state.missingSince, t.getWokenAt(state, state.owner)))
		t.otherFixes = append(t.otherFixes, SeenFix{t.getFix(index, state), at})
	}
}

func (t *Tracker) addHealing(index int, state *coinState, at time.Duration, cause Cause) {
	stripe := &t.stripes[index%stripeCount]
	healing := Healing{
		FracturedAt: state.fracturedAt, At: at, WokenAt: t.getWokenAt(state, state.owner), Cause: cause, coinIndex: uint32(index),
		Owner: state.owner, Fix: t.getFix(index, state), EarlierFix: stripe.earlierFixes[index],
	}
	stripe.healings = append(stripe.healings, healing)
	if cause != NotHealed && (state.isInspected || t.config.HasHiddenWallets) && t.lossCount.Load() > 0 {
		t.listsMutex.Lock()
		defer t.listsMutex.Unlock()
		t.unasked = append(t.unasked, healing)
	}
}

func (t *Tracker) getWokenAt(state *coinState, owner uint32) time.Duration {
	return max(state.wokenAt, time.Duration(t.presence[owner].wokenAt.Load()))
}

func (t *Tracker) markStored(index int, servers checker.ServerSet) {
	for _, snapshot := range t.getSnapshots() {
		snapshot.changed[index].Or(uint32(servers))
	}
}

// markTransferred takes a save, of which the servers in acknowledged have the AN.
func (t *Tracker) markTransferred(index int, state *coinState, previousOwner uint32, acknowledged checker.ServerSet, now time.Duration) {
	t.markStored(index, checker.AllServers)
	if state.isFractured {
		state.wokenAt = t.getWokenAt(state, previousOwner)
		t.removeFracture(previousOwner, now)
		t.presence[state.owner].fracturedCount.Add(1)
	}
	state.missing, state.missingSince = checker.AllServers&^acknowledged, now
	state.isPresumed, state.isFixSent, state.fix = false, false, FixBounds{LackedAt: toMilliseconds(now)}
	if state.missing == 0 {
		t.closeFracture(index, state, now, HealedByTransfer)
		return
	}
	t.deliveriesMutex.Lock()
	t.deliveries = append(t.deliveries, delivery{index, now})
	t.deliveriesMutex.Unlock()
}

// markPassing takes a reply showing that the server has the current AN.
func (t *Tracker) markPassing(e reply, index int, state *coinState) {
	server := checker.ServerSet(1) << e.Server
	if state.missing&server == 0 || !e.isCurrent {
		return
	}
	t.markStored(index, server)
	state.acknowledgedAt = e.Time.Duration()
	if state.fix.Servers&server == 0 {
		state.fix.OthersPassedAt = max(state.fix.OthersPassedAt, toMilliseconds(state.acknowledgedAt))
	}
	state.isInspected = state.isInspected || e.Type == "inspection"
	if e.Op == "fix" {
		t.openFracture(state, t.isOutageSince(server, state.missingSince-t.config.DeliveryTimeout), false)
		state.isFixSent = true
	}
	if state.missing &^= server; state.missing != 0 {
		return
	}
	switch {
	case state.isFixSent:
		t.closeFracture(index, state, e.Time.Duration(), HealedByFix)
	case state.isPresumed:
		t.closeFracture(index, state, e.Time.Duration(), 0)
	default:
		t.closeFracture(index, state, e.Time.Duration(), HealedByTransfer)
	}
}

// markFailing takes a reply showing that the server lacks the current AN.
func (t *Tracker) markFailing(e reply, index int, state *coinState) {
	server := checker.ServerSet(1) << e.Server
	switch {
	case state.missing&server != 0:
		state.isPresumed = false
		state.fix.FailedAt = max(state.fix.FailedAt, toMilliseconds(e.SentAt.Duration()))
	case e.isCurrent && e.SentAt.Duration() > max(state.missingSince, state.acknowledgedAt):
		// The server had the AN and lost it. Without a fault, only a new round does that: it drops a transfer's vote.
		isTransferred := state.generation > 1 && state.missingSince != 0
		t.markLacking(index, state, server, e.SentAt.Duration())
		t.openFracture(state, !isTransferred || t.isOutageSince(server, state.missingSince-t.config.DeliveryTimeout), false)
	}
}

// MayBeFixed reports whether a wallet may have sent a fix of the current generation of the coin at index.
func (t *Tracker) MayBeFixed(index int) bool { return t.getCoin(index).isFixSent }

// MarkAudited records that the final audit showed the coin at index passing on every server.
func (t *Tracker) MarkAudited(index int) {
	t.updateCoin(index, func(state *coinState) {
		if state.missing&^state.fix.Servers != 0 {
			state.fix.OthersPassedAt = toMilliseconds(t.config.Now())
		}
		state.missing = 0
		t.closeFracture(index, state, t.config.Now(), HealedUnobserved)
	})
}

// CountFractured returns the number of fractured coins of online and of offline
// wallets, and the number of saves that are still within DeliveryTimeout. It
// first marks as fractured the coins whose DeliveryTimeout has passed, so call
// it several times a second.
func (t *Tracker) CountFractured() (online, offline, deliveryCount int) {
	deadline := t.config.Now() - t.config.DeliveryTimeout
	t.deliveriesMutex.Lock()
	dueCount := 0
	for dueCount < len(t.deliveries) && t.deliveries[dueCount].savedAt <= deadline {
		dueCount++
	}
	due := t.deliveries[:dueCount]
	t.deliveries = t.deliveries[dueCount:]
	deliveryCount = len(t.deliveries)
	t.deliveriesMutex.Unlock()

	for _, d := range due {
		t.updateCoin(d.index, func(state *coinState) {
			if state.missing != 0 && state.missingSince <= d.savedAt {
				t.openFracture(state, t.isOutageSince(state.missing, d.savedAt-t.config.DeliveryTimeout), false)
			}
		})
	}
	for wallet := range t.presence {
		if p := &t.presence[wallet]; p.isOffline.Load() {
			offline += int(p.fracturedCount.Load())
		} else {
			online += int(p.fracturedCount.Load())
		}
	}
	return online, offline, deliveryCount
}

// Fractures summarizes the fractures of one run.
type Fractures struct {
	// Healings has one element for each time that a fault fractured a coin.
	Healings []Healing
	// OtherDurations has, for each fracture that no fault explains, the time from the
	// last save, or the owner's waking, to its end. Lost or slow messages cause them.
	OtherDurations []time.Duration
	// OtherFixes has the fix, if any, that ended each of OtherDurations.
	OtherFixes []SeenFix
	// Confirmations repeats the Healings that their owners did not see, with At as the time of the owner's
	// confirmation, or with the Cause NotHealed if that is outstanding.
	Confirmations []Healing
	Wakes         []Wake
	// Origin is what a caller has subtracted from the times of Healings and Wakes, but not from those of their fixes.
	Origin time.Duration
	// DeliveryTimeout is that of the Config.
	DeliveryTimeout time.Duration
}

// TakeFractures returns the fractures since its last call, and forgets when wallets were woken.
func (t *Tracker) TakeFractures() Fractures {
	t.listsMutex.Lock()
	fractures := Fractures{OtherDurations: t.otherDurations, Confirmations: t.takeConfirmations(), Wakes: t.wakes}
	fractures.OtherFixes, fractures.DeliveryTimeout = t.otherFixes, t.config.DeliveryTimeout
	t.otherDurations, t.otherFixes, t.wakes = nil, nil, nil
	t.listsMutex.Unlock()
	for index := range t.coins {
		t.updateCoin(index, func(state *coinState) {
			if state.isFractured && state.isByFault {
				t.addHealing(index, state, 0, NotHealed)
			}
		})
	}
	hasLaterHealing := make([]bool, len(t.coins))
	for index := range t.stripes {
		stripe := &t.stripes[index]
		stripe.mutex.Lock()
		for _, healing := range slices.Backward(stripe.healings) {
			healing.IsSuperseded, hasLaterHealing[healing.coinIndex] = hasLaterHealing[healing.coinIndex], true
			fractures.Healings = append(fractures.Healings, healing)
		}
		stripe.healings = nil
		stripe.mutex.Unlock()
	}
	for wallet := range t.presence {
		t.presence[wallet].wokenAt.Store(0)
		if wokenAt := t.presence[wallet].fracturedWakeAt.Swap(0); wokenAt != 0 {
			fractures.Wakes = append(fractures.Wakes, Wake{At: time.Duration(wokenAt), Wallet: uint32(wallet)})
		}
	}
	return fractures
}

// DescribeFractures describes the first few fractured coins.
func (t *Tracker) DescribeFractures() string {
	var descriptions []string
	for index := 0; index < len(t.coins) && len(descriptions) < maxDescribedCount; index++ {
		if state := t.getCoin(index); state.isFractured {
			descriptions = append(descriptions, fmt.Sprintf("generation %d of coin %d in wallet %d, on the servers with mask %#x",
				state.generation, t.config.Coins.GetCoinID(index), state.owner, uint32(state.missing)))
		}
	}
	return strings.Join(descriptions, "; ")
}
