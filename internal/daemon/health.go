package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// stallTimeout is how long one commit may take before the server reports monitor.StateStalled.
	stallTimeout        = 5 * time.Second
	healthCheckInterval = 500 * time.Millisecond
	// maxContactGap is the longest time between two checks with a quorum that does not count as an absence.
	maxContactGap = healthCheckInterval * 3 / 2
)

// health holds the faults and boot-clock times that a Node, which sees neither its syncs nor its pauses, cannot report.
type health struct {
	// commitStartedAt is 0 between commits, and probeStartedAt between probes of the disk.
	commitStartedAt, probeStartedAt atomic.Int64
	// The server has heard a quorum at every check from contactStartedAt to contactCheckedAt.
	contactStartedAt, contactCheckedAt atomic.Int64
	snapshotAge                        timedRead[float64]
	// These are the fields of monitor.Status with the same names.
	isStoreDamaged, isCheckpointFailing, isSnapshotFailing atomic.Bool
}

func (h *health) isStalled(now time.Duration) bool {
	isOverdue := func(startedAt int64) bool { return startedAt != 0 && now-time.Duration(startedAt) > stallTimeout }
	return isOverdue(h.commitStartedAt.Load()) || isOverdue(h.probeStartedAt.Load())
}

func (h *health) hasContact(now time.Duration) bool {
	return now-time.Duration(h.contactCheckedAt.Load()) <= maxContactGap
}

func (h *health) recordContact(now time.Duration) {
	if !h.hasContact(now) {
		h.contactStartedAt.Store(int64(now))
	}
	h.contactCheckedAt.Store(int64(now))
}

// getContactDuration returns the time since the server last started, resumed or regained a quorum.
func (h *health) getContactDuration(now time.Duration) time.Duration {
	if !h.hasContact(now) {
		return 0
	}
	return now - time.Duration(h.contactStartedAt.Load())
}

// runHealthChecks records contact with a quorum, and logs stalls and wallets' other wire versions, until ctx ends.
func (p *process) runHealthChecks(ctx context.Context, running *runningNode) {
	wasStalled, loggedVersions := false, map[uint32]bool{0: true}
	for ticks := time.Tick(healthCheckInterval); waitForValue(ctx, ticks); {
		if running.node.GetStatus().ServingPeers.With(p.self).Len() >= p.Fleet.Size().Quorum() {
			p.health.recordContact(readBootClock())
		}
		isStalled := p.health.isStalled(readBootClock())
		if isStalled && !wasStalled {
			p.Logger.Error("the disk has stalled, so this server acknowledges nothing", "data_directory", p.DataDirectory)
		} else if wasStalled && !isStalled {
			p.Logger.Info("the stalled commit has ended")
		}
		wasStalled = isStalled
		if version := running.wallets.GetStats().OtherVersion; !loggedVersions[version] {
			loggedVersions[version] = true
			p.Logger.Warn("a wallet uses another wire version, and is not served", "wallet_wire_version", version, "wire_version", wire.Version)
		}
	}
}
