package report

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

type install struct {
	version coin.Version
	at      time.Duration
}

// installTable holds one server's installs by coin. After a wipe it has one for every coin of the fleet.
type installTable struct {
	// A coin's bucket is its ID modulo the number of buckets. Bucket i is installs[starts[i]:starts[i+1]].
	starts   []uint32
	installs []install
}

func newInstallTable(batches []control.Installs) (t installTable) {
	count := 0
	for _, batch := range batches {
		count += len(batch.Versions)
	}
	t.starts, t.installs = make([]uint32, count+2), make([]install, count)
	for _, batch := range batches {
		for _, version := range batch.Versions {
			t.starts[t.getBucket(version)]++
		}
	}
	for bucket := range len(t.starts) - 1 {
		t.starts[bucket+1] += t.starts[bucket]
	}
	for _, batch := range slices.Backward(batches) {
		for _, version := range batch.Versions {
			start := &t.starts[t.getBucket(version)]
			*start--
			t.installs[*start] = install{version, batch.At}
		}
	}
	return t
}

func (t *installTable) getBucket(version coin.Version) int {
	return int(uint32(version.Coin) % uint32(len(t.starts)-1))
}

// findInstall returns the first install of version from since on. A bucket is in the order of the batches.
func (t *installTable) findInstall(version coin.Version, since time.Duration) (time.Duration, bool) {
	if len(t.installs) == 0 {
		return 0, false
	}
	bucket := t.getBucket(version)
	for _, candidate := range t.installs[t.starts[bucket]:t.starts[bucket+1]] {
		if candidate.version == version && candidate.at >= since {
			return candidate.at, true
		}
	}
	return 0, false
}

// applyInstalls dates the shards' fractures by the servers' installs, and returns how many the shards refute.
func applyInstalls(results []*control.Result) int {
	var tables [coin.MaxServers]installTable
	for _, result := range results {
		if result.Server != nil {
			tables[result.Role.Index] = newInstallTable(result.Server.Installs)
		}
	}
	findInstall := func(server coin.ServerIndex, version coin.Version, since time.Duration) (time.Duration, bool) {
		return tables[server].findInstall(version, since)
	}
	var refutedCount atomic.Int64
	var shards sync.WaitGroup
	for _, result := range results {
		if result.Shard != nil {
			shards.Go(func() {
				refutedCount.Add(int64(result.Shard.Fractures.ApplyInstalls(findInstall)))
				removeUnseenHealings(result.Shard)
			})
		}
	}
	shards.Wait()
	return int(refutedCount.Load())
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
