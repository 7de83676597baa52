package simulator

import (
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// coinRecord is one record of one coin.
type coinRecord struct {
	id     coin.ID
	record quorum.Record
}

// confirmations holds the servers that have told one run of a wallet that they store their AN for a record.
type confirmations map[coinRecord]quorum.Set

func (c confirmations) addReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
	for index := range reply.Reports {
		id, report := request.Coins[index].Coin, &reply.Reports[index]
		if report.HasNumber && !report.Fenced {
			c[coinRecord{id, report.Record}] |= newSet(server)
		}
		if report.HasVoteNumber && !report.Fenced {
			c[coinRecord{id, getVotedRecord(report)}] |= newSet(server)
		}
	}
}

// checkNumbersAreConfirmed requires that a quorum has confirmed the AN of each version that entries store as saved.
func (r *walletRun) checkNumbersAreConfirmed(entries []client.Entry) {
	a, size := r.wallet, r.wallet.world.layout.Size
	for _, entry := range entries {
		if entry.Kind != client.EntrySaved {
			continue
		}
		tag := coin.BuildTag(deriveOwnership(size, a.index, entry.Version).tree.Root(), entry.Memo)
		servers := r.confirmations[coinRecord{entry.Version.Coin, quorum.Record{Generation: entry.Version.Generation, Tag: tag}}]
		if countServers(servers) < getQuorum(size) {
			a.world.fail(ErrSafety, "%v counts %v as saved, but %d servers have confirmed its AN, expected at least %d",
				a.index, entry.Version, countServers(servers), getQuorum(size))
		}
	}
}
