//go:build linux

package main

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// fault injects one fault and undoes it. It reports whether it saw the fault take effect, and may add to detail.
type fault func(random *rand.Rand, detail object) bool

// faultGroup maps names to faults that run one at a time. The groups run concurrently.
type faultGroup map[string]fault

var areFaultsStopped atomic.Bool

// runFaultGroup injects the faults that -faults selects, in random permutations, with pauseMS between them on average.
func runFaultGroup(group faultGroup, pauseMS int, random *rand.Rand) {
	pattern := regexp.MustCompile(*faultPattern)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(group)), func(name string) bool {
		return !pattern.MatchString(name)
	})
	writeEntry("planned_faults", object{"names": append([]string{}, names...)})
	for len(names) > 0 {
		for _, index := range random.Perm(len(names)) {
			sleepBetween(random, pauseMS/2, 3*pauseMS/2)
			if areFaultsStopped.Load() {
				return
			}
			entry := object{"name": names[index], "start": getTime()}
			entry["is_confirmed"] = group[names[index]](random, entry)
			writeEntry("fault", entry)
		}
	}
}

// injectFaults returns after -honest and -lying, once every fault is undone and the lying server has stopped.
func injectFaults() {
	var groups sync.WaitGroup
	startGroup := func(group faultGroup, pauseMS int) {
		random := createRandom()
		groups.Go(func() { runFaultGroup(group, pauseMS, random) })
	}
	startGroup(crashFaults, 1500)
	startGroup(rollbackFaults, 3000)
	startGroup(outageFaults, 10000)
	startGroup(networkFaults, 2000)
	startGroup(relayFaults, 3000)
	for _, target := range nodes {
		startGroup(target.buildFaults(), 4000)
	}
	writeEntry("setup", object{"seed": *seed, "faulty_server": faultyServer.index, "lies": *liePattern})
	recordPhase("honest")
	time.Sleep(*honestDuration)
	if *lyingDuration > 0 {
		startLying()
		time.Sleep(*lyingDuration / 2)
		canFaultyServerRecover.Store(true)
		time.Sleep(*lyingDuration / 2)
	}
	areFaultsStopped.Store(true)
	groups.Wait()
	faultyServer.kill()
	faultyServer.relay.kill()
	isLying.Store(false)
}

func startLying() {
	faultyServer.faultMutex.Lock()
	defer faultyServer.faultMutex.Unlock()
	faultyServer.relay.faultMutex.Lock()
	defer faultyServer.relay.faultMutex.Unlock()
	recordAlerts()
	recordPhase("lying")
	faultyServer.kill()
	faultyServer.relay.kill()
	isLying.Store(true)
	faultyServer.startServer()
	faultyServer.startRelay()
}
