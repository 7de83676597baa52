package frontend

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/internal/workqueue"
)

const (
	// maxCoinsPerLock is the number of coins after which fixes release the writer lock, so that payments run in between.
	maxCoinsPerLock = 64
	// A request with more coins is installed in steps of maxCoinsPerStep.
	maxCoinsPerStep = 2 * maxCoinsPerLock
	// A pulled fix of minLargeFixSize bytes costs more than its HPKE, so only the allowance limits its rate.
	minLargeFixSize = 16 << 10
	// fixesPerTask is how many sealed fixes a verifier takes at once.
	fixesPerTask = 4 * sliceSize
	// maxSealedFixBytes bounds the fixes that wait for a verifier. Only those that were not pulled can reach it.
	maxSealedFixBytes = 64 << 20
)

// fixPipeline keeps fixes off the goroutines that read sockets. A bounded pool opens and verifies
// them, and one goroutine checks and installs them, so a vote waits behind at most one holder of the writer lock.
type fixPipeline struct {
	verifiers requestQueue
	installer *workqueue.Queue
	// Tick owns the probes.
	verifierProbe, installerProbe workqueue.Probe
	// progress is that of the latest Tick. The installer owns deferred.
	progress atomic.Pointer[Progress]
	deferred repair.DeferredQueue
}

// queueSealedFixes has the verifiers serve requests.
func (f *Frontend) queueSealedFixes(b *requestBatch, requests []route.Request) {
	f.queueRequests(b, &f.fixes.verifiers, requests, f.serveSlices)
}

// serveFix verifies the fix b.request and adds it to b.fixes, or else refuses it.
func (f *Frontend) serveFix(b *requestBatch, path *route.Route, session *channel.Session) {
	if !b.view.Serving.Has(f.config.Self) && !f.acceptsEarlyFix(b, path) {
		b.sealer.AddReply(path, session, &wire.Reply{Op: wire.OpFix, Status: wire.StatusRecovering})
		return
	}
	var fix *repair.Fix
	if !f.config.Outbox.IsFull() {
		fix = f.config.Target.VerifyFix(&b.request, b.view, &b.claims)
	}
	if fix == nil {
		b.counters.BusyReplies++
		b.sealer.AddReply(path, session, &wire.Reply{Op: wire.OpFix, Status: wire.StatusBusy})
		return
	}
	fix.Senders = append(fix.Senders, repair.Sender{Route: *path, Session: *session, CoinCount: len(b.request.Coins)})
	if len(b.fixes) == 0 || !b.fixes[len(b.fixes)-1].Merge(fix) {
		b.fixes = append(b.fixes, fix)
	}
	b.counters.Requests[wire.OpFix]++
}

// runInstaller has the installer call decide, which uses the Target, and then install the fixes that it has added to b.decided.
func (f *Frontend) runInstaller(decide func(b *requestBatch)) {
	f.fixes.installer.Push(func() {
		b := f.newRequestBatch()
		decide(b)
		f.deferFixes(b)
		f.applyFixes(b)
		f.finishRequestBatch(b)
	})
}

func (f *Frontend) submitFixes(fixes []*repair.Fix) {
	f.runInstaller(func(b *requestBatch) { b.decided = f.config.Target.Submit(b.decided, fixes, b.now) })
}

func (f *Frontend) handleVerdicts(from coin.ServerIndex, reply *wire.TicketCheckReply) {
	f.runInstaller(func(b *requestBatch) {
		decided, askedAt := f.config.Target.HandleVerdicts(b.decided, from, reply)
		if b.decided = decided; askedAt != 0 && f.config.ObserveLatency != nil {
			f.config.ObserveLatency(from, b.now-askedAt)
		}
	})
}

func (f *Frontend) tickTarget() {
	if pendingCoinCount, _ := f.config.Target.GetCounts(); pendingCoinCount > 0 {
		f.runInstaller(func(b *requestBatch) {
			roundTrip := f.config.Relay.GetMedianRoundTrip(b.view.Live)
			b.decided = f.config.Target.Tick(b.decided, b.view.Live, roundTrip, b.now)
		})
	}
}

// applyFixes installs and answers the decided fixes of b.
func (f *Frontend) applyFixes(b *requestBatch) {
	for _, fix := range b.decided {
		for senders, start := fix.Senders, 0; len(senders) > 0; {
			senderCount, end := 0, start
			for ; senderCount < len(senders) && end-start < maxCoinsPerLock; senderCount++ {
				end += senders[senderCount].CoinCount
			}
			f.applyRequests(b, fix, senders[:senderCount], start, end)
			senders, start = senders[senderCount:], end
		}
		fix.Recycle()
		// A whole batch's replies would outgrow the cache, and the sealer of each pooled b.
		f.sendOutput(b)
	}
	b.decided = fifo.Truncate(b.decided)
}

// applyRequests installs the coins of fix from index start up to end, which are those of senders.
func (f *Frontend) applyRequests(b *requestBatch, fix *repair.Fix, senders []repair.Sender, start, end int) {
	// The reply has the incarnation of the first step and the stamp of the last, so that it hides no recovery.
	var view *membership.View
	var now time.Duration
	b.results = b.results[:0]
	for requestCount := len(senders); start < end; requestCount = 0 {
		stepEnd := min(start+maxCoinsPerStep, end)
		b.ids = fix.AppendCoins(b.ids[:0], start, stepEnd)
		f.config.Store.Prefetch(b.ids)
		var stepView *membership.View
		b.results, stepView, now = f.config.Writer.InstallFix(b.results, fix, start, stepEnd, requestCount)
		if stepView == nil {
			return
		}
		view, start = cmp.Or(view, stepView), stepEnd
	}
	results := b.results
	f.flow.allowance.AddInstalled(len(results))
	reply := f.buildReply(wire.OpFix, view, now)
	b.fixReplies.Reset(&reply)
	b.sealer.Expect(f.config.Random, len(senders))
	for index := range senders {
		sender := &senders[index]
		reply.Results, results = results[:sender.CoinCount], results[sender.CoinCount:]
		sender.Route.HasPassed = !slices.ContainsFunc(reply.Results, isRefusal)
		b.sealer.AddFixReply(&sender.Route, &sender.Session, b.fixReplies.Encode(reply.Results))
	}
}

func isRefusal(result replica.Result) bool { return result != replica.ResultPass }
