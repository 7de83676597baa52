//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

var outageFaults = faultGroup{
	"fleet_power_loss": injectExclusively(func(*rand.Rand, object) bool {
		runForEach(servers, func(s *server) { s.faultMutex.Lock() })
		isConfirmed := rebootServers(servers)
		runForEach(servers, func(s *server) { s.faultMutex.Unlock() })
		waitForRecovery(servers)
		return isConfirmed
	}),
	"fleet_12_servers": injectExclusively(func(random *rand.Rand, detail object) bool {
		return injectOutage(random, detail, 12)
	}),
	"fleet_13_servers": injectExclusively(func(random *rand.Rand, detail object) bool {
		return injectOutage(random, detail, 13)
	}),
	"fleet_14_servers": injectExclusively(func(random *rand.Rand, detail object) bool {
		return injectOutage(random, detail, 14)
	}),
	"fleet_rollback_of_14": injectExclusively(func(random *rand.Rand, detail object) bool {
		return injectRollbackOfHolders(random, detail, 14)
	}),
	"fleet_rollback_of_19": injectExclusively(func(random *rand.Rand, detail object) bool {
		return injectRollbackOfHolders(random, detail, 19)
	}),
}

// injectExclusively runs inject on a recovered fleet, without other faults of servers or the network.
func injectExclusively(inject fault) fault {
	return func(random *rand.Rand, detail object) bool {
		fleetMutex.Lock()
		defer fleetMutex.Unlock()
		if !waitForRecovery(servers) {
			return false
		}
		detail["start"] = getTime()
		return inject(random, detail)
	}
}

// injectRollbackOfHolders lets only holderCount servers, the faulty one too, take the load, and then rolls back five
// honest ones as the others return. With 19, their peer links are cut, so payments are saved as votes alone.
func injectRollbackOfHolders(random *rand.Rand, detail object, holderCount int) bool {
	ordered := append([]*server{faultyServer}, omitFaultyServer(shuffleServers(random))...)
	targets, stopped := ordered[1:rollbackBound], ordered[holderCount:]
	detail["servers"], detail["stopped_servers"] = listIndexes(targets), listIndexes(stopped)
	locked := slices.Concat(targets, stopped)
	runForEach(locked, func(s *server) { s.faultMutex.Lock() })
	isConfirmed := confirmEach(stopped, (*server).kill)
	rollBackAfterSaves := func() {
		time.Sleep(time.Second)
		detail["saved_probe_count"] = runProbes("before_rollback", 3000)
		isWipe := random.IntN(2) == 0
		runForEach(targets, func(s *server) { s.rollBack(isWipe) })
	}
	if holderCount == 19 {
		programs := listServerPrograms(servers)
		isConfirmed = partitionPrograms(programs, programs, rollBackAfterSaves) && isConfirmed
	} else {
		rollBackAfterSaves()
	}
	runForEach(stopped, (*server).startServer)
	unlockServers(locked)
	waitForRecovery(targets)
	return isConfirmed
}

// injectOutage leaves runningCount servers running, and records what the probes and the servers achieve meanwhile.
// The faulty server runs if they must achieve nothing, and is stopped if the probes must succeed.
func injectOutage(random *rand.Rand, detail object, runningCount int) bool {
	ordered := omitFaultyServer(shuffleServers(random))
	if runningCount < 14 {
		ordered = slices.Insert(ordered, 0, faultyServer)
	} else {
		ordered = append(ordered, faultyServer)
	}
	running, stopped := ordered[:runningCount], ordered[runningCount:]
	runForEach(stopped, func(s *server) { s.faultMutex.Lock() })
	defer unlockServers(stopped)
	stop, start := (*server).kill, (*server).startServer
	if random.IntN(2) == 0 {
		stop, start = (*server).pause, (*server).resume
	}
	isConfirmed := confirmEach(stopped, stop)
	defer runForEach(stopped, start)
	detail["servers"] = listIndexes(stopped)
	outage := object{"start": getTime(), "running_count": runningCount}
	defer writeEntry("outage", outage)
	if runningCount == 14 {
		runProbes("with_quorum", 8000)
		return isConfirmed
	}
	runProbes("without_quorum", 3600) // A target that has 13 approvals may wait 3 s for further issuers.
	// A restart would reset the counters, and only startLying restarts a server that this fault has not locked.
	running = omitFaultyServer(running)
	before := fetchServerMetrics(running)
	time.Sleep(time.Second)
	fixCount := 0.0
	for index, values := range fetchServerMetrics(running) {
		if len(values) > 0 && len(before[index]) > 0 {
			fixCount += values[passedFixesMetric] - before[index][passedFixesMetric]
		}
	}
	outage["fix_count"] = fixCount
	return isConfirmed
}
