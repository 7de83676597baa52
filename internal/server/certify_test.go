package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/transfer"
)

// requireBatchConfirmation gives every server outside silent a vote for each of coinCount
// coins. It fails unless they all confirm the votes within timeout and without a query.
func (f *repairFleet) requireBatchConfirmation(silent quorum.Set, coinCount int, timeout time.Duration) {
	f.tb.Helper()
	running := quorum.Size(coin.MaxServers).All() &^ silent
	for server := range running.Members() {
		for id := range coin.ID(coinCount) {
			f.castVote(server, id)
		}
	}
	for deadline := f.now + timeout; f.now < deadline; f.now += TickInterval {
		for server := range running.Members() {
			f.runMember(server)
		}
	}
	for server := range running.Members() {
		if counters := f.hosts[server].node.GetStatus().Counters; counters.Confirms != uint64(coinCount) || counters.Queries != 0 {
			f.tb.Errorf("server %d confirmed %d votes with %d queries, expected %d with none", server, counters.Confirms, counters.Queries, coinCount)
		}
	}
}

func TestBackupCoordinatorsConfirmVotesWithoutQueries(t *testing.T) {
	for silentCount := range transfer.CoordinatorCount {
		silent := quorum.Size(coin.MaxServers).All().Select(silentCount, 0)
		newRepairFleet(t, 3).requireBatchConfirmation(silent, 3, time.Duration(silentCount)*transfer.BackupDelay+2*transfer.ProposalInterval)
	}
}

func TestCoordinatorProposesSeveralBatchesAtOnce(t *testing.T) {
	const coinCount = 2500
	newRepairFleet(t, coinCount).requireBatchConfirmation(0, coinCount, transfer.ProposalInterval)
}

func TestRecoveredServerIsNotACoordinator(t *testing.T) {
	f := newRepairFleet(t, 3)
	f.startMember(0)
	f.runUntil(f.isServing)
	if rank := f.hosts[0].node.writer.transfers.ComputeCoordinatorRank(); rank != coin.MaxServers-1 {
		t.Errorf("the recovered server has rank %d, expected %d", rank, coin.MaxServers-1)
	}
	f.requireBatchConfirmation(quorum.Set(0).With(0), 3, 2*transfer.ProposalInterval)
}
