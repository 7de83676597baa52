package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// GenerateSchedule returns the schedule of seed. Of each 200 consecutive seeds, 50 mutate a trace, 50 are elections,
// 10 begin with an upgrade, and the others are random. A fifth of the random ones, and two thirds of the elections,
// have a faulty server.
// A quarter of the random ones have a host, and an eighth have separate relays.
// Most elections have 9 servers, since a fast quorum of 5 is also their lock quorum.
func GenerateSchedule(seed uint64) *Schedule {
	g := generator{random: rand.New(rand.NewPCG(seed, 2)), size: 5}
	remainder := seed % 200
	switch {
	case remainder%4 == 2:
		return g.mutateTrace(seed)
	case remainder%100 == 0 || remainder == 3:
		g.size = 25
	case remainder > 160 || remainder%40 == 1 || remainder%4 == 3 && remainder > 32:
		g.size = 9
	}
	if remainder%20 == 1 {
		return g.generateUpgrade(seed)
	}
	if remainder%4 == 3 {
		return g.generateElection(seed)
	}
	schedule := &Schedule{
		Name: "random", Seed: seed, IgnoresExpectations: true,
		Layout: Layout{Size: g.size, WalletCount: 2 + g.random.IntN(3), HasKeyCoins: g.random.IntN(10) > 0},
	}
	g.chooseWeights(moves)
	if remainder%8 == 4 {
		schedule.IsHosted = true
		g.addMove(move{len(g.weightedMoves) / 6, (*generator).drawSecondRollback})
	}
	if g.random.IntN(5) == 0 {
		g.faultyServer = g.drawServers(1)
		g.addMove(move{len(g.weightedMoves) / 3, (*generator).drawFaultyServerStep})
		g.addMove(move{len(g.weightedMoves) / 8, (*generator).drawLie})
		schedule.Steps = g.drawFaultyServerStep()
	}
	if remainder%16 == 8 {
		g.addMove(move{len(g.weightedMoves) / 3, (*generator).drawRelayFault})
		schedule.Steps = append(startRelays(g.size.All(), walletP, walletA), schedule.Steps...)
	}
	for range 4 + g.random.IntN(20) {
		schedule.Steps = append(append(schedule.Steps, g.drawSteps()...), g.drawWait())
	}
	for index := range schedule.Steps {
		if step := &schedule.Steps[index]; step.Action == actionFix {
			step.IsAggregated = g.random.IntN(2) == 0
		}
	}
	return schedule
}

// generator draws steps. Each schedule uses a random subset of the moves, so
// that the remaining ones combine more often.
type generator struct {
	random       *rand.Rand
	size         quorum.Size
	faultyServer quorum.Set
	// weightedMoves holds each enabled move as many times as its weight.
	weightedMoves []func(*generator) []Step
}

type move struct {
	weight int
	draw   func(*generator) []Step
}

var moves = []move{
	{4, (*generator).drawPayment}, {2, (*generator).drawDoubleSpend}, {2, (*generator).drawWalletOperation}, {2, (*generator).drawWalletFault},
	{3, (*generator).drawVote}, {2, (*generator).drawSplitVote}, {2, (*generator).drawResolve}, {2, (*generator).drawRepairAttack},
	{3, (*generator).drawLinkRule}, {2, (*generator).drawPartition}, {1, (*generator).drawDegradation}, {3, (*generator).drawHeal},
	{3, (*generator).drawCrash}, {2, (*generator).drawArmedCrash}, {1, (*generator).drawFleetReboot}, {1, (*generator).drawTimingFault},
	{2, (*generator).drawSnapshot}, {4, (*generator).drawRollback}, {2, (*generator).drawCopyOperation}, {1, (*generator).drawReplacement},
	{2, (*generator).drawFailover}, {1, (*generator).drawClosing}, {2, (*generator).drawSlowRecovery},
}

func (g *generator) chooseWeights(candidates []move) {
	for index, candidate := range candidates {
		if index == 0 || g.random.IntN(3) > 0 {
			g.addMove(candidate)
		}
	}
}

func (g *generator) addMove(added move) {
	g.weightedMoves = append(g.weightedMoves, slices.Repeat([]func(*generator) []Step{added.draw}, added.weight)...)
}

func (g *generator) drawSteps() []Step { return choose(g, g.weightedMoves...)(g) }

func choose[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }

// drawWait is mostly shorter than a round trip or a recovery, and rarely longer than a ticket's lifetime.
func (g *generator) drawWait() Step {
	if g.random.IntN(400) == 0 {
		return wait(ticketLifetime - time.Second + g.drawDuration(2*time.Second))
	}
	return wait(g.drawDuration(choose(g, 0, time.Millisecond, 4*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, time.Second)))
}

func (g *generator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(limit/time.Microsecond)+1)) * time.Microsecond
}

func (g *generator) drawServers(count int) (servers quorum.Set) {
	for servers.Len() < count {
		servers = servers.With(coin.ServerIndex(g.random.IntN(int(g.size))))
	}
	return servers
}

// drawSubset prefers the sizes at the protocol's thresholds.
func (g *generator) drawSubset() quorum.Set {
	majority := getQuorum(g.size)
	return g.drawServers(choose(g, 1, 1, getRollbackBound(g.size), majority-1, majority, majority+1,
		getFastQuorum(g.size), 1+g.random.IntN(int(g.size))))
}

func (g *generator) drawFaultyServers() quorum.Set {
	return g.drawServers(choose(g, 1, getRollbackBound(g.size)))
}

func (g *generator) drawWallet() WalletIndex { return WalletIndex(g.random.IntN(maxWalletCount)) }
func (g *generator) drawCoin() coin.ID       { return choose[coin.ID](g, 0, 0, 0, 0, 0, 0, 1, unmintedCoin) }

func (g *generator) drawGeneration() int {
	return choose(g, latestGeneration, latestGeneration, latestGeneration, previousGeneration, votedGeneration)
}

func (g *generator) drawForgery() Forgery {
	return choose(g, forgeryNone, forgeryNone, Forgery(g.random.IntN(int(forgeryCount))))
}

func (g *generator) drawKinds() KindSet {
	confirmKinds := kindPropose | kindCertify | kindQuery
	return choose(g, allKinds, allKinds&^walletKinds, confirmKinds, 1<<g.random.IntN(kindCount), KindSet(g.random.Uint32())&allKinds)
}

func (g *generator) drawPayment() []Step {
	return []Step{{Action: actionPay, Wallet: currentOwner, Payee: g.drawWallet(), Coin: g.drawCoin(), Count: choose(g, 0, 0, 0, 2)}}
}

func (g *generator) drawDoubleSpend() (steps []Step) {
	id, generation, payee := g.drawCoin(), g.drawGeneration(), g.drawWallet()
	for index := range WalletIndex(choose(g, 1, 2, 3)) {
		steps = append(steps, Step{Action: actionLeakTokens, Payee: (payee + index) % maxWalletCount, Coin: id, Generation: generation})
	}
	return steps
}

func (g *generator) drawWalletOperation() []Step {
	action := choose(g, actionReceiveAgain, actionMint, actionRotate, actionRotate, actionCheck, actionRepair, actionScan)
	return []Step{{Action: action, Wallet: choose(g, currentOwner, g.drawWallet()), Coin: g.drawCoin()}}
}

// drawCopyOperation makes a wallet and its copy race for one transfer, or scans in a wallet that has lost its coins.
func (g *generator) drawCopyOperation() []Step {
	wallet, id := g.drawWallet(), g.drawCoin()
	return choose(g,
		[]Step{{Action: actionPay, Wallet: currentOwner, Payee: wallet, Coin: id}, g.drawWait(), operate(actionReceiveInCopy, wallet)},
		[]Step{{Action: actionLeakTokens, Payee: wallet, Coin: id}, operate(actionReceiveInCopy, wallet)},
		[]Step{{Action: actionRotate, Wallet: wallet, Coin: id}, {Action: actionRotateInCopy, Wallet: wallet, Coin: id}},
		[]Step{{Action: actionOpenBackup, Wallet: currentOwner, Coin: id}, {Action: actionScan, Wallet: currentOwner, Coin: id}})
}

func (g *generator) drawWalletFault() []Step {
	wallet := g.drawWallet()
	return choose(g,
		[]Step{{Action: actionCrashWallet, Wallet: wallet, Count: g.random.IntN(4)}},
		[]Step{{Action: actionCrashWallet, Wallet: wallet}, {Action: actionStartWallet, Wallet: wallet}},
		[]Step{{Action: actionStartWallet, Wallet: wallet}},
		[]Step{{Action: choose(g, actionBackUpWallet, actionOpenBackup), Wallet: wallet}})
}

func (g *generator) drawVote() []Step {
	return []Step{{
		Action: actionVote, Servers: g.drawSubset(), Wallet: g.drawWallet(), Coin: g.drawCoin(),
		Generation: g.drawGeneration(), Round: choose[quorum.Round](g, 0, 0, serverRound, serverRound, 1, 2),
		Forgery: g.drawForgery(), Count: choose(g, 0, 0, 1),
	}}
}

func (g *generator) drawSplitVote() []Step {
	steps, payee, round := make([]Step, choose(g, 2, 3, 3)), g.drawWallet(), choose[quorum.Round](g, 0, serverRound, 1)
	for index := range steps {
		steps[index] = Step{Action: actionVote, Wallet: (payee + WalletIndex(index)) % maxWalletCount, Round: round}
	}
	for rank, server := range g.random.Perm(int(g.size))[g.random.IntN(2):] {
		steps[rank%len(steps)].Servers |= 1 << server
	}
	return steps
}

func (g *generator) drawResolve() []Step {
	return []Step{{Action: actionResolve, Servers: g.drawSubset(), Coin: g.drawCoin()}}
}

func (g *generator) drawRepairAttack() []Step {
	collect := Step{Action: actionCollectTickets, Servers: g.drawFaultyServers(), Peers: choose(g, g.size.All(), g.drawSubset()), Coin: g.drawCoin()}
	present := Step{Action: actionFix, Servers: collect.Servers, Coin: collect.Coin, Generation: g.drawGeneration(), Forgery: g.drawForgery()}
	return choose(g,
		[]Step{{Action: actionReplay, Servers: g.size.All()}},
		[]Step{collect, wait(5 * time.Millisecond), present},
		slices.Concat([]Step{collect, wait(5 * time.Millisecond)}, g.drawSteps(), []Step{g.drawWait(), present}))
}

func (g *generator) drawLinkRule() []Step {
	return []Step{{
		Action: choose(g, actionDrop, actionDrop, actionDelay, actionHold), Kinds: g.drawKinds(), Duration: g.drawWait().Duration,
		Servers: choose(g, g.size.All(), g.drawSubset()), Peers: choose(g, g.size.All(), g.drawSubset()),
	}}
}

func (g *generator) drawPartition() []Step {
	side := g.drawSubset()
	steps := []Step{drop(allKinds&^walletKinds, side, g.size.All()&^side), drop(allKinds&^walletKinds, g.size.All()&^side, side), drop(walletKinds, side, side)}
	return steps[:1+g.random.IntN(len(steps))]
}

func (g *generator) drawDegradation() []Step {
	return []Step{choose(g,
		Step{Action: actionDegradeNetwork, Count: choose(g, 0, 5, 30), Duration: choose(g, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)},
		Step{Action: actionDropReply, Count: 1 + g.random.IntN(int(g.size))})}
}

func (g *generator) drawHeal() []Step {
	return choose(g,
		[]Step{healNetwork()},
		[]Step{release(g.drawKinds(), g.size.All())},
		[]Step{start(g.size.All())},
		[]Step{healNetwork(), start(g.size.All()), wait(time.Second)})
}

func (g *generator) drawCrashKind() CrashKind { return choose(g, crashProcess, crashDisk, crashPower) }

// addStart follows step with a start of its servers, three times out of four.
func (g *generator) addStart(step Step) []Step {
	return []Step{step, start(step.Servers)}[:choose(g, 1, 2, 2, 2)]
}

func (g *generator) drawCrash() []Step {
	return g.addStart(Step{Action: actionCrash, Servers: choose(g, g.drawFaultyServers(), g.drawSubset()), Crash: g.drawCrashKind()})
}

func (g *generator) drawArmedCrash() []Step {
	servers := choose(g, g.drawFaultyServers(), g.drawSubset())
	arm := Step{Action: actionArmCrash, Servers: servers, Crash: g.drawCrashKind(), Count: 1 + g.random.IntN(choose(g, 4, 24))}
	return slices.Concat([]Step{arm}, g.drawSteps(), []Step{g.drawWait(), start(servers)})
}

// drawFleetReboot gives some servers foreign disks, one time out of three.
func (g *generator) drawFleetReboot() []Step {
	steps := []Step{crash(crashPower, g.size.All()), start(choose(g, g.size.All(), g.drawServers(getFastQuorum(g.size))))}
	if g.random.IntN(3) > 0 {
		return steps
	}
	bound := getRollbackBound(g.size)
	return slices.Insert(steps, 1, choose(g, restoreForeign, restoreClone)(g.drawServers(choose(g, bound, 1+g.random.IntN(bound)))), start(g.drawSubset()), g.drawWait())
}

func (g *generator) drawTimingFault() []Step {
	servers := g.drawSubset()
	return []Step{choose(g,
		Step{Action: actionPause, Servers: servers},
		Step{Action: actionSlowDisk, Servers: servers, Duration: choose(g, 5*time.Millisecond, 200*time.Millisecond)},
		Step{Action: actionStepClock, Servers: servers, Duration: g.drawDuration(time.Minute)})}
}

// drawFaultyServerStep may add a reboot of other servers, which then ask the faulty one about every coin.
func (g *generator) drawFaultyServerStep() []Step {
	step := Step{
		Action:  choose(g, actionCorruptCoin, actionCorruptCoin, actionCorruptLineage, actionFalsify, actionFalsify, actionForge, actionForge),
		Servers: g.faultyServer, Peers: choose(g, g.size.All(), g.drawSubset()), Kinds: g.drawKinds(), Coin: g.drawCoin(),
		Count: choose(g, 0, g.random.IntN(1<<20)),
	}
	rebooted := g.drawSubset()
	return choose(g, []Step{step}, []Step{step, wait(stallTime), step}, []Step{step, g.drawWait(), crash(crashPower, rebooted), start(rebooted)})
}

// drawSlowRecovery rolls servers back behind a payment, and adds a fault while they load their tables and take fixes.
func (g *generator) drawSlowRecovery() []Step {
	servers, slot := g.drawFaultyServers(), g.random.IntN(snapshotSlotCount)
	damage := damageSegment(servers, choose(g, coinIDs[:]...))
	loadDelay := choose(g, 100*time.Millisecond, 700*time.Millisecond)
	steps := slices.Concat([]Step{slowLoad(servers, loadDelay)}, g.drawPayment(),
		[]Step{wait(settleTime), restore(servers, slot)}, choose(g, nil, nil, []Step{damage}),
		[]Step{start(servers), wait(g.drawDuration(2 * time.Second))})
	return append(steps, choose(g, g.drawSteps(), g.drawPayment(), []Step{takeSnapshot(servers, 1)},
		[]Step{crash(g.drawCrashKind(), servers), start(servers)}, []Step{restore(servers, slot), start(servers)},
		[]Step{damage, start(servers)})...)
}

func (g *generator) drawSnapshot() []Step {
	return []Step{{Action: actionSnapshot, Servers: choose(g, g.size.All(), g.drawSubset()), Count: 1 + g.random.IntN(snapshotSlotCount-1)}}
}

func (g *generator) drawRollback() []Step {
	if g.random.IntN(8) == 0 {
		return g.addStart(restoreClone(g.drawFaultyServers()))
	}
	action := choose(g, actionWipe, actionRestore, actionRestore)
	return g.addStart(Step{Action: action, Servers: g.drawFaultyServers(), Count: g.random.IntN(snapshotSlotCount)})
}

// drawSecondRollback restores servers to a snapshot from around the repairs of their first rollback.
func (g *generator) drawSecondRollback() []Step {
	servers := g.drawFaultyServers()
	first := Step{Action: choose(g, actionWipe, actionRestore), Servers: servers, Count: g.random.IntN(snapshotSlotCount)}
	return slices.Concat(
		[]Step{first, start(servers), wait(g.drawDuration(2 * time.Second)), takeSnapshot(servers, 1)},
		g.drawSteps(), []Step{wait(g.drawDuration(2 * time.Second)), restore(servers, 1), start(servers)})
}
