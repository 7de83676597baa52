package frontend

import (
	"math"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/route"
)

// A server in catch-up already pulls fixes, verifies them and checks their tickets. It installs
// each once its coins are compared, so that a heal takes the longer of the load and the installs.
const (
	// EveryCoin is the Progress.ComparedEnd of a serving server.
	EveryCoin = math.MaxUint64
	// Relays get no allowance while more than maxDeferredCoins wait, in about 150 MB. Twice as many are refused.
	maxDeferredCoins = 1 << 20
	// Each tick releases up to maxReleasedCoins, unless maxHeldReplies await a sync: a full outbox refuses payments.
	maxReleasedCoins, maxHeldReplies = 1 << 14, 1 << 15
)

// Progress is how far a server has recovered.
type Progress struct {
	// AcceptsFixes means that the server serves, or catches up under an established incarnation.
	AcceptsFixes bool
	// A fix may change the coins below ComparedEnd.
	ComparedEnd uint64
	// ServingDelay estimates the time until the server serves.
	ServingDelay time.Duration
}

// getProgress returns that of the latest Tick, unless the view of b is newer. Writer.InstallFix checks it again.
func (f *Frontend) getProgress(b *requestBatch) Progress {
	if b.view.Serving.Has(f.config.Self) {
		return Progress{AcceptsFixes: true, ComparedEnd: EveryCoin}
	}
	if progress := f.fixes.progress.Load(); progress != nil {
		return *progress
	}
	return Progress{}
}

// acceptsEarlyFix reports whether the server, which does not serve, takes a fix that arrived on path.
func (f *Frontend) acceptsEarlyFix(b *requestBatch, path *route.Route) bool {
	_, deferredCount := f.fixes.deferred.GetCoinCounts()
	return path.Kind == route.PeerRepair && f.getProgress(b).AcceptsFixes && deferredCount < 2*maxDeferredCoins
}

// deferFixes removes from b.decided the requests whose coins are not compared yet. It runs on the installer.
func (f *Frontend) deferFixes(b *requestBatch) {
	f.fixes.deferred.SetEpoch(b.view.Epoch)
	if comparedEnd := f.getProgress(b).ComparedEnd; comparedEnd != EveryCoin {
		for _, fix := range b.decided {
			f.flow.allowance.AddInstalled(f.fixes.deferred.DeferRequests(fix, f.config.Size, comparedEnd))
		}
	}
}

// tickDeferredFixes installs the deferred requests whose coins are compared by now.
func (f *Frontend) tickDeferredFixes() {
	if _, deferredCount := f.fixes.deferred.GetCoinCounts(); deferredCount == 0 {
		return
	}
	f.runInstaller(func(b *requestBatch) {
		f.fixes.deferred.SetEpoch(b.view.Epoch)
		if f.config.Outbox.GetHeldCount() < maxHeldReplies {
			b.decided = f.fixes.deferred.ReleaseFixes(b.decided, f.getProgress(b).ComparedEnd, maxReleasedCoins)
		}
	})
}

// updateAllowances returns the allowance of each operator, for its server and its separate relays together.
// A deferred fix is unanswered, but loads
// no queue, so it counts neither toward the regulated allowance nor as a coin that its relay holds.
func (f *Frontend) updateAllowances(
	b *requestBatch, load flowcontrol.Load, links *flowcontrol.Links, separate *relaytable.Summary,
) (allowances [coin.MaxServers]uint32) {
	deferredCounts, totalCount := f.fixes.deferred.GetCoinCounts()
	for relay, count := range deferredCounts {
		heldCount := min(uint64(links[relay].Repair.HeldCoins)+separate.HeldCoins[relay], math.MaxUint32)
		links[relay].Repair.HeldCoins = uint32(heldCount - min(uint64(count), heldCount))
	}
	if f.flow.isPulling {
		load.InstallerQueueing = max(f.fixes.installerProbe.MeasureDelay(f.fixes.installer, f.config.Network.Now),
			f.fixes.verifierProbe.MeasureDelay(f.fixes.verifiers.workers, f.config.Network.Now))
	}
	operators := (b.view.Serving | separate.Operators) & f.others
	allowances, f.flow.isPulling = f.flow.allowance.Update(load, links, operators, b.now)
	if !f.getProgress(b).AcceptsFixes || totalCount > maxDeferredCoins {
		return [coin.MaxServers]uint32{}
	}
	for relay, count := range deferredCounts {
		allowances[relay] += uint32(count)
	}
	return allowances
}
