package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// The fix of datagramPartCoins fits a datagram. More than wire.MaxSmallRepairCoins go by TCP, in larger parts.
	datagramPartCoins, streamPartCoins = 8, 256
	// relayCount is how many relays one run uses or tries, before and after its probe.
	relayCount = 4
	// The window counts parts. It grows with each whose fix leaves within maxPartDelay, and shrinks
	// otherwise, so that tickets do not expire on a slow link.
	minWindow, initialWindow, maxWindow = 2, wire.MaxSmallRepairCoins / datagramPartCoins, 256
	maxPartDelay                        = time.Second
	// walletWorkerCount parts of a wallet's run derive their secrets at once, which leaves the other cores to payments.
	walletWorkerCount = 2
)

// run repairs all unconfirmed coins of one target, as a stream of parts. A part
// leaves the window when its fix is sent, since the relay and the target regulate the rest.
type run struct {
	target  *target
	rpc     *rpc.Caller
	backlog backlog
	// isOutdated means that there may be coins beyond the backlog, and hasSkipped that there may be once the parts end.
	isOutdated, hasSkipped, isLarge, hasFailed bool
	// hasSentHostFix means that a relay has given a host tickets for the target.
	hasSentHostFix bool
	referralCount  uint8
	// failedPartCount belongs to a host's run.
	failedPartCount uint8
	isClosed        bool
	// pauseTimer is pending while a host starts no part, until pausedUntil.
	pauseTimer  *engine.Timer
	pausedUntil time.Duration
	// awaitsProofWindow means that the backlog waits for the proofWindow.
	awaitsProofWindow bool
	// relays holds those that have not failed. A small run uses only the first.
	relays []coin.ServerIndex
	// usableRelays holds the servers that may join relays, those of preferredRelays first.
	usableRelays, preferredRelays quorum.Set
	// probe is nil unless one is in progress.
	probe     *rpc.Exchange
	hasProbed bool
	parts     []*part
	// monitoredRelays holds the sender of the first notice, if any. Should it fail, the wallet's other subscription sends another notice.
	monitoredRelays quorum.Set
	// notice is the ID of the latest one.
	notice uint32
	// firstWait is what the first notice has announced.
	firstWait time.Duration
	// window holds the parts that have not sent a fix.
	window       flow.Window
	startedCount int
	// maxRelayCount bounds relays.
	maxRelayCount int
	workers       *workerPool
}

// newRun returns a run through some of relays, starting at first or its successor. If they are too few, any serving server may do.
func newRun(t *target, relays quorum.Set, first coin.ServerIndex) *run {
	caller := t.scheduler.rpc
	r := &run{
		target: t, rpc: caller, isOutdated: true, maxRelayCount: relayCount,
		window: flow.NewWindow(minWindow, initialWindow, maxWindow),
		relays: make([]coin.ServerIndex, 0, relayCount), usableRelays: (relays | caller.Serving) & caller.Engine.Size.All().Without(t.server), preferredRelays: relays,
	}
	if host := t.scheduler.getHost(); host != nil {
		r.maxRelayCount, r.workers = coin.MaxServers, &host.workers
	} else {
		r.workers = &workerPool{limit: walletWorkerCount}
	}
	r.addRelays(first)
	return r
}

// addRelays adds usable relays up to maxRelayCount, starting at first or its successor.
func (r *run) addRelays(first coin.ServerIndex) {
	size := int(r.rpc.Engine.Size)
	for _, candidates := range [...]quorum.Set{r.usableRelays & r.preferredRelays, r.usableRelays} {
		for offset := range size {
			relay := coin.ServerIndex((int(first) + offset) % size)
			if candidates.Has(relay) && len(r.relays) < r.maxRelayCount && !slices.Contains(r.relays, relay) {
				r.relays = append(r.relays, relay)
			}
		}
	}
}

// start begins r under a notice of server from, and reports whether a part uses that.
func (r *run) start(notice wire.RepairNotice, from coin.ServerIndex) bool {
	r.notice, r.firstWait = notice.ID, min(notice.Wait, wire.MaxRepairWait)
	if notice.ID != 0 {
		r.monitoredRelays = r.monitoredRelays.With(from)
	}
	isUsed := len(r.relays) > 0 && r.relays[0] == from && r.startPart(notice.ID)
	r.advance()
	return isUsed
}

func (r *run) fillWindow() {
	for hasStarted := true; hasStarted && r.window.GetRoom() > 0 && !r.pauseTimer.IsPending(); {
		hasStarted = r.startPart(0)
	}
}

// addCoins notes that the target may lack further coins.
func (r *run) addCoins() {
	if r.isOutdated = true; len(r.parts) > 0 {
		r.fillWindow()
	}
}

// advance fills the window, and ends r once it has no part and awaits none.
func (r *run) advance() {
	if len(r.parts) == 0 && r.hasSkipped {
		r.isOutdated, r.hasSkipped = true, false
	}
	r.fillWindow()
	isWaiting := r.awaitsProofWindow || r.pauseTimer.IsPending() || r.probe != nil && !r.backlog.isEmpty()
	if len(r.parts) == 0 && !isWaiting {
		r.probe.Close()
		r.target.endRun(r.hasFailed || !r.backlog.isEmpty())
	}
}

// refillBacklog lists the coins again once few parts remain, so that new coins do not wait for a lost result.
func (r *run) refillBacklog() {
	if !r.backlog.isEmpty() || r.window.GetInFlight() > 0 || len(r.parts) >= initialWindow ||
		!r.isOutdated || r.hasFailed {
		return
	}
	r.isOutdated = false
	ids := slices.DeleteFunc(r.target.scheduler.holdings.SelectCoins(r.target.server), func(id coin.ID) bool {
		isInPart := slices.ContainsFunc(r.parts, func(p *part) bool { return p.hasCoin(id) })
		// The coin may have changed since its part began.
		r.hasSkipped = r.hasSkipped || isInPart
		return isInPart
	})
	r.addToBacklog(ids)
	windowSize := initialWindow
	r.isLarge = len(ids) > wire.MaxSmallRepairCoins
	if r.target.scheduler.getHost() != nil {
		r.isLarge, windowSize = true, min(r.workers.limit, maxInitialHostWindow)
	} else if r.isLarge {
		windowSize = minWindow
	}
	r.window = flow.NewWindow(minWindow, windowSize, maxWindow)
}

func (r *run) addToBacklog(ids []coin.ID) {
	var plainCoins, proofCoins []queuedCoin
	for _, id := range ids {
		found := r.target.scheduler.holdings.FindCoin(id)
		queued := queuedCoin{id, r.target.scheduler.getPartKey(&found)}
		if r.expectsProofs(&found) {
			proofCoins = append(proofCoins, queued)
		} else {
			plainCoins = append(plainCoins, queued)
		}
	}
	r.backlog.addCoins(false, plainCoins)
	r.backlog.addCoins(true, proofCoins)
}

// allowsFragments reports whether a small run may put all its coins into one part, whose fix takes several datagrams.
// That saves collections. After a failure or a refusal, the tickets of so many coins may not fit a datagram.
func (r *run) allowsFragments() bool {
	t := r.target
	return t.failureCount == 0 && t.silentRelayCount == 0 && len(r.backlog.proofCoins) == 0 &&
		t.scheduler.holdings.FindMaxRefusalCount() == 0
}

// startPart reports whether there were a relay and coins for another part.
func (r *run) startPart(notice uint32) bool {
	r.awaitsProofWindow = false
	for {
		r.refillBacklog()
		if r.backlog.isEmpty() || len(r.relays) == 0 {
			return false
		}
		size, relay := datagramPartCoins, r.relays[0]
		if r.isLarge {
			size, relay = streamPartCoins, r.relays[r.startedCount%len(r.relays)]
		} else if r.allowsFragments() {
			size = wire.MaxSmallRepairCoins
		}
		if r.target.scheduler.getHost() != nil {
			size = wire.MaxRequestCoins
		}
		ids, expectsProofs := r.backlog.takeCoins(size, r.target.proofWindow)
		if len(ids) == 0 {
			r.awaitsProofWindow = true
			return false
		}
		details := make([]Coin, 0, len(ids))
		for _, id := range ids {
			if found := r.target.scheduler.holdings.FindCoin(id); found.Targets.Has(r.target.server) {
				details = append(details, found)
			}
		}
		if len(details) > 0 {
			p := &part{
				run: r, coins: listVersions(details), details: details, relay: relay,
				expectsProofs: expectsProofs, usesStream: r.isLarge, isOpen: true,
			}
			r.parts, r.startedCount = append(r.parts, p), r.startedCount+1
			r.window.Acquire(1)
			if expectsProofs {
				r.target.proofWindow.setState(p, proofsReserved)
			}
			p.start(notice)
			return true
		}
	}
}

// leaveWindow follows the first fix of p, whose derivation has waited preemptedTime for a core.
func (r *run) leaveWindow(p *part, preemptedTime time.Duration) {
	if !p.isOpen {
		return
	}
	p.isOpen = false
	now, host := r.rpc.Engine.Now(), r.target.scheduler.getHost()
	queueing := now - p.request.SentAt - 2*r.rpc.GetMinRoundTrip()
	// Parts are also late behind a relay's queue or a stall, after which the window must grow as fast as at the start.
	// A host's window also protects its payments, whose delay is not part of queueing.
	if host == nil && queueing < maxPartDelay/2 {
		r.window.ReleaseWithHeadroom(1, p.request.SentAt)
	} else {
		r.window.Release(1, queueing >= maxPartDelay || host != nil && host.isCongested(), p.request.SentAt, now)
	}
	// The host's payments wait for the same cores, and even a single worker may take all that they leave.
	if host != nil && host.hasRecentPayment() {
		r.pauseParts(preemptedTime)
	}
	if host != nil && !r.hasSentHostFix {
		r.hasSentHostFix = true
		r.target.scheduler.holdings.HandleTransition()
	}
	r.advance()
}

func (r *run) removePart(p *part) {
	p.close()
	if p.isOpen {
		r.window.Cancel(1)
	}
	index := slices.Index(r.parts, p)
	r.parts = slices.Delete(r.parts, index, index+1)
}

// endPart removes p, and returns its deferredCoins to the backlog. If it hasFailed, the next run takes the others.
func (r *run) endPart(p *part, hasFailed bool) {
	r.removePart(p)
	r.backlog.addCoins(true, p.listQueuedCoins(p.isDeferred))
	r.hasFailed = r.hasFailed || hasFailed
	if hasFailed && r.target.scheduler.getHost() != nil {
		r.retryPart(p)
	}
	r.advance()
}

// followReferral follows the word of relay that only referred can reach the target.
func (r *run) followReferral(relay coin.ServerIndex, referred quorum.Set) {
	r.referralCount++
	// A host's run meets every relay, so one that is cut off or lies would end each run.
	//safeguard:false host-run-outlasts-one-referral
	if r.target.scheduler.getHost() != nil && (r.hasSentHostFix || r.referralCount < minHostReferralCount) {
		r.keepRelays(r.rpc.Engine.Size.All().Without(relay))
		return
	}
	r.target.referredRelays = referred
	r.keepRelays(referred)
}

// keepRelays moves the coins of every relay outside usable to the others.
func (r *run) keepRelays(usable quorum.Set) {
	r.removeRelays(^usable)
	r.advance()
}

// removeRelays gives up failed, and returns the coins of their parts to the backlog.
func (r *run) removeRelays(failed quorum.Set) {
	r.relays, r.usableRelays = slices.DeleteFunc(r.relays, failed.Has), r.usableRelays&^failed
	for _, p := range slices.Clone(r.parts) {
		if failed.Has(p.relay) {
			r.returnCoins(p)
		}
	}
}

// returnCoins removes p, and puts its coins back into the backlog.
func (r *run) returnCoins(p *part) {
	r.removePart(p)
	r.backlog.addCoins(p.expectsProofs, p.listQueuedCoins(func(coin.ID) bool { return true }))
}

// handleNotice reports whether a part answers notice. A copy of the latest notice shows only that its answer may be lost.
func (r *run) handleNotice(notice wire.RepairNotice) bool {
	if notice.ID != r.notice {
		r.notice = notice.ID
		r.probeRelays(notice.Relays)
		return false
	}
	if len(r.parts) == 0 {
		return false
	}
	first := r.parts[0]
	isUsed := first.request.Request.Collect.Notice == notice.ID
	if isUsed && !first.hasReply && r.rpc.Engine.Now()-first.request.SentAt > r.rpc.GetRoundTrip() {
		first.sendRequest()
	}
	return isUsed
}

// probeRelays repeats every request, and gives up the relays outside reachable unless that is empty.
func (r *run) probeRelays(reachable quorum.Set) {
	for _, p := range r.parts {
		p.sendRequest()
	}
	if reachable != 0 {
		r.keepRelays(reachable)
	}
}

func (r *run) close() {
	r.isClosed = true
	r.pauseTimer.Stop()
	r.probe.Close()
	for _, p := range r.parts {
		p.close()
	}
}
