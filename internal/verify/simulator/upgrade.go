package simulator

import (
	"context"
	"errors"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
)

// upgrade stops every server, and leaves its disk as an earlier release would, in the middle of a transfer of coin 0:
// voters have voted for A, and the first holderCount of them have installed that record if they are a majority.
// Other rivalVoters, but no majority, have voted for B. Each snapshot slot holds those disks. It must be the first step.
func (w *world) upgrade(voters, rivalVoters quorum.Set, holderCount int, round quorum.Round) {
	size, history := w.layout.Size, &w.checker.coins[0]
	winner := buildEarlierRecord(size, walletA)
	if countServers(voters) >= getQuorum(size) {
		history.earlierWinner = winner
	} else {
		holderCount = 0
	}
	// The earlier rules let a wallet count that as saved.
	if holderCount >= getQuorum(size) || countServers(voters) >= getFastQuorum(size) {
		history.saved = append(history.saved, savedRecord{record: winner})
	}
	w.needsManualRepair[0] = true
	rivalCount := 0
	for _, m := range w.machines {
		state := *m.getState(0)
		state.Round = round
		switch {
		case voters.Has(m.index) && holderCount > 0:
			holderCount--
			state = replica.State{Report: quorum.Report{Record: winner, HasNumber: true}}
			state.Number = w.checker.findOwner(0, winner).numbers[m.index]
			w.checker.observeRecord(m.index, 0, winner)
		case voters.Has(m.index):
			w.checker.addEarlierVote(m.index, &state, winner)
		case rivalVoters.Has(m.index) && rivalCount < getQuorum(size)-1:
			rivalCount++
			w.checker.addEarlierVote(m.index, &state, buildEarlierRecord(size, walletB))
		}
		if err := m.storeEarlierState(state); err != nil {
			w.fail(ErrExpectation, "write the earlier release's disk of S%d: %v", m.index, err)
		}
	}
}

func buildEarlierRecord(size quorum.Size, payee WalletIndex) quorum.Record {
	owner := deriveOwnership(size, payee, coin.Version{Generation: 2})
	return quorum.Record{Generation: 2, Tag: coin.BuildTag(owner.tree.Root(), owner.buildAttackerMemo())}
}

func (c *checker) addEarlierVote(server coin.ServerIndex, state *replica.State, record quorum.Record) {
	payee := c.findOwner(0, record)
	c.authorize(coin.Version{Generation: 1}, walletP, payee.wallet)
	state.HasVote, state.Vote, state.VoteRound = true, record.Tag, state.Round
	state.SetVoteNumber(payee.numbers[server])
}

func (m *machine) storeEarlierState(state replica.State) error {
	m.crash(crashProcess)
	coins, err := store.Open(m.getStoreOptions())
	if err != nil {
		return err
	}
	coins.Put(0, state)
	coins.PutNeedsMigration(true)
	err = errors.Join(coins.Checkpoint(context.Background()), coins.Close())
	m.history.states[0], m.history.needsMigration = state, true
	for slot := range m.snapshots {
		m.snapshots[slot] = m.takeSnapshot()
	}
	return err
}

// observeMigratedRecord saves the winner of the earlier rules once a server serves it. Until then, a rollback may undo it.
func (c *checker) observeMigratedRecord(id coin.ID, record quorum.Record) {
	history := &c.coins[getCoinIndex(id)]
	if _, isSaved := history.findSaved(record.Generation); !isSaved && record.Generation > 0 && record == history.earlierWinner {
		c.saveRecord(id, &tallyKey{record: record})
	}
}

// isWithdrawal reports whether a change from before to after takes back the winner of the earlier rules,
// which no wallet has saved and no server has served.
func (c *checker) isWithdrawal(before, after quorum.Record) bool {
	history := &c.coins[0]
	_, isSaved := history.findSaved(before.Generation)
	return !isSaved && before == history.earlierWinner && after.Generation+1 == before.Generation
}

// upgradeMoves omits the faults after which a migration waits for an operator.
var upgradeMoves = []move{
	{3, (*generator).drawHeal}, {3, (*generator).drawPayment}, {3, (*generator).drawDoubleSpend}, {2, (*generator).drawVote},
	{1, (*generator).drawWalletOperation}, {2, (*generator).drawLinkRule}, {1, (*generator).drawPartition},
	{3, (*generator).drawCrash}, {3, (*generator).drawArmedCrash}, {1, (*generator).drawTimingFault},
	{2, (*generator).drawSnapshot}, {4, (*generator).drawElectionRollback},
}

// generateUpgrade returns a schedule whose servers start, in any order, on the disks of an earlier release.
func (g *generator) generateUpgrade(seed uint64) *Schedule {
	voters := g.drawSubset() | g.drawServers(choose(g, 0, getQuorum(g.size)))
	steps := []Step{{
		Action: actionUpgrade, Servers: voters, Peers: choose(g, g.size.All(), g.drawSubset()),
		Count: choose(g, 0, g.random.IntN(voters.Len()+1)), Round: choose[quorum.Round](g, 0, 0, 1),
	}, start(choose(g, g.size.All(), g.drawSubset()))}
	g.chooseWeights(upgradeMoves)
	for range 4 + g.random.IntN(12) {
		steps = slices.Concat(steps, g.drawSteps(), []Step{g.drawWait()})
	}
	layout := Layout{g.size, maxWalletCount, true}
	return &Schedule{Name: "upgrade", Seed: seed, IgnoresExpectations: true, Layout: layout, Steps: steps}
}
