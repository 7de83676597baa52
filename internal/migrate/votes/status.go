package votes

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

const (
	// minLoggedWait is how long one wait lasts before the log names it, and waitLogInterval the time between its lines.
	minLoggedWait   = 5 * time.Second
	waitLogInterval = time.Minute
	// maxLoggedCoins is the number of contradicted records that one attempt logs.
	maxLoggedCoins = 10
)

// Wait says what a server waits for in a migration.
type Wait string

// The waits. Wait.Describe explains each.
const (
	WaitAbsent        Wait = "absent"
	WaitWithoutData   Wait = "without_data"
	WaitReports       Wait = "reports"
	WaitFinishedEarly Wait = "finished_early"
	WaitDigests       Wait = "digests"
	WaitDiffering     Wait = "differing"
	WaitPeers         Wait = "peers"
)

// Waits lists the values of Wait.
var Waits = []Wait{WaitAbsent, WaitWithoutData, WaitReports, WaitFinishedEarly, WaitDigests, WaitDiffering, WaitPeers}

var waitDescriptions = map[Wait]string{
	WaitAbsent: "these servers have not reported: start them with this release, " +
		"on an empty disk if theirs is lost",
	WaitWithoutData: "too many servers have empty or discarded disks: " +
		"put their data back and run 'lodestone server trust'",
	WaitReports: "these servers have yet to answer the comparison: " +
		"if it makes no progress, check their links, or replace the disk of a faulty one",
	WaitFinishedEarly: "these servers claim to have finished although votes are unsettled: replace their disks",
	WaitDigests:       "these servers have not settled their votes yet: their logs say what they wait for",
	WaitDiffering: "these servers hold other records than the rest: replace their disks, " +
		"or revert the upgrade if more than 6 servers would then have lost data",
	WaitPeers: "this server has nothing to settle, and these servers have not finished: " +
		"their logs say what they wait for",
}

// Describe returns the cause of w and its remedy, or "" for an unknown w.
func (w Wait) Describe() string { return waitDescriptions[w] }

// Status is a migration's state at one moment.
type Status struct {
	// Wait is empty unless a migration keeps the server from serving.
	Wait Wait
	// Servers holds the servers that Wait concerns.
	Servers quorum.Set
}

// GetStatus returns the first condition that keeps a running migration from finishing,
// or else a recovery from using its migrating peers.
func (m *Migration) GetStatus() Status {
	if !m.isRunning {
		if migrating := m.members.FindMigratingPeers(); migrating != 0 && !m.members.IsServing() {
			return Status{WaitPeers, migrating}
		}
		return Status{}
	}
	absent, withoutData := m.findAbsentPeers(), m.findServersWithoutData()
	settling := m.findPeers(wire.MigrationSettling)
	switch stage := m.getOwnStatus().Stage; {
	case m.members.GetPhase() == membership.PhaseIncarnation:
		return Status{WaitAbsent, m.members.Others &^ m.members.GetLivePeers()}
	case absent != 0:
		return Status{WaitAbsent, absent}
	case withoutData.Len() > m.members.Size.RollbackBound():
		return Status{WaitWithoutData, withoutData}
	case stage == wire.MigrationWithoutData:
		return Status{WaitPeers, settling | m.findPeers(wire.MigrationSettled)}
	case m.attempt.stage == attemptBlocked:
		return Status{WaitFinishedEarly, m.findPeers(wire.MigrationFinished)}
	case stage != wire.MigrationSettled:
		return Status{WaitReports, m.catchUp.FindUnansweredPeers()}
	case settling != 0:
		return Status{WaitDigests, settling}
	case m.findDifferingServers() != 0:
		return Status{WaitDiffering, m.findDifferingServers()}
	default:
		return Status{}
	}
}

// waitLog is the state of LogWait.
type waitLog struct {
	wait      Wait
	nextLogAt time.Duration
}

// LogWait logs, at intervals, what GetStatus returns and its remedy. It runs on each tick of a recovery.
func (m *Migration) LogWait(now time.Duration) {
	status := m.GetStatus()
	if status.Wait != m.waitLog.wait {
		m.waitLog = waitLog{status.Wait, now + minLoggedWait}
	}
	if status.Wait != "" && now >= m.waitLog.nextLogAt {
		m.waitLog.nextLogAt = now + waitLogInterval
		m.logger.Warn("migration waits, because "+status.Wait.Describe(),
			"servers", fmt.Sprintf("%d", slices.Collect(status.Servers.Members())))
	}
}
