//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

var networkFaults = faultGroup{
	"server_partition": injectOnNetwork(func(selected, others []*program, hold func()) bool {
		return partitionPrograms(selected, slices.Concat(others, listDaemons()), hold)
	}),
	"peer_partition": injectOnNetwork(partitionPrograms),
	"one_way_partition": injectOnNetwork(func(selected, others []*program, hold func()) bool {
		return applyRules("input", buildDropRules(selected, others), hold)
	}),
	"lost_replies": injectOnNetwork(func(selected, others []*program, hold func()) bool {
		return applyRules("input", buildDropRules(slices.Concat(selected, others[:7]), listDaemons()), hold)
	}),
	"split_network": injectOnNetwork(func(selected, others []*program, hold func()) bool {
		var sides [2][]*program
		for index, daemon := range listDaemons() {
			sides[index%2] = append(sides[index%2], daemon)
		}
		all := slices.Concat(selected, others)
		first, second := slices.Concat(all[:12], sides[0]), slices.Concat(all[12:], sides[1])
		return partitionPrograms(first, second, hold)
	}),
	"packet_loss": injectOnNetwork(func(_, _ []*program, hold func()) bool {
		const rule = "ct mark != 0 meta l4proto %s numgen random mod 100 < %d counter drop\n"
		return applyRules("input", fmt.Sprintf(rule, "udp", 25)+fmt.Sprintf(rule, "tcp", 2), hold)
	}),
	"packet_duplication": injectOnNetwork(func(_, _ []*program, hold func()) bool {
		return applyRules("output", "meta l4proto udp numgen random mod 100 < 30 counter dup to 127.0.0.1", hold)
	}),
}

var relayFaults = faultGroup{
	"relay_kill": injectOnRelays(func(targets []*server, hold func()) bool {
		defer runForEach(targets, (*server).startRelay)
		defer hold()
		return confirmEach(targets, func(s *server) bool { return s.relay.kill() })
	}),
	"relay_pause": injectOnRelays(func(targets []*server, hold func()) bool {
		defer runForEach(targets, func(s *server) { s.relay.resume() })
		defer hold()
		return confirmEach(targets, func(s *server) bool { return s.relay.pause() })
	}),
	"relay_partition": injectOnRelays(func(targets []*server, hold func()) bool {
		var relays []*program
		for _, s := range targets {
			relays = append(relays, s.relay)
		}
		return partitionPrograms(relays, slices.Concat(listServerPrograms(servers), listDaemons()), hold)
	}),
}

// injectOnNetwork gives inject 1 to 12 servers, and the others.
func injectOnNetwork(inject func(selected, others []*program, hold func()) bool) fault {
	return func(random *rand.Rand, detail object) bool {
		fleetMutex.RLock()
		defer fleetMutex.RUnlock()
		shuffled, count := shuffleServers(random), pickValue(random, 1, 2, 5, 6, 7, 11, 12)
		detail["start"], detail["servers"] = getTime(), listIndexes(shuffled[:count])
		programs := listServerPrograms(shuffled)
		return inject(programs[:count], programs[count:], func() { sleepBetween(random, 800, 3500) })
	}
}

func injectOnRelays(inject func(targets []*server, hold func()) bool) fault {
	return func(random *rand.Rand, detail object) bool {
		targets := shuffleServers(random)[:1+random.IntN(8)]
		detail["relays"] = listIndexes(targets)
		for _, s := range targets {
			s.relay.faultMutex.Lock()
			defer s.relay.faultMutex.Unlock()
		}
		return inject(targets, func() { sleepBetween(random, 1500, 6000) })
	}
}
