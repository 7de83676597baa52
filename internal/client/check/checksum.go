package check

import (
	"sync/atomic"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// verifyNumbers changes the replies of servers so that an AN with a wrong checksum counts as missing, and a repair
// replaces it. The replies are about versions, which start at index start of k.statuses.
func (k *Check) verifyNumbers(
	start int, versions []coin.Version, servers quorum.Set, replies *[coin.MaxServers]*wire.Reply,
) {
	var hasWrongNumber atomic.Bool
	k.caller.Engine.ForEach(len(versions), func(index int) {
		seed, version, status := k.getSeed(start+index), versions[index], &k.statuses[start+index]
		for server := range servers.Members() {
			reply := replies[server]
			report := &reply.Reports[index]
			if reply.Checksums != nil && report.Record.Generation == version.Generation && report.HasSettledNumber() &&
				reply.Checksums[index] != seed.DeriveNumber(version, server).DeriveChecksum() {
				report.HasNumber = false
				status.WrongNumberServers = status.WrongNumberServers.With(server)
				hasWrongNumber.Store(true)
			}
		}
	})
	k.caller.SuspectsNumbers = k.caller.SuspectsNumbers || hasWrongNumber.Load()
}
