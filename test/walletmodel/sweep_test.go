package walletmodel_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

const (
	defaultSweepCount = 16
	// minRoundCount gives a seed whose swept step has few accesses some more rounds.
	minRoundCount = 5
	// maxConcurrentSweeps bounds the load on the fleet, whatever the number of cores.
	maxConcurrentSweeps = 8
)

// sweptActionKinds has a count without a common divisor with that of storeFaultKinds, so consecutive seeds cover each pair.
var sweptActionKinds = []actionKind{
	actionResume, actionTransfer, actionReceive, actionSalvage, actionCancel, actionTransfer, actionReceive,
	actionRestore, actionClose, actionRotate, actionRecover, actionSend, actionTransfer,
}

// sweepEnvironment is what the sweeps of a test share.
type sweepEnvironment struct {
	servers *localfleet.Fleet
	// createDatabase, unless it is nil, puts each host on PostgreSQL.
	createDatabase func() wallet.DatabaseOptions
	// collector funds the parties, and claims the payments that a round leaves. It has no faults.
	collector *wallet.Wallet
	// withdrawalMutex guards the collector's supply of each value.
	withdrawalMutex sync.Mutex
	// mutex guards eventCounts, which counts the faults and the kinds of answers.
	mutex       sync.Mutex
	eventCounts map[string]int
}

func (e *sweepEnvironment) countEvent(event string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.eventCounts[event]++
}

// withdrawCoins returns a payment of amount, in as many coins of largeValue as fit, and coins of 1.
func (e *sweepEnvironment) withdrawCoins(ctx context.Context, amount int) *wallet.Payment {
	e.withdrawalMutex.Lock()
	defer e.withdrawalMutex.Unlock()
	const mintedCount = 2000
	heldCounts := map[int]int{largeValue: 0, 1: 0}
	for _, item := range must(e.collector.Coins(wallet.CoinQuery{State: wallet.StateOwned})).Coins {
		heldCounts[max(item.Value, 1)]++
	}
	for value, heldCount := range heldCounts {
		if heldCount < 2*largePaymentSize {
			request := wallet.MintRequest{KeyPath: e.servers.GetMintKeyPath(), Amount: value * mintedCount, Denomination: value}
			must(0, must(e.collector.Mint(ctx, request)).Err())
		}
	}
	return must(e.collector.Send(ctx, wallet.SendRequest{Amount: amount})).Payment
}

// sweep repeats the first steps of one round with a fault at each access to a database in turn.
type sweep struct {
	*sweepEnvironment
	seed uint64
	// actionKinds is a random subset, so that each seed combines a few kinds often.
	actionKinds []actionKind
	// focusIndex is the party of most actions. oneCoinIndex is that with a single coin, or none.
	focusIndex, oneCoinIndex                                int
	hasBackgroundWork, hasLargePayments, hasUnkeyedReceives bool
}

func drawSweep(environment *sweepEnvironment, seed uint64) *sweep {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &sweep{
		sweepEnvironment: environment, seed: seed, actionKinds: []actionKind{actionRepeat, actionReceive},
		focusIndex: random.IntN(partyCount), oneCoinIndex: random.IntN(3 * accountCount),
		hasBackgroundWork: random.IntN(2) == 0, hasLargePayments: random.IntN(6) == 0,
	}
	for _, kinds := range [][]actionKind{
		{actionSend}, {actionReceive}, {actionTransfer}, {actionCancel}, {actionRotate}, {actionClose},
		{actionRecover, actionRestart}, {actionResume}, {actionBackup, actionRestore}, {actionSalvage},
	} {
		if random.IntN(5) < 2 {
			s.actionKinds = append(s.actionKinds, kinds...)
		}
	}
	// A resume reports a receive without a key in its caller's stead, and a gap may hide who has reported it.
	s.hasUnkeyedReceives = !slices.ContainsFunc(append([]actionKind{s.getSweptKind()}, s.actionKinds...), func(kind actionKind) bool {
		return kind == actionResume || kind == actionRestore || kind == actionSalvage
	})
	return s
}

func (s *sweep) getSweptKind() actionKind {
	return sweptActionKinds[s.seed%uint64(len(sweptActionKinds))]
}

// run runs rounds until the fault's index exceeds the accesses of the swept step.
func (s *sweep) run(t *testing.T) {
	w := s.createWorld(t)
	defer func() { w.close() }()
	fault := storeFault{kind: storeFaultKinds[s.seed%uint64(len(storeFaultKinds))]}
	for isTriggered, hasNextRound := true, true; hasNextRound; fault.index++ {
		w.startRound()
		random := rand.New(rand.NewPCG(s.seed, 2+uint64(fault.index)))
		w.roundRandom = random
		// The accesses of a restore or salvage hardly depend on the earlier steps, so those differ in each round.
		if isTriggered && !s.getSweptKind().isExclusive() {
			isTriggered = w.runSweptSteps(rand.New(rand.NewPCG(s.seed, 1)), fault)
		} else if isTriggered {
			isTriggered = w.runSweptSteps(random, fault)
		} else {
			w.runSweptSteps(random, drawStoreFault(random))
		}
		w.runRandomSteps(random)
		hasNextRound = isTriggered || fault.index+1 < minRoundCount
		if !w.finishRound() && hasNextRound {
			w.close()
			w = s.createWorld(t)
		}
		s.countEvent("round")
	}
	t.Logf("%s under each %s: %d rounds", s.getSweptKind(), fault.kind, fault.index)
}

func (w *world) startRound() {
	w.actions, w.payments, w.log, w.hasLostAnswer = nil, nil, nil, false
	w.fundParties()
	w.isRunning = w.hasBackgroundWork
	for _, n := range w.installations {
		n.backup, n.hasGap, n.mayLackReceive, n.isSalvaged = nil, false, false, false
		n.stopRun()
		n.startRun()
	}
}

// runSweptSteps runs a few preparing steps, and then the swept action under fault.
func (w *world) runSweptSteps(random *rand.Rand, fault storeFault) (isTriggered bool) {
	g := generator{w, random}
	g.runStep(actionSend, 0, storeFault{})
	// A payment needs unspent coins to act on, and the other actions need unfinished payments.
	for range min(random.IntN(5), random.IntN(5)) {
		g.runStep(drawItem(random, []actionKind{actionSend, actionCancel, actionCancel, actionRotate}), 0, storeFault{})
	}
	if kind := w.getSweptKind(); kind.isExclusive() || kind == actionClose || kind == actionRecover || kind == actionResume {
		unfinished := storeFault{drawItem(random, []storeFaultKind{faultInterrupt, faultUnconfirmedWrite}), random.IntN(3)}
		g.runStep(drawItem(random, []actionKind{actionReceive, actionTransfer}), 0, unfinished)
	}
	if w.getSweptKind() == actionRestore { // It returns to this backup, and forgets the steps since.
		g.runStep(actionBackup, 0, storeFault{})
		for range random.IntN(5) {
			g.runStep(drawItem(random, []actionKind{actionRepeat, actionReceive, actionSend, actionTransfer}), 0, storeFault{})
		}
	}
	concurrentCount := g.random.IntN(3)
	if fault.kind == faultOverlap {
		concurrentCount++
	}
	return g.runStep(w.getSweptKind(), concurrentCount, fault)
}

func drawStoreFault(random *rand.Rand) storeFault {
	fault := storeFault{drawItem(random, storeFaultKinds), random.IntN(3)}
	if fault.kind == faultFailedRead || fault.kind == faultReadOutage || fault.kind == faultOverlap {
		fault.index = random.IntN(12)
	}
	return fault
}

func (w *world) runRandomSteps(random *rand.Rand) {
	g := generator{w, random}
	for range random.IntN(7) {
		var fault storeFault
		if random.IntN(2) == 0 {
			fault = drawStoreFault(random)
		}
		g.runStep(drawItem(random, w.actionKinds), random.IntN(3), fault)
	}
}

// runSweeps runs count seeds, and requires that each kind of fault has happened. createDatabase may be nil.
func runSweeps(t *testing.T, count int, createDatabase func() wallet.DatabaseOptions) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	servers := startFleet(t, fleet.Unit{Name: "USD", Decimals: 2})
	environment := &sweepEnvironment{servers: servers, createDatabase: createDatabase, eventCounts: map[string]int{}}
	environment.collector = must(wallet.Create(t.Context(), t.TempDir(), servers.Description, wallet.Options{}))
	defer environment.collector.Close()
	var running sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentSweeps)
	for offset := range uint64(count) {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			t.Run(fmt.Sprint("seed ", *seed+offset), drawSweep(environment, *seed+offset).run)
		})
	}
	running.Wait()
	t.Logf("events: %v", environment.eventCounts)
	if count < len(storeFaultKinds) {
		return
	}
	expectedEvents := []string{"round with exact books"}
	for _, kind := range storeFaultKinds {
		expectedEvents = append(expectedEvents, string(kind))
	}
	if count >= defaultSweepCount {
		expectedEvents = append(expectedEvents, "change", "refund", "transfer with change", "cancel", "rotate", "closure", "recover")
	}
	if count >= defaultSweepCount && createDatabase == nil {
		expectedEvents = append(expectedEvents, "restore", "backup --skip-damaged", "recover of a damaged host")
	}
	for _, event := range expectedEvents {
		if environment.eventCounts[event] == 0 {
			t.Errorf("event %q never happened in %d seeds from %d", event, count, *seed)
		}
	}
}

// TestMoneyInvariantsHoldUnderStoreFaults runs concurrent calls on a host and a wallet, with a fault at each read and
// write of their databases. docs/simulator.md lists the invariants.
func TestMoneyInvariantsHoldUnderStoreFaults(t *testing.T) { runSweeps(t, *sweepCount, nil) }
