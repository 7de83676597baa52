//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const rollbackBound = 6

// fleetMutex is held for reading by the faults of servers and networks that may overlap, and for writing by those
// whose checks need an exact number of servers.
var fleetMutex sync.RWMutex

var crashFaults = faultGroup{
	"server_kill": injectOnServers(6, func(random *rand.Rand, targets []*server) bool {
		defer runForEach(targets, (*server).startServer)
		defer sleepBetween(random, 0, 2500)
		return confirmEach(targets, (*server).kill)
	}),
	"server_pause": injectOnServers(6, func(random *rand.Rand, targets []*server) bool {
		defer runForEach(targets, (*server).resume)
		defer sleepBetween(random, 200, 4000)
		return confirmEach(targets, (*server).pause)
	}),
	"server_restart": injectOnServers(serverCount, func(_ *rand.Rand, targets []*server) bool {
		defer runForEach(targets, (*server).startServer)
		return confirmEach(targets, (*server).kill)
	}),
	"server_reboot": injectOnServers(4, func(_ *rand.Rand, targets []*server) bool {
		targets = omitFaultyServer(targets)
		isConfirmed := rebootServers(targets)
		waitForRecovery(targets)
		return isConfirmed
	}),
}

// Each of rollbackFaults waits for its recoveries, so the rollback bound holds.
var rollbackFaults = faultGroup{
	"server_snapshot_restore": func(random *rand.Rand, detail object) bool {
		return injectRollback(random, detail, false)
	},
	"server_wipe": func(random *rand.Rand, detail object) bool { return injectRollback(random, detail, true) },
}

// confirmEach reports whether there are targets, and inject is true for each.
func confirmEach[T any](targets []T, inject func(T) bool) bool {
	var hasFailed atomic.Bool
	runForEach(targets, func(target T) {
		if !inject(target) {
			hasFailed.Store(true)
		}
	})
	return len(targets) > 0 && !hasFailed.Load()
}

func shuffleServers(random *rand.Rand) []*server {
	shuffled := slices.Clone(servers)
	random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

func listIndexes(targets []*server) (indexes []int) {
	for _, s := range targets {
		indexes = append(indexes, s.index)
	}
	return indexes
}

// lockServers locks the first count of candidates that no other fault controls.
func lockServers(candidates []*server, count int) (locked []*server) {
	for _, s := range candidates {
		isLocked := len(locked) < count && s.faultMutex.TryLock()
		if isLocked {
			locked = append(locked, s)
		}
	}
	return locked
}

func unlockServers(targets []*server) {
	for _, s := range targets {
		s.faultMutex.Unlock()
	}
}

func injectOnServers(maxCount int, inject func(*rand.Rand, []*server) bool) fault {
	return func(random *rand.Rand, detail object) bool {
		fleetMutex.RLock()
		defer fleetMutex.RUnlock()
		targets := lockServers(shuffleServers(random), 1+random.IntN(maxCount))
		defer unlockServers(targets)
		detail["start"], detail["servers"] = getTime(), listIndexes(targets)
		return inject(random, targets)
	}
}

func omitFaultyServer(targets []*server) []*server {
	return slices.DeleteFunc(slices.Clone(targets), func(s *server) bool { return s == faultyServer })
}

func listHonestServers(targets []*server) []*server {
	if isLying.Load() {
		return omitFaultyServer(targets)
	}
	return targets
}

// waitForRecovery returns false if the faults end first, as they may while a lying server delays the recovery.
func waitForRecovery(targets []*server) bool {
	for !areRecovered(listHonestServers(targets)) {
		if areFaultsStopped.Load() {
			return false
		}
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // Metrics may show a change before its sync.
	return true
}

// rebootServers discards the unsynced writes, the runtime directories and the boot clocks of targets.
func rebootServers(targets []*server) bool {
	areKilled := confirmEach(targets, (*server).kill)
	return confirmEach(targets, func(s *server) bool {
		defer s.startServer()
		requireNoError(os.RemoveAll(s.getRuntimeDirectory()))
		s.clockOffset = createRandom().IntN(100 * 24 * 3600)
		return s.discardUnsyncedWrites()
	}) && areKilled
}

// takeSnapshot keeps the previous snapshot if the server is too disturbed to write one.
func (s *server) takeSnapshot() {
	path := createPath("snapshot")
	_, err := runLodestone("server", "snapshot", "--dir", s.mountPoint, "--runtime-dir", s.getRuntimeDirectory(), path)
	if err == nil {
		s.snapshotPath = path
	}
}

// rollBack restarts s on an empty disk, or on its snapshot.
func (s *server) rollBack(isWipe bool) {
	s.diskVersion.Add(1)
	s.kill()
	if isWipe {
		requireNoError(os.RemoveAll(s.mountPoint + "/data"))
	} else {
		requireLodestone("server", "restore", "--dir", s.mountPoint, "--yes", "--ignore-rollback-bound",
			s.snapshotPath)
	}
	s.diskVersion.Add(1)
	s.startServer()
}

// injectRollback is confirmed if each honest target has taken a new incarnation.
func injectRollback(random *rand.Rand, detail object, isWipe bool) bool {
	fleetMutex.RLock()
	if areFaultsStopped.Load() { // One of outageFaults may have stopped waiting for its recoveries.
		fleetMutex.RUnlock()
		return false
	}
	candidates := omitFaultyServer(shuffleServers(random))
	targets := lockServers(candidates, pickValue(random, 1, 3, rollbackBound-1, rollbackBound-1))
	if canFaultyServerRecover.Load() {
		targets = append(targets, lockServers([]*server{faultyServer}, 1)...)
	}
	detail["start"], detail["servers"] = getTime(), listIndexes(targets)
	before := fetchServerMetrics(targets)
	runForEach(targets, func(s *server) { s.rollBack(isWipe) })
	unlockServers(targets)
	fleetMutex.RUnlock()
	isConfirmed := waitForRecovery(targets)
	for index, values := range fetchServerMetrics(listHonestServers(targets)) {
		isConfirmed = isConfirmed && (len(values) == 0 || values["incarnations"] > before[index]["incarnations"])
	}
	snapshotted := lockServers(shuffleServers(random), 8)
	defer unlockServers(snapshotted)
	runForEach(snapshotted, (*server).takeSnapshot)
	return isConfirmed
}
