package gateway

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/wire"
)

const (
	// maxActiveCoins bounds the memory of the fixes for one target, to about 100 MB.
	maxActiveCoins = 3 << 16
	// A fix is at most maxFixOverhead bytes, plus maxFixCoinSize for each coin. A reply is smaller.
	maxFixOverhead, maxFixCoinSize = 512, 160
	// minReplyTimeout is added to the measured timeout of a forwarded fix, which only a broken link loses.
	minReplyTimeout = time.Second
	// maxDrainTime bounds the held fixes by the time that the target needs for them.
	// More would only load the fleet sooner.
	maxDrainTime = 3 * time.Second
	// timeConstant is the time over which a target's rate and an issuer's delay are averaged.
	timeConstant = time.Second
	// absenceGrace is how long held fixes wait for an issuer that has fallen silent,
	// which is usually a stall of its machine.
	absenceGrace = 1500 * time.Millisecond
	// expiryMargin is how long before its tickets expire a fix is last forwarded.
	expiryMargin = 4 * time.Second
)

// reach says through which servers each target can be repaired.
type reach struct {
	relays [coin.MaxServers]quorum.Set
	// own holds the targets of which this server is a relay.
	own quorum.Set
	// open holds the targets for which more repairs may start now, here or through another relay.
	open quorum.Set
	// fill is the lowest share of maxDrainTime that the fixes of any target with repairs take, or 0.
	fill float64
}

// target holds the repairs for one server.
type target struct {
	status wire.RepairStatus
	// issuers holds the serving servers that both this server and the target hear.
	issuers quorum.Set
	// nearest caches findNearest of candidates until the next Tick.
	candidates, nearest quorum.Set
	// issuerLostAt is when issuers last lost a member.
	issuerLostAt time.Duration
	// isReachable means that the target will soon accept fixes from here, and isReady that it also shares the epoch.
	isReachable, isReady bool
	// referredAt is since when only other relays reach the target, or 0.
	referredAt time.Duration
	// recovery is the latest one, which the View of version recoveredIn has shown at recoveredAt.
	recovery          wire.Recovery
	recoveredIn       uint64
	recoveredAt       time.Duration
	isRecoveryUnswept bool
	queue             repairQueue
	postponed         fifo.Queue[postponedEntry]
	// waiting holds the requested repairs of queue in the order of their arrival.
	waiting, held, forwarded queue
	coinCounts               [stateCount]int
	// replyDelay runs from forwarding a fix to its reply.
	replyDelay flow.Estimator
	// forwardedAt is when fixes could last leave.
	forwardedAt, answeredAt time.Duration
	// recoveringAt is the latest time at which the target did not serve.
	recoveringAt time.Duration
	// rate is the number of coins a second that the target answers while fixes wait.
	// It has answered answeredCount since measuredAt.
	rate          float64
	answeredCount int
	measuredAt    time.Duration
}

func (t *target) countHeldCoins() int { return t.coinCounts[stateHeld] + t.coinCounts[stateForwarded] }

func (t *target) countActiveCoins() int {
	return t.coinCounts[stateCollecting] + t.coinCounts[stateTicketed] + t.countHeldCoins()
}

func (g *Gateway) updateReach(links *flowcontrol.Links, now time.Duration) {
	g.reach = reach{}
	isFirst := true
	for relay := range g.view.Serving.Without(g.self).Members() {
		for server := range (links[relay].Repair.Targets & g.size.All()).Members() {
			g.reach.relays[server] = g.reach.relays[server].With(relay)
		}
	}
	for server := range g.size.All().Members() {
		t := &g.targets[server]
		issuers := g.view.Serving.Without(server) & links[server].Repair.Issuers
		if t.issuers&^issuers != 0 {
			t.issuerLostAt = now
		}
		t.status, t.issuers, t.candidates = links[server].Repair, issuers, 0
		t.isReachable = g.view.Live.Has(server) && t.status.Process == g.view.Processes[server] &&
			t.issuers.Has(g.self) && t.issuers.Len() >= g.size.Quorum() && t.status.ServingDelay < wire.MaxRepairWait
		t.isReady = t.isReachable && t.status.Epoch == g.view.Epoch
		if t.isReachable {
			g.reach.own, g.reach.relays[server] = g.reach.own.With(server), g.reach.relays[server].With(g.self)
		}
		// One peer's word does not send wallets to it.
		isReferred := !t.isReachable && g.reach.relays[server].Len() > 1
		t.referredAt = cmp.Or(t.referredAt, now)
		if !isReferred {
			t.referredAt = 0
		}
		if g.hasRoom(t) || isReferred {
			g.reach.open = g.reach.open.With(server)
		}
		fill := min(float64(t.estimateDrainTime())/float64(maxDrainTime), 1)
		if t.countActiveCoins() == 0 && now-t.answeredAt > resultLifetime {
			t.replyDelay = flow.Estimator{}
		} else if t.isReady && (isFirst || fill < g.reach.fill) {
			g.reach.fill, isFirst = fill, false
		}
	}
}

// hasRoom reports whether another repair's tickets would be used well within their life.
func (g *Gateway) hasRoom(t *target) bool {
	return t.isReady && t.coinCounts[stateCollecting]+t.countHeldCoins() < maxActiveCoins &&
		t.estimateDrainTime() < maxDrainTime && g.estimateWait(t) < wire.MaxRepairWait
}

// estimateWait returns the time until the target answers a fix that arrives now.
// It returns 0 for an unreachable target, so that the wallet soon asks again and learns of that.
func (g *Gateway) estimateWait(t *target) time.Duration {
	if !t.isReachable {
		return 0
	}
	return min(t.status.ServingDelay+max(g.load.GetCycle(), t.replyDelay.GetSmoothed())+t.estimateDrainTime(),
		wire.MaxRepairWait)
}

func (t *target) estimateDrainTime() time.Duration {
	return time.Duration(float64(t.coinCounts[stateHeld]) / max(t.rate, 1) * float64(time.Second))
}

// measureRate averages the rate while the target is what held fixes wait for.
// Otherwise the rate returns to the expected one.
func (t *target) measureRate(isServing bool, now time.Duration) {
	elapsed := max(now-t.measuredAt, 1)
	sample := float64(t.answeredCount) / elapsed.Seconds()
	if !isServing || t.coinCounts[stateHeld] == 0 {
		sample = flowcontrol.ExpectedInstallRate / coin.MaxServers
	}
	t.rate += (sample - t.rate) * min(float64(elapsed)/float64(timeConstant), 1)
	t.answeredCount, t.measuredAt = 0, now
}
