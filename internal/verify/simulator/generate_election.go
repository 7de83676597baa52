package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// electionMoves change coin 0 one rule at a time, on subsets whose sizes are near the thresholds.
var electionMoves = []move{
	{5, (*generator).drawRivalVotes}, {6, (*generator).drawQuery}, {4, (*generator).drawClosing},
	{2, (*generator).drawElectionRollback}, {1, (*generator).drawElectionReboot}, {1, (*generator).drawCertification},
	{2, (*generator).drawElectionWallet}, {1, (*generator).drawRepairAttack}, {1, (*generator).drawDelayedMessages},
	{1, (*generator).drawSnapshot}, {1, (*generator).drawFailover},
}

// generateElection returns a schedule that starts as a trace does, so that rounds stay undecided for many steps.
func (g *generator) generateElection(seed uint64) *Schedule {
	schedule := newTrace("election", g.size)
	schedule.Seed, schedule.IgnoresExpectations = seed, true
	g.chooseWeights(electionMoves)
	if g.random.IntN(3) > 0 {
		g.faultyServer = g.drawServers(1)
		g.addMove(move{len(g.weightedMoves) / 4, (*generator).drawLie})
		schedule.Steps = append(schedule.Steps, g.drawLie()...)
	}
	schedule.Steps = append(schedule.Steps, g.drawRivalVotes()...)
	for range 3 + g.random.IntN(16) {
		schedule.Steps = append(schedule.Steps, g.drawSteps()...)
	}
	return &schedule
}

// drawThresholdSet returns as many servers as a threshold counts, or one fewer, which the faulty server can complete.
func (g *generator) drawThresholdSet() quorum.Set {
	size, fast, lock := int(g.size), getFastQuorum(g.size), getLockQuorum(g.size)
	count := choose(g, 2, size-fast+2, getQuorum(g.size), lock, lock, fast, fast, size)
	return g.drawServers(count - g.random.IntN(2))
}

// drawRivalVotes gives one payee some votes, and mostly a rival the others, each in its server's round.
func (g *generator) drawRivalVotes() []Step {
	payee, generation := choose(g, walletA, walletB), choose(g, 1, latestGeneration, latestGeneration)
	return []Step{
		vote(payee, serverRound, g.drawThresholdSet()).spending(generation), wait(settleTime / 4),
		vote(choose(g, walletA+walletB-payee, walletC), serverRound,
			choose(g, 0, g.size.All(), g.drawThresholdSet())).spending(generation),
		wait(settleTime / 4),
	}
}

func (g *generator) drawQuery() []Step {
	all := g.size.All()
	step := query(choose(g, all, g.drawThresholdSet(), g.drawServers(1)),
		choose(g, all, g.drawThresholdSet()|g.faultyServer))
	step.Duration = choose(g, step.Duration, settleTime, settleTime/4)
	return []Step{step}
}

func (g *generator) drawClosing() []Step {
	steps := []Step{closeRound(choose(g, g.size.All(), g.drawThresholdSet()))}
	return choose(g, steps, append(steps, g.drawQuery()...))
}

// drawElectionRollback hides some peers from the catch-up.
func (g *generator) drawElectionRollback() []Step {
	servers := g.drawServers(1 + g.random.IntN(getRollbackBound(g.size)))
	return g.addRecovery(choose(g, wipe(servers), restore(servers, g.random.IntN(snapshotSlotCount))))
}

func (g *generator) drawElectionReboot() []Step {
	return g.addRecovery(crash(crashPower, choose(g, g.drawFaultyServers(), g.drawThresholdSet())))
}

func (g *generator) addRecovery(fault Step) []Step {
	hidden := g.drawServers(g.random.IntN(int(g.size) - getQuorum(g.size)))
	return []Step{
		drop(kindCompare, fault.Servers, hidden), fault, start(fault.Servers),
		wait(choose(g, recoveryTime, 2*time.Second)),
		allow(kindCompare, fault.Servers, hidden),
	}
}

func (g *generator) drawCertification() []Step {
	all := g.size.All()
	return []Step{
		drop(kindCertify, all, all), allow(kindPropose, all, g.drawThresholdSet()),
		allow(kindCertify, all, g.drawThresholdSet()),
		vote(choose(g, walletA, walletB), serverRound, g.drawThresholdSet()).spending(latestGeneration),
		wait(choose(g, 100*time.Millisecond, time.Second)), drop(kindPropose, all, all), allow(kindCertify, all, all),
	}
}

// drawElectionWallet runs an operation of an honest wallet that reaches only some servers.
func (g *generator) drawElectionWallet() []Step {
	all, wallet := g.size.All(), g.drawWallet()
	claim := leakTokens(wallet).spending(g.drawGeneration())
	operation := choose(g, claim, claim, claim.alteredOn(all&^g.drawThresholdSet()), operate(actionRotate, wallet),
		operate(actionCheck, wallet), operate(actionScan, wallet), operate(actionRepair, wallet))
	return []Step{
		drop(kindWalletRequest|kindRelayed, all, all&^g.drawThresholdSet()), operate(actionStartWallet, wallet),
		operation,
		wait(choose(g, settleTime, recoveryTime)), choose(g, wait(0), operate(actionCrashWallet, wallet)),
		allow(kindWalletRequest|kindRelayed, all, all),
	}
}

// drawDelayedMessages holds the replies or certificates of one move until after some others.
func (g *generator) drawDelayedMessages() []Step {
	all, kinds := g.size.All(), choose(g, kindQueryReply, kindEndorse, kindCertify, kindWalletReply)
	first := choose(g, (*generator).drawQuery, (*generator).drawCertification, (*generator).drawElectionWallet)(g)
	return slices.Concat([]Step{hold(kinds, choose(g, all, g.drawThresholdSet()), all)}, first,
		[]Step{allow(kinds, all, all)},
		g.drawClosing(), g.drawRivalVotes(), []Step{release(kinds, all), wait(settleTime)})
}

// drawLie changes what the faulty server tells some receivers, stores, or certifies.
func (g *generator) drawLie() []Step {
	lie, peers := 1+Lie(g.random.IntN(int(lieCount)-1)), choose(g, g.size.All(), g.drawThresholdSet())
	return choose(g,
		[]Step{tellLie(g.faultyServer, lie, peers)},
		[]Step{tellLie(g.faultyServer, lieDeny, g.size.All()), tellLie(g.faultyServer, lie, peers)},
		[]Step{{Action: actionCorruptCoin, Servers: g.faultyServer, Lie: lie}},
		[]Step{allow(kindPropose, g.faultyServer, g.size.All()),
			coordinate(g.faultyServer, choose(g, walletA, walletB), peers), wait(2 * settleTime)})
}
