package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/transfer"
	"example.com/lodestone/internal/wire"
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
		if counters := f.drivers[server].node.GetStatus().Counters; counters.Confirms != uint64(coinCount) || counters.Queries != 0 {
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
	if rank := f.drivers[0].node.writer.transfers.ComputeCoordinatorRank(); rank != coin.MaxServers-1 {
		t.Errorf("the recovered server has rank %d, expected %d", rank, coin.MaxServers-1)
	}
	f.requireBatchConfirmation(quorum.Set(0).With(0), 3, 2*transfer.ProposalInterval)
}

// newFleetWithQueuedBallots returns a fleet of 3 coins whose requests hold a payment of coin 1.
func newFleetWithQueuedBallots(t *testing.T) *repairFleet {
	t.Helper()
	f := newRepairFleet(t, 3)
	(&walletFleet{repairFleet: f}).setTargetNumber(1, true)
	f.queueBallots(coin.Version{Coin: 1, Generation: 1}, repairKeyCoin)
	return f
}

func TestLateBallotsAreConfirmedWithoutQueries(t *testing.T) {
	// With 6 late servers the certificate precedes their ballots. With 20 every first proposal lacks a quorum.
	for _, lateCount := range []int{6, 20} {
		f := newFleetWithQueuedBallots(t)
		late := f.size.All().Select(lateCount, coin.MaxServers-lateCount)
		for _, voters := range []quorum.Set{f.size.All() &^ late, late} {
			for server := range voters.Members() {
				f.runServer(server, f.requests[server])
			}
			duration := 650 * time.Millisecond
			if voters == late {
				duration = 250 * time.Millisecond
			}
			f.runSteps(int(duration / TickInterval))
		}
		for _, driver := range f.drivers {
			if counters := driver.node.GetStatus().Counters; counters.Confirms != 1 || counters.Queries != 0 {
				t.Errorf("with %d late servers, server %d confirmed %d votes with %d queries, expected 1 with none", lateCount, driver.self, counters.Confirms, counters.Queries)
			}
		}
	}
}

func TestBallotWaitsForAQueryOnlyIfAQuorumOutpacesTheOtherPeers(t *testing.T) {
	for runningCount, expected := range map[int]uint64{1: 0, 14: 1} {
		f := newFleetWithQueuedBallots(t)
		f.castVote(0, 2)
		for deadline := f.now + 400*time.Millisecond; f.now < deadline; f.now += TickInterval {
			for server := range f.size.All().Select(runningCount, 0).Members() {
				f.runServer(server, nil)
			}
		}
		f.runServer(0, f.requests[0])
		if counters := f.drivers[0].node.GetStatus().Counters; counters.Votes != 2 || counters.Queries != expected {
			t.Errorf("with %d prompt servers, %d votes took %d queries, expected 2 and %d", runningCount, counters.Votes, counters.Queries, expected)
		}
	}
}

// After a recovery, the voters of a certificate may have lost their votes and voted for another tag.
func TestLateVoteIsNotConfirmedOnACertificateOfAnEarlierEpoch(t *testing.T) {
	const lateServer, wipedServer = coin.MaxServers - 1, 5
	f := newFleetWithQueuedBallots(t)
	for server := range f.size.All().Without(lateServer).Members() {
		f.runServer(server, f.requests[server])
	}
	lateBallot := f.requests[lateServer]
	clear(f.requests[:])
	f.runFor(250 * time.Millisecond)
	epoch := f.getMembers(lateServer).GetEpoch()
	f.startMember(wipedServer)
	if f.runUntil(f.isServing); f.getMembers(lateServer).GetEpoch() == epoch {
		t.Fatal("the recovery did not change the epoch")
	}
	f.runServer(lateServer, lateBallot)
	f.now += TickInterval
	f.runServer(lateServer, nil)
	if counters := f.drivers[lateServer].node.GetStatus().Counters; counters.Votes != 1 || counters.Confirms != 0 {
		t.Errorf("the late server cast %d votes and confirmed %d, expected 1 and 0", counters.Votes, counters.Confirms)
	}
}

// Only the coordinator has the vote, so no batch confirms it.
func TestCoordinatorRepeatsOnlyBatchesThatAQuorumAnswered(t *testing.T) {
	for isAnswered, expectedCount := range map[bool]int{true: 5, false: 1} {
		f, proposalCount := newRepairFleet(t, 1), 0
		f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
			if from == 0 && to == 1 && parseAs[*wire.Propose](data) != nil {
				proposalCount++
			}
			return !isAnswered && parseAs[*wire.Endorse](data) != nil
		}
		f.castVote(0, 0)
		if f.runFor(6 * time.Second); proposalCount != expectedCount {
			t.Errorf("isAnswered = %t: %d proposals, expected %d", isAnswered, proposalCount, expectedCount)
		}
	}
}

func TestLateEndorsementsConfirmAVote(t *testing.T) {
	f := newRepairFleet(t, 1)
	var endorsements [coin.MaxServers][][]byte
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		isEndorsement := parseAs[*wire.Endorse](data) != nil
		if isEndorsement && to == 0 {
			endorsements[from] = append(endorsements[from], data)
		}
		return isEndorsement || parseAs[*wire.QueryReply](data) != nil
	}
	for server := range f.size.All().Members() {
		f.castVote(server, 0)
	}
	for expected := range uint64(2) {
		f.runFor(3 * time.Second)
		if count := f.drivers[9].node.GetStatus().Counters.Confirms; count != expected {
			t.Fatalf("at %v a server has confirmed %d votes, expected %d", f.now, count, expected)
		}
		for from, messages := range endorsements {
			f.drivers[0].queues[from] = append(f.drivers[0].queues[from], messages...)
		}
	}
}

func TestServerWithASlowDiskIsNotACoordinator(t *testing.T) {
	f := newRepairFleet(t, 1)
	f.castVote(0, 0)
	for deadline := f.now + 400*time.Millisecond; f.now < deadline; f.now += TickInterval {
		f.drivers[0].node.Tick() // It does not flush.
		for server := range f.size.All().Without(0).Members() {
			f.runServer(server, nil)
		}
	}
	for server, expected := range map[coin.ServerIndex]int{0: coin.MaxServers - 1, 1: 0} {
		if rank := f.drivers[server].node.writer.transfers.ComputeCoordinatorRank(); rank != expected {
			t.Errorf("server %d has rank %d, expected %d", server, rank, expected)
		}
	}
}
