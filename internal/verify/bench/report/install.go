package report

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

type install struct {
	version coin.Version
	at      time.Duration
}

func compareInstalls(a, b install) int {
	if a.version.Coin != b.version.Coin {
		return cmp.Compare(a.version.Coin, b.version.Coin)
	}
	return cmp.Or(cmp.Compare(a.version.Generation, b.version.Generation), cmp.Compare(a.at, b.at))
}

// installIndex holds each server's installs in the order of compareInstalls.
type installIndex [coin.MaxServers][]install

func newInstallIndex(results []*control.Result) *installIndex {
	index := new(installIndex)
	for _, result := range results {
		if result.Server == nil {
			continue
		}
		installs := &index[result.Role.Index]
		for _, batch := range result.Server.Installs {
			for _, version := range batch.Versions {
				*installs = append(*installs, install{version, batch.At})
			}
		}
		slices.SortFunc(*installs, compareInstalls)
	}
	return index
}

// findInstall is a fracture.FindInstall.
func (i *installIndex) findInstall(
	server coin.ServerIndex, version coin.Version, since time.Duration,
) (time.Duration, bool) {
	installs := i[server]
	position, _ := slices.BinarySearchFunc(installs, install{version, since}, compareInstalls)
	if position == len(installs) || installs[position].version != version {
		return 0, false
	}
	return installs[position].at, true
}

// removeUnseenHealings lowers each sample's FracturedOnline by the coins that had healed, which shard saw only later.
func removeUnseenHealings(shard *control.ShardResult) {
	changes := make([]int, len(shard.Samples)+1)
	getNextSample := func(at time.Duration) int { return min(int(at/control.SampleInterval)+1, len(shard.Samples)) }
	for _, healing := range shard.Fractures.Healings {
		if healing.At < healing.SeenAt {
			changes[getNextSample(healing.At)]++
			changes[getNextSample(healing.SeenAt)]--
		}
	}
	unseenCount := 0
	for index := range shard.Samples {
		unseenCount += changes[index]
		shard.Samples[index].FracturedOnline = max(shard.Samples[index].FracturedOnline-unseenCount, 0)
	}
}
