package simulator

import (
	"fmt"
	"math"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Action is what a Step does.
type Action uint8

// The actions, with the fields of Step that each one reads.
const (
	// actionWait runs the simulation for Duration. Only it, actionCloseRound, actionQuery and the expectations let
	// time pass.
	actionWait Action = iota
	// actionAwaitStates runs until the servers' states for Coin are Expected.
	actionAwaitStates
	// actionExpectStates runs for Duration, then compares the servers' states for Coin with Expected.
	actionExpectStates
	// actionAwaitOutcome runs until Wallet's last operation has ended, and compares its outcome with Expected.
	// With a Count of 1 it concerns the copy of Wallet.
	actionAwaitOutcome
	// actionAwaitFixResult runs until the attacker's last fix is answered, and compares its result with Expected.
	actionAwaitFixResult
	// actionCloseRound makes Servers leave their rounds of Coin, which takes a stall time.
	actionCloseRound
	// actionQuery asks Servers to query their peers about Coin, and lets their queries reach Peers for Duration.
	actionQuery
	// actionUpgrade stops all servers on disks of an earlier release: Servers have voted for A in Round, Count of
	// them hold that record, and the other Peers have voted for B.
	actionUpgrade

	// actionDrop, actionDelay (by Duration) and actionHold affect the messages of Kinds from Servers to Peers.
	actionDrop
	actionDelay
	actionHold
	// actionRelease delivers the held messages of Kinds to Peers.
	actionRelease
	// actionDegradeNetwork loses and duplicates Count percent of all messages, and sets the jitter to Duration.
	actionDegradeNetwork
	// actionDropReply drops the Count-th packet to a wallet from now.
	actionDropReply
	// actionHealNetwork ends all network faults.
	actionHealNetwork

	// actionCrash crashes Servers, as Crash says.
	actionCrash
	// actionArmCrash crashes Servers during their Count-th disk operation from now.
	actionArmCrash
	// actionStart starts or resumes Servers.
	actionStart
	actionPause
	// actionSnapshot copies the disks of Servers into slot Count, and actionRestore
	// crashes Servers and copies them back. Slot 0 starts as the initial disk.
	actionSnapshot
	actionRestore
	actionWipe
	// actionRestoreForeign restores Servers from an isolated copy of the fleet, of the copyKind Count.
	actionRestoreForeign
	// actionFailOver moves Servers to new machines with the disks of slot Count, or with empty ones if Count is no slot.
	// The old machines keep their witnesses and their processes, paused. actionFailBack exchanges the two machines.
	actionFailOver
	actionFailBack
	// actionReplace wipes Servers and gives them new keys. Each wallet learns of that within Duration.
	actionReplace
	// actionSlowDisk delays the flushes of Servers by up to Duration.
	actionSlowDisk
	// actionSlowLoad makes the later starts of Servers load each segment in the background, after up to Duration.
	actionSlowLoad
	// actionDamageSegment crashes Servers and corrupts the segment of Coin.
	actionDamageSegment
	// actionStepClock advances the boot clocks of Servers by Duration.
	actionStepClock

	// The next five act on the separate relay Count of each of Servers. actionStartRelay also resumes one.
	// actionSlowRelay delays its input by Duration, and actionFalsifyRelay makes it lie from now on.
	actionStartRelay
	actionKillRelay
	actionPauseRelay
	actionSlowRelay
	actionFalsifyRelay

	// The next five act on the faulty server, which the first of them chooses from its Servers. Each applies Edit
	// or Lie, or else a random change. actionCorruptCoin changes its state of Coin, and actionCorruptLineage its
	// lineage and stamp.
	actionCorruptCoin
	actionCorruptLineage
	// actionFalsify changes its messages of Kinds to Peers from now on, and actionForge sends invented ones.
	actionFalsify
	actionForge
	// actionCoordinate proposes the latest vote for Wallet, and sends Peers true and false certificates.
	actionCoordinate

	// actionPay makes Wallet pay Coin to Payee. With a Count of 2 it pays coins 0 and 1.
	actionPay
	// actionLeakTokens gives Payee the tokens of Coin's Generation without their owner's client knowing.
	// The tokens for Servers are altered.
	actionLeakTokens
	// actionReceiveAgain presents Wallet's last payment to it again.
	actionReceiveAgain
	actionMint
	actionRotate
	actionCheck
	actionRepair
	actionScan
	// actionReceiveInCopy and actionRotateInCopy run in a copy of Wallet, restored from its backup.
	actionReceiveInCopy
	actionRotateInCopy
	// actionCrashWallet crashes Wallet now, or during its Count-th append from now.
	actionCrashWallet
	actionStartWallet
	actionBackUpWallet
	actionOpenBackup

	// actionVote asks Servers to vote in Round for Wallet as the owner after Coin's Generation.
	// With a Count of 1, the ballots have no token paths.
	actionVote
	// actionResolve asks Servers to query their peers about Coin.
	actionResolve
	// actionCollectTickets asks Peers for tickets for Servers, as the owner of Coin's Generation.
	actionCollectTickets
	// actionFix presents those tickets to Servers.
	actionFix
	// actionReplay sends the attacker's packets for Servers again.
	actionReplay
	actionCount
)

var actionNames = [actionCount]string{
	"wait", "await_states", "expect_states", "await_outcome", "await_fix_result", "close_round", "query", "upgrade",
	"drop", "delay", "hold", "release", "degrade_network", "drop_reply", "heal_network",
	"crash", "arm_crash", "start", "pause", "snapshot", "restore", "wipe", "restore_foreign",
	"fail_over", "fail_back", "replace", "slow_disk", "slow_load", "damage_segment", "step_clock",
	"start_relay", "kill_relay", "pause_relay", "slow_relay", "falsify_relay",
	"corrupt_coin", "corrupt_lineage", "falsify", "forge", "coordinate",
	"pay", "leak_tokens", "receive_again", "mint", "rotate", "check", "repair", "scan", "receive_in_copy", "rotate_in_copy",
	"crash_wallet", "start_wallet", "back_up_wallet", "open_backup",
	"vote", "resolve", "collect_tickets", "fix", "replay",
}

// Values of Step.Generation that depend on the state of the simulation.
const (
	// latestGeneration is that of the newest record on any server.
	latestGeneration = -iota
	previousGeneration
	// votedGeneration is the one that the latest vote proposes, which may not be final.
	votedGeneration
)

// serverRound, as Step.Round, stands for the round that each server is in.
const serverRound = math.MaxUint32

// Step is one action of a Schedule. Every step is valid in every state: one that
// does not apply has no effect.
type Step struct {
	Action         Action
	Servers, Peers quorum.Set
	Kinds          KindSet
	Crash          CrashKind
	Wallet, Payee  WalletIndex
	Coin           coin.ID
	Generation     int
	Round          quorum.Round
	Forgery        Forgery
	Lie            Lie
	IsAggregated   bool
	Count          int
	Duration       time.Duration
	Expected       string
	Edit           func(pointer any, faultyView *serverView)
}

// String returns the action and the fields that it may read.
func (s *Step) String() string {
	text := actionNames[s.Action]
	add := func(isSet bool, name string, value any) {
		if isSet {
			text += fmt.Sprintf(" %s=%v", name, value)
		}
	}
	add(s.Servers != 0, "servers", describeSet(s.Servers))
	add(s.Peers != 0, "peers", describeSet(s.Peers))
	add(s.Kinds != 0, "kinds", s.Kinds)
	add(s.Action == actionCrash || s.Action == actionArmCrash, "crash", s.Crash)
	add(s.Action >= actionPay || s.Action == actionAwaitOutcome || s.Action == actionCoordinate, "wallet", s.Wallet)
	add(s.Action == actionPay || s.Action == actionLeakTokens, "payee", s.Payee)
	add(s.Coin != 0, "coin", s.Coin)
	add(s.Generation != 0, "generation", s.Generation)
	add(s.Round != 0, "round", s.Round)
	add(s.Forgery != 0, "forgery", s.Forgery)
	add(s.Lie != 0, "lie", s.Lie)
	add(s.IsAggregated, "aggregated", true)
	add(s.Count != 0, "count", s.Count)
	add(s.Duration != 0, "duration", s.Duration)
	add(s.Expected != "", "expected", fmt.Sprintf("%q", s.Expected))
	return text
}
