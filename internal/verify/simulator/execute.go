package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// awaitTimeout is how long a step waits for its expected state.
	awaitTimeout = time.Minute
	// ignoredAwaitTimeout replaces it in a mutated trace, which often never reaches that state.
	ignoredAwaitTimeout = operationTimeout + 500*time.Millisecond
)

func (w *world) executeAll(steps []Step) {
	for index := 0; index < len(steps) && w.err == nil; index++ {
		w.execute(&steps[index])
		w.checkHorizons()
	}
}

func (w *world) execute(step *Step) {
	if w.log != nil {
		w.logf("== %v", step)
	}
	switch {
	case step.Action >= actionVote:
		w.executeAttack(step)
	case step.Action >= actionPay:
		index := step.Wallet
		if latest := w.checker.coins[getCoinIndex(step.Coin)].latest; index == currentOwner && latest != nil {
			index = latest.wallet
		}
		w.getWallet(index).execute(step)
	case step.Action >= actionCorruptCoin:
		w.faulty.execute(step)
	case step.Action >= actionStartRelay:
		for server := range step.Servers.Members() {
			w.machines[server].executeRelayStep(step)
		}
	case step.Action >= actionCrash:
		for server := range step.Servers.Members() {
			w.machines[server].execute(step)
		}
	case step.Action >= actionDrop:
		w.network.execute(step)
	default:
		w.executeWait(step)
	}
}

func (w *world) getWallet(index WalletIndex) *wallet { return w.wallets[int(index)%len(w.wallets)] }

func (w *world) failExpectation(format string, arguments ...any) {
	if !w.ignoresExpectations {
		w.fail(ErrExpectation, format, arguments...)
	}
}

func (w *world) executeWait(step *Step) {
	timeout, actual := awaitTimeout, ""
	if w.ignoresExpectations {
		timeout = ignoredAwaitTimeout
	}
	switch step.Action {
	case actionAwaitStates:
		checkedSyncCount := -1
		w.runUntil(timeout, func() bool {
			if checkedSyncCount != w.syncCount {
				checkedSyncCount, actual = w.syncCount, w.describeFleet(step.Coin)
			}
			return actual == step.Expected
		})
	case actionExpectStates:
		w.runFor(step.Duration)
		actual = w.describeFleet(step.Coin)
	case actionAwaitOutcome:
		a := w.getWallet(step.Wallet)
		if step.Count == 1 && a.copy != nil {
			a = a.copy
		}
		w.runUntil(timeout, func() bool { return a.outcome != "" })
		actual = a.outcome
	case actionCloseRound:
		w.closeRounds(step.Servers&w.layout.Size.All(), step.Coin)
	case actionUpgrade:
		w.upgrade(step.Servers, step.Peers, step.Count, step.Round)
	case actionQuery:
		w.network.rules = append(w.network.rules, linkRule{step.Servers, step.Peers, kindQuery, actionDelay, 0})
		w.attacker.resolve(step)
		w.runFor(step.Duration)
		w.network.rules = w.network.rules[:len(w.network.rules)-1]
	case actionAwaitFixResult:
		w.runUntil(timeout, func() bool { return w.attacker.outcome != "" })
		actual = w.attacker.outcome
	default:
		w.runFor(step.Duration)
	}
	if actual != step.Expected {
		w.failExpectation("%v: got %q", step, actual)
	}
}

func (n *network) execute(step *Step) {
	switch step.Action {
	case actionRelease:
		n.release(step.Kinds, step.Peers)
	case actionDegradeNetwork:
		n.lossPercent, n.duplicatePercent, n.jitter = step.Count, step.Count, step.Duration
	case actionDropReply:
		n.repliesUntilDrop = step.Count
	case actionHealNetwork:
		n.reset()
	default:
		n.rules = append(n.rules, linkRule{step.Servers, step.Peers, step.Kinds, step.Action, step.Duration})
	}
}

func (m *machine) execute(step *Step) {
	slot := &m.snapshots[step.Count%snapshotSlotCount]
	switch step.Action {
	case actionCrash:
		m.crash(step.Crash)
	case actionArmCrash:
		m.armedCrash = step.Crash
		m.fs.CrashAt(step.Count)
	case actionStart:
		m.start()
	case actionPause:
		if m.process != nil {
			m.process.isPaused = true
		}
	case actionSnapshot:
		*slot = m.takeSnapshot()
	case actionRestore:
		m.rollBack(*slot)
	case actionWipe:
		m.rollBack(nil)
	case actionReplace:
		m.replaceOperator(step.Duration)
	case actionRestoreForeign:
		m.restoreForeignDisk(copyKind(step.Count))
	case actionFailOver:
		if step.Count >= snapshotSlotCount {
			slot = new(*snapshot)
		}
		m.failOver(*slot)
	case actionFailBack:
		m.failBack()
	case actionSlowDisk:
		m.flushDelay = step.Duration
	case actionSlowLoad:
		m.loadDelay = step.Duration
	case actionDamageSegment:
		m.damageSegment(step.Coin)
	default:
		m.clockOffset += step.Duration
	}
}

func (a *wallet) execute(step *Step) {
	w, ids := a.world, []coin.ID{step.Coin}
	if step.Count == 2 {
		ids = []coin.ID{0, 1}
	}
	switch step.Action {
	case actionPay:
		a.send(ids, w.getWallet(step.Payee))
	case actionLeakTokens:
		if payer := w.attacker.findOwner(step); payer != nil {
			w.needsManualRepair[getCoinIndex(step.Coin)] = true
			offer := client.Offer{Version: payer.version, Tokens: slices.Clone(payer.tokens)}
			for server := range step.Servers.Members() {
				offer.Tokens[server][0] ^= 1
			}
			w.getWallet(step.Payee).receive(payer.wallet, []client.Offer{offer})
		}
	case actionReceiveAgain:
		a.receiveLastOffer()
	case actionMint:
		a.mint()
	case actionRotate:
		a.rotate(ids)
	case actionCheck:
		a.check(ids)
	case actionRepair:
		a.repair(ids)
	case actionScan:
		a.scan()
	case actionReceiveInCopy:
		a.startCopy().receiveLastOffer()
	case actionRotateInCopy:
		a.startCopy().rotate(ids)
	default:
		a.executeFault(step)
	}
}

func (a *wallet) executeFault(step *Step) {
	switch step.Action {
	case actionCrashWallet:
		if a.appendsUntilCrash = step.Count; step.Count == 0 {
			a.crash()
		}
	case actionStartWallet:
		a.start()
	case actionBackUpWallet:
		a.backup = slices.Clone(a.batches[:a.syncedCount])
	default:
		a.openBackup()
	}
}

func (w *world) executeAttack(original *Step) {
	step := *original
	step.Wallet = w.getWallet(step.Wallet).index
	switch step.Action {
	case actionVote:
		w.attacker.vote(&step)
	case actionResolve:
		w.attacker.resolve(&step)
	case actionCollectTickets:
		w.attacker.collectTickets(&step)
	case actionFix:
		w.attacker.fix(&step)
	default:
		w.attacker.replay(step.Servers)
	}
}
