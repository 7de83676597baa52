package simulator

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// This file holds the constructors in which traces are written. Their steps concern coin 0.

// The servers of a trace. A set is written as s0|s1.
const (
	s0 quorum.Set = 1 << iota
	s1
	s2
	s3
	s4
	s5
	s6
	s7
	s8
	firstFive            = s5 - 1
	firstSix             = s6 - 1
	allOf5               = s5 - 1
	allOf9               = s8<<1 - 1
	allOf25   quorum.Set = 1<<25 - 1
)

const (
	// settleTime is enough for a few round trips and syncs on a network without faults.
	settleTime = 20 * time.Millisecond
	// recoveryTime is enough for a server to take an incarnation and compare its coins.
	recoveryTime = 250 * time.Millisecond
)

func wait(duration time.Duration) Step { return Step{Action: actionWait, Duration: duration} }

// awaitStates takes each server's state in the notation of describeFleet.
func awaitStates(expected string) Step { return Step{Action: actionAwaitStates, Expected: expected} }

func expectStatesAfter(duration time.Duration, expected string) Step {
	return Step{Action: actionExpectStates, Duration: duration, Expected: expected}
}

func expectStates(expected string) Step { return expectStatesAfter(settleTime, expected) }

func awaitOutcome(wallet WalletIndex, expected string) Step {
	return Step{Action: actionAwaitOutcome, Wallet: wallet, Expected: expected}
}

func awaitFixResult(expected string) Step {
	return Step{Action: actionAwaitFixResult, Expected: expected}
}

func drop(kinds KindSet, from, to quorum.Set) Step {
	return Step{Action: actionDrop, Kinds: kinds, Servers: from, Peers: to}
}

func hold(kinds KindSet, from, to quorum.Set) Step {
	return Step{Action: actionHold, Kinds: kinds, Servers: from, Peers: to}
}

// allow overrides the earlier rules for its messages.
func allow(kinds KindSet, from, to quorum.Set) Step {
	return Step{Action: actionDelay, Kinds: kinds, Servers: from, Peers: to}
}

func release(kinds KindSet, to quorum.Set) Step {
	return Step{Action: actionRelease, Kinds: kinds, Peers: to}
}

func healNetwork() Step { return Step{Action: actionHealNetwork} }

// allowQueries lets servers collect attestations, on request and in the background.
func allowQueries(servers quorum.Set) Step { return allow(kindQuery, servers, allOf9) }

func dropQueries(servers quorum.Set) Step { return drop(kindQuery, servers, allOf9) }

func crash(kind CrashKind, servers quorum.Set) Step {
	return Step{Action: actionCrash, Crash: kind, Servers: servers}
}

func armCrash(kind CrashKind, servers quorum.Set, operationNumber int) Step {
	return Step{Action: actionArmCrash, Crash: kind, Servers: servers, Count: operationNumber}
}

func start(servers quorum.Set) Step { return Step{Action: actionStart, Servers: servers} }
func wipe(servers quorum.Set) Step  { return Step{Action: actionWipe, Servers: servers} }

func takeSnapshot(servers quorum.Set, slot int) Step {
	return Step{Action: actionSnapshot, Servers: servers, Count: slot}
}

func restore(servers quorum.Set, slot int) Step {
	return Step{Action: actionRestore, Servers: servers, Count: slot}
}

func slowLoad(servers quorum.Set, duration time.Duration) Step {
	return Step{Action: actionSlowLoad, Servers: servers, Duration: duration}
}

func damageSegment(servers quorum.Set, id coin.ID) Step {
	return Step{Action: actionDamageSegment, Servers: servers, Coin: id}
}

func restoreForeign(servers quorum.Set) Step {
	return Step{Action: actionRestoreForeign, Servers: servers}
}

func restoreClone(servers quorum.Set) Step {
	return Step{Action: actionRestoreForeign, Servers: servers, Count: int(copyWithWitnesses)}
}

func pay(payer, payee WalletIndex) Step { return Step{Action: actionPay, Wallet: payer, Payee: payee} }

// leakTokens hands the tokens of generation 1 to payee, whose client claims the coin.
func leakTokens(payee WalletIndex) Step {
	return Step{Action: actionLeakTokens, Payee: payee, Generation: 1}
}

// operate starts an action that needs only a wallet.
func operate(action Action, wallet WalletIndex) Step { return Step{Action: action, Wallet: wallet} }

// vote sends hand-built votes that spend generation 1.
func vote(payee WalletIndex, round quorum.Round, servers quorum.Set) Step {
	return Step{Action: actionVote, Wallet: payee, Round: round, Servers: servers, Generation: 1}
}

func resolve(servers quorum.Set) Step { return Step{Action: actionResolve, Servers: servers} }

// query lets askers apply the reports of peers, until those change nothing more.
func query(askers, peers quorum.Set) Step {
	return Step{Action: actionQuery, Servers: askers, Peers: peers, Duration: 4 * tickInterval}
}

func closeRound(servers quorum.Set) Step { return Step{Action: actionCloseRound, Servers: servers} }

// tellLie makes server lie to peers and to every wallet.
func tellLie(server quorum.Set, lie Lie, peers quorum.Set) Step {
	kinds := kindQueryReply | kindCompareReply | kindEndorse | kindTicketCheckReply | kindWalletReply
	return Step{Action: actionFalsify, Servers: server, Peers: peers, Kinds: kinds, Lie: lie}
}

func coordinate(server quorum.Set, payee WalletIndex, peers quorum.Set) Step {
	return Step{Action: actionCoordinate, Servers: server, Wallet: payee, Peers: peers}
}

func collectTickets(issuers, target quorum.Set) Step {
	return Step{Action: actionCollectTickets, Generation: 1, Peers: issuers, Servers: target}
}

func presentTickets(target quorum.Set) Step {
	return Step{Action: actionFix, Generation: 1, Servers: target}
}

// spending returns s for the owner of generation.
func (s Step) spending(generation int) Step {
	s.Generation = generation
	return s
}

// alteredOn returns the step of leakTokens with wrong tokens for servers.
func (s Step) alteredOn(servers quorum.Set) Step {
	s.Servers = servers
	return s
}

func (s Step) withoutTokenPaths() Step {
	s.Count = 1
	return s
}

func (s Step) aggregated() Step {
	s.IsAggregated = true
	return s
}

func (s Step) forged(forgery Forgery) Step {
	s.Forgery = forgery
	return s
}

func (s Step) onCoin(id coin.ID) Step {
	s.Coin = id
	return s
}

// newTrace returns a schedule that starts with every wallet stopped and no
// attestation passing between servers, so that only its steps change coin 0.
func newTrace(name string, size quorum.Size, steps ...Step) Schedule {
	prelude := []Step{drop(kindPropose|kindQuery|kindDiff|kindClose, size.All(), size.All())}
	for wallet := range WalletIndex(maxWalletCount) {
		prelude = append(prelude, operate(actionCrashWallet, wallet))
	}
	return Schedule{Name: name, Layout: Layout{size, maxWalletCount, true}, Steps: append(prelude, steps...)}
}
