package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

var spentRecord, payeeRecord, rivalRecord = buildRecord(1, 'o'), buildRecord(2, 'p'), buildRecord(2, 'r')

// buildVotes returns the states of a coin for which payeeVoters have voted for the payee, and rivalVoters for a rival.
func buildVotes(payeeVoters, rivalVoters quorum.Set) (states [coin.MaxServers]replica.State) {
	assignStates(&states, selectRange(0, 25), buildHolder(spentRecord))
	assignStates(&states, payeeVoters, buildVoter(spentRecord, payeeRecord, 1))
	assignStates(&states, rivalVoters, buildVoter(spentRecord, rivalRecord, 1))
	return states
}

// requireWait runs f until the wait is due in the log, and fails unless server 0 reports and logs it, and none serves.
func (f *migrationFleet) requireWait(wait votes.Wait, servers quorum.Set, loggedServers string) {
	f.tb.Helper()
	f.runSteps(int(7 * time.Second / TickInterval))
	expected := votes.Status{Wait: wait, Servers: servers}
	if status := f.drivers[0].node.GetStatus().Migration; status != expected || f.findServers(isServing) != 0 {
		f.tb.Fatalf("status %+v while servers %b serve, expected %+v and none",
			status, f.findServers(isServing), expected)
	}
	f.requireLogged(0, wait.Describe(), loggedServers)
}

func (f *migrationFleet) replaceDisks(servers quorum.Set) {
	for server := range servers.Members() {
		f.disks[server] = memfs.New()
	}
}

// getHorizon returns the lowest horizon that server has announced since its first incarnation.
func (f *migrationFleet) getHorizon(server coin.ServerIndex) replica.Stamp {
	lineage := f.drivers[server].node.writer.members.GetLineage()
	return replica.FindHorizon(lineage.Set, server, 1, lineage.Number)
}

func decodeMigrationStatus(message []byte) *wire.MigrationStatus {
	parsed, _ := wire.ParsePeerMessage(message)
	status, _ := parsed.(*wire.MigrationStatus)
	return status
}

// The servers that start first show 2 votes for the payee and 12 for the rival. The other 11 hold the payee's record.
func TestMigrationKeepsARecordWhoseHoldersStartLast(t *testing.T) {
	f, states := newMigrationFleet(t), buildVotes(selectRange(12, 14), selectRange(0, 12))
	assignStates(&states, selectRange(14, 25), buildHolder(payeeRecord))
	f.putEarlierCoin(states)
	f.startServers(selectRange(0, 14))
	f.runSteps(int(3 * time.Second / TickInterval))
	for server := range selectRange(0, 14).Members() {
		if node := f.drivers[server].node; isServing(node) || node.store.Get(0) != states[server] {
			t.Fatalf("server %d is in phase %v with %+v, expected it to wait with its vote", server,
				node.GetStatus().Phase, node.store.Get(0))
		}
	}
	f.startServers(selectRange(14, 24))
	f.requireWait(votes.WaitAbsent, selectRange(24, 25), "servers=[24]")
	if state := f.drivers[0].node.store.Get(0); state != states[0] {
		t.Fatalf("server 0 has %+v without the report of server 24, expected its vote", state)
	}
	f.startServers(selectRange(24, 25))
	f.requireServing(f.size.All())
	f.requireRecord(0, payeeRecord, selectRange(12, 25))
	if horizon := f.getHorizon(0); horizon != storedStamp {
		t.Errorf("horizon %d, expected %d, so that wallets check no older coin", horizon, storedStamp)
	}
}

func TestMigrationSettlesVotesByTheEarlierRules(t *testing.T) {
	base := newMigrationFleet(t)
	for name, test := range map[string]struct {
		payeeVoters, rivalVoters, emptyDisks quorum.Set
		expected                             quorum.Record
	}{
		"13 votes against 12":        {selectRange(0, 13), selectRange(13, 25), 0, payeeRecord},
		"12 votes against 12":        {selectRange(0, 12), selectRange(13, 25), 0, spentRecord},
		"19 votes, 6 of them erased": {selectRange(0, 19), selectRange(19, 25), selectRange(0, 6), payeeRecord},
	} {
		t.Run(name, func(t *testing.T) {
			f := base.clone(t)
			f.putEarlierCoin(buildVotes(test.payeeVoters, test.rivalVoters))
			f.replaceDisks(test.emptyDisks)
			f.startServers(f.size.All())
			f.requireServing(f.size.All())
			withNumber := test.payeeVoters &^ test.emptyDisks
			if test.expected == spentRecord {
				withNumber = f.size.All()
			}
			f.requireRecord(0, test.expected, withNumber)
		})
	}
}

// The payee saved its record on servers 12 to 24. Server 12 is faulty, and shows a 13th vote for the rival.
func TestMigrationKeepsASavedRecordAgainstAFalseVote(t *testing.T) {
	base := newMigrationFleet(t)
	for name, emptyDisks := range map[string]quorum.Set{"12 holders": 0, "7 holders": selectRange(13, 18)} {
		t.Run(name, func(t *testing.T) {
			f, states := base.clone(t), buildVotes(0, selectRange(0, 13))
			assignStates(&states, selectRange(13, 25), buildHolder(payeeRecord))
			f.putEarlierCoin(states)
			f.replaceDisks(emptyDisks)
			f.startServers(f.size.All())
			f.requireServing(f.size.All())
			f.requireRecord(0, payeeRecord, selectRange(13, 25)&^emptyDisks)
		})
	}
}

func TestMigrationWaitsWithMoreEmptyDisksThanTheRollbackBound(t *testing.T) {
	f := newMigrationFleet(t)
	f.putEarlierCoin(buildVotes(selectRange(6, 25), 0))
	f.replaceDisks(selectRange(18, 25))
	f.startServers(f.size.All())
	f.requireWait(votes.WaitWithoutData, selectRange(18, 25), "[18 19 20 21 22 23 24]")
	f.requireLogged(24, votes.WaitPeers.Describe())
}

// A corrupt disk holds the record of a thief who has 6 spend tokens.
func TestMigrationNamesACorruptServerAndEndsWithItsReplacement(t *testing.T) {
	f, states, corrupt := newMigrationFleet(t), buildVotes(0, selectRange(0, 6)), selectRange(9, 10)
	states[9] = buildHolder(rivalRecord)
	f.putEarlierCoin(states)
	f.startServers(f.size.All())
	f.requireWait(votes.WaitDiffering, corrupt, "servers=[9]")
	f.requireLogged(9, "contradict", "coin=0")
	f.stopServers(corrupt)
	f.replaceDisks(corrupt)
	f.startServers(corrupt)
	f.requireServing(f.size.All())
	f.requireRecord(0, spentRecord, f.size.All()&^corrupt)
}

// restartBesideCorruptRecord has the states of the test above. Servers 18 to 23 restart twice while they wait for the last.
func restartBesideCorruptRecord(t *testing.T, isReboot bool) *migrationFleet {
	t.Helper()
	f, states, restarted := newMigrationFleet(t), buildVotes(0, selectRange(0, 6)), selectRange(18, 24)
	states[9] = buildHolder(rivalRecord)
	f.putEarlierCoin(states)
	f.startServers(selectRange(0, 24))
	for range 2 {
		f.runSteps(int(2 * time.Second / TickInterval))
		f.stopServers(restarted)
		for server := range restarted.Members() {
			if isReboot {
				_ = f.disks[server].Remove("/run/witness") // After the first reboot there is none.
			}
		}
		f.startServers(restarted)
	}
	f.startServers(selectRange(24, 25))
	return f
}

func TestRestartedServersRefuteACorruptRecordInAMigration(t *testing.T) {
	restartBesideCorruptRecord(t, false).requireWait(votes.WaitDiffering, selectRange(9, 10), "servers=[9]")
}

// Rebooted servers refute nothing, so the corrupt record looks like one whose other 6 voters were rolled back.
func TestRebootsInAMigrationAdmitNoCorruptRecord(t *testing.T) {
	f := restartBesideCorruptRecord(t, true)
	f.requireServing(f.size.All())
	f.requireRecord(0, spentRecord, f.size.All().Without(9))
	f.requireLogged(9, "withdrew", "coin=0")
	if holderHorizon, voterHorizon := f.getHorizon(9), f.getHorizon(0); holderHorizon != 0 || voterHorizon == 0 {
		t.Fatalf("horizons are %d for the holder and %d for a voter, expected 0 for the holder alone",
			holderHorizon, voterHorizon)
	}
}

func TestMigrationNamesAServerThatAnswersNoComparison(t *testing.T) {
	f := newMigrationFleet(t)
	f.putEarlierCoin(buildVotes(selectRange(0, 13), 0))
	f.isLost = func(from, _ coin.ServerIndex, message []byte) bool {
		parsed, _ := wire.ParsePeerMessage(message)
		_, isReply := parsed.(*wire.CompareReply)
		return from == 5 && isReply
	}
	f.startServers(f.size.All())
	f.requireWait(votes.WaitReports, selectRange(5, 6), "servers=[5]")
}

func TestServersThatClaimToHaveFinishedDiscardNoVote(t *testing.T) {
	f, claimants := newMigrationFleet(t), selectRange(19, 25)
	f.putEarlierStates(selectRange(0, 19), func(coin.ServerIndex) coinStates {
		return coinStates{0: buildVoter(spentRecord, payeeRecord, 0)}
	})
	f.startServers(f.size.All())
	f.runSteps(int(7 * time.Second / TickInterval))
	expected := votes.Status{Wait: votes.WaitFinishedEarly, Servers: claimants}
	if status := f.drivers[0].node.GetStatus(); status.Migration != expected || status.Coins.Votes != 1 {
		t.Fatalf("status %+v with %d votes, expected %+v and 1", status.Migration, status.Coins.Votes, expected)
	}
	f.requireLogged(0, votes.WaitFinishedEarly.Describe(), "[19 20 21 22 23 24]")
	f.stopServers(claimants)
	f.replaceDisks(claimants)
	f.startServers(claimants)
	f.requireServing(f.size.All())
	f.requireRecord(0, payeeRecord, selectRange(0, 19))
}

func TestMigratingServerAnswersNoQuery(t *testing.T) {
	f := newMigrationFleet(t)
	f.putEarlierCoin(buildVotes(selectRange(0, 13), 0))
	f.startServers(selectRange(0, 24))
	f.runSteps(100)
	replyCount := 0
	f.isLost = func(_, _ coin.ServerIndex, message []byte) bool {
		parsed, _ := wire.ParsePeerMessage(message)
		if _, isReply := parsed.(*wire.QueryReply); isReply {
			replyCount++
		}
		return false
	}
	countReplies := func() int {
		exchange := wire.Exchange{ID: 1, Epoch: f.drivers[0].node.GetStatus().Epoch}
		query := wire.EncodePeerMessage(&wire.Query{Exchange: exchange, Coins: []coin.ID{0}})
		f.drivers[0].node.HandlePeerMessages(1, [][]byte{query})
		f.runSteps(2)
		return replyCount
	}
	if count := countReplies(); count != 0 {
		t.Fatalf("%d replies during the migration, expected 0", count)
	}
	f.startServers(selectRange(24, 25))
	f.requireServing(f.size.All())
	if countReplies() == 0 {
		t.Fatal("no reply after the migration, expected one")
	}
}

// Each run cuts the power one step later, until the migration has ended before that.
func TestMigrationSurvivesACrashAtEveryStep(t *testing.T) {
	base := newMigrationFleet(t)
	base.putEarlierStates(base.size.All(), func(server coin.ServerIndex) coinStates {
		won := buildVotes(selectRange(0, 13), selectRange(13, 25))
		split := buildVotes(selectRange(0, 12), selectRange(13, 25))
		return coinStates{0: won[server], store.BlockSize: split[server]}
	})
	crashedSets := map[string]quorum.Set{"all": selectRange(0, 25), "all but 3": selectRange(3, 25), "a voter": 1}
	for name, crashed := range crashedSets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasCrashedIn [2]bool
			for stepCount, isFinished := 0, false; !isFinished; stepCount++ {
				f := base.clone(t)
				f.startServers(f.size.All())
				f.runUntil("server 0 has an incarnation", func() bool {
					return f.drivers[0].node.GetStatus().Phase == PhaseCatchUp
				})
				f.runSteps(stepCount)
				isFinished = f.findServers(isMigrating) == 0
				if !isFinished {
					hasCrashedIn[f.drivers[0].node.store.Get(0).Record.Generation-1] = true
				}
				f.crashServers(crashed)
				f.startServers(crashed)
				f.requireServing(f.size.All())
				f.requireRecord(0, payeeRecord, selectRange(0, 13))
				f.requireRecord(store.BlockSize, spentRecord, f.size.All())
			}
			if hasCrashedIn != [2]bool{true, true} {
				t.Errorf("crashes before and after the record was installed: %v, expected both", hasCrashedIn)
			}
		})
	}
}

// Only the finishers learn that every digest is equal.
// The others then crash, and 6 of them return to their earlier data.
func TestMigrationEndsAfterSomeServersHaveFinished(t *testing.T) {
	base := newMigrationFleet(t)
	base.putEarlierCoin(buildVotes(selectRange(12, 25), selectRange(0, 12)))
	for _, finisherCount := range []int{1, 6, 7, 19} {
		t.Run(fmt.Sprint(finisherCount, " finishers"), func(t *testing.T) {
			f, finishers, rolledBack := base.clone(t), selectRange(0, finisherCount), selectRange(19, 25)
			f.isLost = func(_, to coin.ServerIndex, message []byte) bool {
				status := decodeMigrationStatus(message)
				return !finishers.Has(to) && status != nil && status.Stage != wire.MigrationSettling
			}
			f.startServers(f.size.All())
			f.runUntil("only the finishers have finished", func() bool {
				return f.findServers(isMigrating) == f.size.All()&^finishers
			})
			f.crashServers(f.size.All() &^ finishers)
			for server := range rolledBack.Members() {
				f.restoreDisk(server, base.disks[server])
			}
			f.isLost = nil
			f.startServers(f.size.All() &^ finishers)
			f.requireServing(f.size.All())
			f.requireRecord(0, payeeRecord, selectRange(12, 19))
		})
	}
}

// The snapshot has a vote that won, and one for the rival of a transfer for which 12 servers have voted since.
func TestEarlierSnapshotLosesItsVotesAndRecovers(t *testing.T) {
	const restored = 24
	f := newMigrationFleet(t)
	f.putEarlierStates(f.size.All(), func(server coin.ServerIndex) coinStates {
		return coinStates{0: buildVotes(f.size.All(), 0)[server], 1: buildVotes(0, selectRange(20, 25))[server]}
	})
	snapshot := f.disks[restored].Clone(true)
	f.startServers(f.size.All())
	f.requireServing(f.size.All())
	for server := range selectRange(0, 12).Members() {
		f.drivers[server].node.store.Put(1, buildVoter(spentRecord, payeeRecord, 0))
	}
	// A recovery quorum suffices.
	f.stopServers(selectRange(19, 25))
	f.restoreDisk(restored, snapshot)
	f.isLost = func(from, _ coin.ServerIndex, _ []byte) bool {
		node := f.drivers[from].node
		if from == restored && node != nil && !isMigrating(node) && node.store.Get(1).Vote == rivalRecord.Tag {
			t.Error("the restored server keeps its earlier vote under the current rules")
		}
		return false
	}
	f.startServers(selectRange(restored, restored+1))
	f.requireServing(selectRange(restored, restored+1))
	state := f.drivers[restored].node.store.Get(0)
	if horizon := f.getHorizon(restored); state.Record != payeeRecord || state.HasNumber || horizon != 0 {
		t.Errorf("state %+v and horizon %d, expected the payee's record, no AN and horizon 0", state, horizon)
	}
}

// The operator of a late server has first supplied an empty disk. Its own disk has the 13th vote.
func TestLateServerDoesNotReviveItsVote(t *testing.T) {
	f, late := newMigrationFleet(t), selectRange(12, 13)
	f.putEarlierCoin(buildVotes(selectRange(0, 13), 0))
	ownDisk := f.disks[late.First()]
	f.replaceDisks(late)
	f.startServers(f.size.All())
	f.requireServing(f.size.All())
	f.stopServers(late)
	f.disks[late.First()] = ownDisk
	f.startServers(late)
	f.requireServing(late)
	f.requireRecord(0, spentRecord, f.size.All())
	f.requireLogged(late.First(), "migration: finished", "discarded_votes=1")
}

// earlierHistory is one coin as the earlier rules can leave it.
type earlierHistory struct {
	states [coin.MaxServers]replica.State
	// snapshot is the state of every server's snapshot.
	snapshot    replica.State
	spent, next quorum.Record
	// isSaved means that a wallet may count next as saved, and isPossible that it has 13 votes.
	isSaved, isPossible bool
}

func generateEarlierHistory(random *rand.Rand) (h earlierHistory) {
	generation, round := coin.Generation(random.IntN(4)), quorum.Round(random.IntN(2))
	if generation > 0 {
		h.spent = buildRecord(generation, 'o')
	}
	h.next = buildRecord(generation+1, 'p')
	h.snapshot = buildHolder(h.spent)
	if generation > 1 {
		h.snapshot = buildVoter(buildRecord(generation-1, 'o'), h.spent, 0)
	}
	voteCount, holderCount := []int{0, 7, 12, 13, 14, 19, 25}[random.IntN(7)], 0
	h.isPossible = voteCount >= 13
	if h.isPossible {
		holderCount = []int{0, 0, 1, 2, 7, 13}[random.IntN(6)]
	}
	h.isSaved = voteCount >= 19 || holderCount >= 13
	for rank, server := range random.Perm(coin.MaxServers) {
		switch {
		case rank < holderCount:
			h.states[server] = buildHolder(h.next)
		case rank < voteCount:
			h.states[server] = buildVoter(h.spent, h.next, round)
		case rank >= 13 && random.IntN(3) == 0:
			h.states[server] = h.snapshot
		case rank >= 13 && random.IntN(2) == 0:
			h.states[server] = buildVoter(h.spent, buildRecord(generation+1, 'r'), round)
		default:
			h.states[server] = buildHolder(h.spent)
		}
	}
	return h
}

// Six servers may be wiped or restored at any moment, and any may crash, while 2% of the messages are lost.
func TestMigrationKeepsEverySavedRecordUnderRandomFaults(t *testing.T) {
	base := newMigrationFleet(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random, histories := base.clone(t), rand.New(rand.NewPCG(seed, 0)), map[coin.ID]earlierHistory{}
			for index := range coin.ID(100) {
				histories[index*1000] = generateEarlierHistory(random)
			}
			putStates := func(getState func(earlierHistory, coin.ServerIndex) replica.State) {
				f.putEarlierStates(f.size.All(), func(server coin.ServerIndex) coinStates {
					states := coinStates{}
					for id, h := range histories {
						states[id] = getState(h, server)
					}
					return states
				})
			}
			putStates(func(h earlierHistory, _ coin.ServerIndex) replica.State { return h.snapshot })
			snapshots := f.clone(t)
			putStates(func(h earlierHistory, server coin.ServerIndex) replica.State { return h.states[server] })
			f.isLost = func(_, _ coin.ServerIndex, _ []byte) bool { return random.IntN(50) == 0 }
			f.startServers(f.size.All())
			for _, index := range random.Perm(coin.MaxServers)[:f.size.RollbackBound()] {
				f.runSteps(random.IntN(1 << random.IntN(8)))
				server := coin.ServerIndex(index)
				crashed := (quorum.Set(random.Uint32()&random.Uint32()) & f.size.All()).With(server)
				f.crashServers(crashed)
				f.restoreDisk(server, []*memfs.FS{memfs.New(), snapshots.disks[server]}[random.IntN(2)])
				f.startServers(crashed)
			}
			f.runUntil("no server migrates", func() bool { return f.findServers(isMigrating) == 0 })
			f.requireServing(f.size.All())
			for id, h := range histories {
				expected := h.spent
				if h.isSaved || h.isPossible && f.drivers[0].node.store.Get(id).Record == h.next {
					expected = h.next
				}
				f.requireRecord(id, expected, 0)
			}
		})
	}
}
