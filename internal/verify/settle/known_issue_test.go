package settle

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// The tests of this file are expected failures: each asserts that an issue of docs/known-issues.md still shows.
const fixedIssueHint = "if that is fixed, remove the known issue"

// measureRepairAfterReboot opens a wallet, which subscribes and receives a coin. After rebootDelay all servers reboot,
// stormTarget from a snapshot without that payment. It returns the time from their start to the coin's repair.
func measureRepairAfterReboot(t *testing.T, rebootDelay time.Duration) time.Duration {
	const outage, id = 2, 0
	var servers []int
	for server := range int(fleetSize) {
		servers = append(servers, server)
	}
	rebootAt := workload.Seconds(rebootDelay.Seconds())
	load := &workload.Workload{
		Network: workload.Network{RoundTrip: 2},
		Sleep:   workload.Sleep{SuspendedFraction: 1, AwakeDuration: 60},
		Faults: []workload.Fault{
			{At: rebootAt, Kind: workload.Reboot, Servers: servers, Duration: outage},
			{At: rebootAt + 1, Kind: workload.RestoreSnapshot, Servers: []int{stormTarget}},
		},
	}
	w := newWorld(t, load, scale{walletCount: 2, coinsPerWallet: 1}, nil)
	// This is the time of a write of each journal.
	w.runUntil(10 * journalInterval)
	for index := range load.Faults {
		w.scheduleFault(index)
	}
	w.wallets[0].pay(id, w.wallets[1])
	w.runUntil(w.now + rebootDelay + outage*time.Second)
	if w.coins[id].owner != w.wallets[1] || w.describeUnsettledCoin(id) == "" {
		t.Fatalf("coin %d is unsaved or needs no repair, expected a saved coin that the restore fractured", id)
	}
	startedAt := w.now
	for w.describeUnsettledCoin(id) != "" && w.now < startedAt+settleTimeout {
		w.runUntil(w.now + 50*time.Millisecond)
	}
	return w.now - startedAt
}

// A wallet's first poll has no predecessor in a journal, so a reboot before the next write loses both subscriptions.
func TestRebootRightAfterAFirstPollDelaysRepairsUntilTheNextPoll(t *testing.T) {
	t.Parallel()
	const target = 4 * time.Second
	if delay := measureRepairAfterReboot(t, journalInterval*6/5); delay > target {
		t.Errorf("with journaled subscriptions the repair took %v, expected at most %v", delay, target)
	}
	if delay := measureRepairAfterReboot(t, journalInterval/5); delay <= target || delay > wire.PollInterval {
		t.Errorf("the repair took %v, expected %v to %v; %s", delay, target, wire.PollInterval, fixedIssueHint)
	}
}

// measureVoteShare wipes stormTarget. Once that serves, wallets that were suspended make paymentsPerStep payments in
// each step. It returns the share with a vote there, voteTimeout after the last, and the rate-limited frames.
func measureVoteShare(t *testing.T, paymentsPerStep int) (share float64, rateLimitedCount uint64) {
	const stepCount, voteTimeout = 200, 50 * time.Millisecond
	paymentCount := stepCount * paymentsPerStep
	load := &workload.Workload{
		Network: workload.Network{RoundTrip: 2},
		Sleep:   workload.Sleep{SuspendedFraction: 1, AwakeDuration: 60},
		Faults:  []workload.Fault{{Kind: workload.Wipe, Servers: []int{stormTarget}, Duration: 0.5}},
	}
	w := newWorld(t, load, scale{walletCount: 2 * paymentCount, coinsPerWallet: 1}, nil)
	w.scheduleFault(0)
	w.runUntil(w.now + time.Second)
	if (wipe{w}).computeHealedShare() > 0 {
		t.Fatal("the wipe did not take effect")
	}
	for index := range paymentCount {
		w.startTimer(time.Duration(1+index/paymentsPerStep)*stepTime, func() {
			w.wallets[index].pay(coin.ID(index), w.wallets[paymentCount+index])
		})
	}
	w.runUntil(w.now + stepCount*stepTime + voteTimeout)
	if len(w.paymentLatencies) != paymentCount {
		t.Fatalf("%d coins are saved, expected %d", len(w.paymentLatencies), paymentCount)
	}
	counters := w.machines[stormTarget].node.GetStatus().Counters
	return float64(counters.Votes) / float64(paymentCount), counters.RateLimitedFrames
}

// A payee without a healed key coin sends two ballots and a check under the public key, and those are rate-limited.
func TestWipedServerVotesOnFewPaymentsAtTheFullRate(t *testing.T) {
	t.Parallel()
	if share, rateLimitedCount := measureVoteShare(t, 1); share < 1 || rateLimitedCount > 0 {
		t.Errorf("at 1,000 payments a second the share is %.2f with %d rate-limited frames, expected 1 with 0",
			share, rateLimitedCount)
	}
	if share, rateLimitedCount := measureVoteShare(t, 4); share >= 0.5 || rateLimitedCount == 0 {
		t.Errorf("at 4,000 payments a second the share is %.2f with %d rate-limited frames, "+
			"expected under 0.5 with some; %s", share, rateLimitedCount, fixedIssueHint)
	}
}
