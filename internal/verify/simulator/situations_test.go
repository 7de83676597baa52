package simulator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// newSituation returns a schedule in which all wallets run and no fault is active at the start.
func newSituation(size quorum.Size, steps ...Step) Schedule {
	return Schedule{Layout: Layout{size, maxWalletCount, true}, Steps: steps}
}

func repeatState(state string, count int) string {
	return strings.Join(slices.Repeat([]string{state}, count), " ")
}

func TestWalletPaysAgainAtOnceAfterTimeout(t *testing.T) {
	keyCoinOfA := getKeyCoin(walletA)
	requireSuccess(t, newSituation(25,
		drop(kindWalletReply, allOf25, allOf25), pay(walletP, walletA), awaitOutcome(walletA, "pending"), healNetwork(),
		pay(walletP, walletB).onCoin(1), pay(walletA, walletC).onCoin(keyCoinOfA), wait(settleTime),
		expectStatesAfter(100*time.Millisecond, repeatState("B2", 25)).onCoin(1),
		expectStatesAfter(0, repeatState("C2", 25)).onCoin(keyCoinOfA),
		awaitOutcome(walletB, "saved"), awaitOutcome(walletC, "saved")))
}

func TestEvenSplitResolvesWithoutTheLastServer(t *testing.T) {
	const upper, last quorum.Set = 1<<24 - 1<<12, 1 << 24
	w := startWorld(t, newSituation(25,
		crash(crashProcess, last), drop(kindQuery, allOf25, allOf25),
		drop(kindWalletRequest, allOf25, upper), leakTokens(walletA), wait(settleTime),
		allow(kindWalletRequest, allOf25, upper), leakTokens(walletB),
		awaitStates(repeatState("P1>A", 12)+" "+repeatState("P1>B", 12)+" down"), healNetwork(), wait(10*time.Second)))
	if states := w.describeFleet(0); states != repeatState("A2", 24)+" down" &&
		states != repeatState("B2", 24)+" down" {
		t.Fatalf("states are %s, expected A2 or B2 on every running server", states)
	}
	if w.converge(); w.err != nil {
		t.Fatal(w.err)
	}
}

// walletOperations holds each operation with its outcome. fault runs just before the operation.
var walletOperations = map[string]func(fault Step) []Step{
	"pay": func(fault Step) []Step { return []Step{fault, pay(walletP, walletA), awaitOutcome(walletA, "saved")} },
	"pay_on_bare_quorum": func(fault Step) []Step {
		return []Step{crash(crashProcess, s4), fault, pay(walletP, walletA), awaitOutcome(walletA, "saved")}
	},
	"pay_by_locks": func(fault Step) []Step {
		return []Step{crash(crashProcess, s6|s7|s8), fault, pay(walletP, walletA), awaitOutcome(walletA, "saved")}
	},
	"mint": func(fault Step) []Step {
		return []Step{fault, operate(actionMint, walletA), awaitOutcome(walletA, "saved")}
	},
	"rotate": func(fault Step) []Step {
		return []Step{fault, operate(actionRotate, walletP), awaitOutcome(walletP, "saved")}
	},
	"check": func(fault Step) []Step {
		return []Step{fault, operate(actionCheck, walletP), awaitOutcome(walletP, "healthy")}
	},
	"scan": func(fault Step) []Step {
		return []Step{pay(walletP, walletA), awaitStates("A2 A2 A2 A2 A2"), operate(actionOpenBackup, walletA),
			fault, operate(actionScan, walletA), awaitOutcome(walletA, "1 found")}
	},
	"repair": func(fault Step) []Step {
		return []Step{operate(actionCrashWallet, walletP), wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"), wait(time.Second),
			operate(actionStartWallet, walletP), fault, operate(actionRepair, walletP), awaitOutcome(walletP, "0 unhealthy")}
	},
}

// forEachOccurrence runs each of operations with the fault of newFault(1), newFault(2)
// and so on, until a run no longer reaches faultPath. The first run must reach it.
func forEachOccurrence(t *testing.T, operations []string, faultPath path, expectsOutcome bool, newFault func(occurrence int) Step) {
	t.Helper()
	for _, name := range operations {
		buildSteps, size := walletOperations[name], quorum.Size(5)
		if name == "pay_by_locks" {
			size = 9 // Of 5 servers, a lock quorum is also a fast quorum.
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			baseline := requireSuccess(t, newSituation(size,
				append([]Step{wait(settleTime)}, buildSteps(wait(0))...)...))
			for occurrence := 1; ; occurrence++ {
				schedule := newSituation(size,
					append([]Step{wait(settleTime)}, buildSteps(newFault(occurrence))...)...)
				schedule.IgnoresExpectations = !expectsOutcome
				if requireSuccess(t, schedule).Coverage[faultPath] == baseline.Coverage[faultPath] {
					if occurrence == 1 {
						t.Fatalf("no fault was injected, expected %q", pathNames[faultPath])
					}
					t.Logf("the fault occurred at %d points", occurrence-1)
					return
				}
			}
		})
	}
}

func TestEachReplyOfEachOperationIsDropped(t *testing.T) {
	operations := slices.Sorted(maps.Keys(walletOperations))
	forEachOccurrence(t, operations, pathReplyDropped, true, func(occurrence int) Step { return Step{Action: actionDropReply, Count: occurrence} })
}

func TestWalletCrashesAtEachAppend(t *testing.T) {
	for wallet, operations := range map[WalletIndex][]string{
		walletP: {"pay", "pay_on_bare_quorum", "pay_by_locks", "rotate", "repair"},
		walletA: {"pay", "pay_on_bare_quorum", "pay_by_locks", "mint", "scan"},
	} {
		t.Run(wallet.String(), func(t *testing.T) {
			forEachOccurrence(t, operations, pathWalletCrash, false, func(occurrence int) Step {
				return Step{Action: actionCrashWallet, Wallet: wallet, Count: occurrence}
			})
		})
	}
}

func TestServersCrashAtEachDiskOperation(t *testing.T) {
	operations := []string{"pay", "pay_on_bare_quorum", "pay_by_locks", "mint", "rotate", "repair"}
	for kind := range crashKindCount {
		t.Run(fmt.Sprint("kind_", kind), func(t *testing.T) {
			forEachOccurrence(t, operations, pathCrashInDiskOperation, false, func(occurrence int) Step { return armCrash(kind, allOf5, occurrence) })
			for occurrence, hasCrashed := 1, true; hasCrashed; occurrence++ {
				hasCrashed = requireSuccess(t, newSituation(5,
					pay(walletP, walletA), wait(recoveryTime), wipe(s4), armCrash(kind, s4, occurrence), start(s4), wait(time.Second),
				)).Coverage[pathCrashInDiskOperation] > 0
				if occurrence == 1 && !hasCrashed {
					t.Fatal("no crash was injected during the recovery")
				}
			}
		})
	}
}

func TestCheckOfOnePendingCoinLeavesTheOtherIntact(t *testing.T) {
	requireSuccess(t, newSituation(5,
		crash(crashProcess, s2|s3|s4),
		Step{Action: actionPay, Wallet: walletP, Payee: walletA, Count: 2}, awaitOutcome(walletA, "pending pending"),
		operate(actionCheck, walletP), operate(actionCheck, walletA), wait(2*operationTimeout),
		start(allOf5), awaitStates("A2 A2 A2 A2 A2"), awaitStates("A2 A2 A2 A2 A2").onCoin(1)))
}

func TestOldBackupShowsSpentCoinsAndTakesNothingBack(t *testing.T) {
	paid := repeatState("A2", 25)
	requireSuccess(t, newSituation(25,
		pay(walletP, walletA), awaitStates(paid),
		operate(actionOpenBackup, walletP), operate(actionCheck, walletP), awaitOutcome(walletP, "spent"),
		operate(actionOpenBackup, walletP), operate(actionRotate, walletP), awaitOutcome(walletP, "taken"),
		operate(actionOpenBackup, walletP), operate(actionRepair, walletP), expectStatesAfter(operationTimeout, paid)))
}

func TestScannedCoinIsRepairedOnAServerThatTheScanMissed(t *testing.T) {
	requireSuccess(t, newSituation(5,
		operate(actionCrashWallet, walletA), vote(walletA, 0, s0|s1|s2|s3), awaitStates("A2 A2 A2 A2 P1"),
		drop(kindWalletRequest|kindRelayed, allOf5, s4), operate(actionStartWallet, walletA),
		operate(actionScan, walletA), awaitOutcome(walletA, "1 found"), healNetwork(), awaitStates("A2 A2 A2 A2 A2")))
}

func TestPaymentPresentedAgainIsNotNewMoney(t *testing.T) {
	requireSuccess(t, newSituation(5,
		pay(walletP, walletA), awaitOutcome(walletA, "saved"),
		operate(actionReceiveAgain, walletA), awaitOutcome(walletA, "already_received"),
		pay(walletA, walletB), awaitOutcome(walletB, "saved"),
		operate(actionCrashWallet, walletA), operate(actionStartWallet, walletA),
		operate(actionReceiveAgain, walletA), awaitOutcome(walletA, "already_received")))
}

func TestPowerIsCutToAllServersUnderLoad(t *testing.T) {
	for _, milliseconds := range []int{2, 3, 4, 5, 6, 40} {
		requireSuccess(t, newSituation(25,
			pay(walletP, walletA), pay(walletA, walletB).onCoin(getKeyCoin(walletA)), wait(time.Millisecond), pay(walletP, walletC).onCoin(1),
			wait(time.Duration(milliseconds)*time.Millisecond), crash(crashPower, allOf25), start(allOf25),
			awaitStates(repeatState("A2", 25)), awaitStates(repeatState("C2", 25)).onCoin(1)))
	}
}

func TestOfflineWalletSpendsAfterAllDisksWereReplaced(t *testing.T) {
	steps, states := []Step{operate(actionCrashWallet, walletP)}, slices.Repeat([]string{"P1"}, 25)
	for server := range allOf25.Members() {
		states[server] = "P1?"
		steps = append(steps, wipe(newSet(server)), start(newSet(server)), awaitStates(strings.Join(states, " ")))
	}
	requireSuccess(t, newSituation(25, append(steps,
		operate(actionStartWallet, walletP), pay(walletP, walletA), awaitOutcome(walletA, "saved"),
		awaitStates(repeatState("P1", 25)).onCoin(1))...))
}

func TestRepairIsBlockedForLongerThanATicketLivesWithSkewedClocks(t *testing.T) {
	result := requireSuccess(t, newSituation(9,
		Step{Action: actionStepClock, Servers: s0 | s1 | s2, Duration: time.Hour},
		hold(kindTicketCheck, s8, allOf9), wipe(s8), start(s8), wait(ticketLifetime),
		Step{Action: actionStepClock, Servers: s3 | s4 | s8, Duration: 20 * time.Second},
		expectStatesAfter(ticketLifetime, repeatState("P1", 8)+" P1?")))
	if fixCount := result.Coverage[pathFix]; fixCount != 6 {
		t.Fatalf("%d coins were fixed, expected all 6", fixCount)
	}
}
