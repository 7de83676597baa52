package settle

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

var (
	stormWalletCount = flag.Int("storm-wallets", 6000, "number of wallets with a fractured coin in a storm")
	stormSlowdown    = flag.Int("storm-slowdown", 16, "factor of the servers' service times in a storm")
)

const (
	stormTarget = 7
	// stormLoadFactor is the share of each server's core that payments take.
	stormLoadFactor = 0.3
	// The wallets start within startTime, and the restore follows quietTime of payments.
	startTime, quietTime = 2 * time.Second, 2 * time.Second
	stormTimeout         = 30 * time.Second
)

// storm is the restore of stormTarget, which has lost the AN of one recent coin of each wallet, beside payments.
type storm struct {
	*overloadRun
	// fracturedIDs holds the coins whose AN stormTarget still lacks.
	fracturedIDs []coin.ID
}

// newStorm returns a storm at the moment of its restore.
func newStorm(t *testing.T, walletCount int) *storm {
	o := overload{
		Workload: &workload.Workload{
			Seed:    *firstSeed,
			Network: workload.Network{RoundTrip: 2},
			Faults:  []workload.Fault{{Kind: workload.Reboot, Servers: []int{stormTarget}, Duration: 0.5}},
		},
		capacity:   capacity{slowdown: *stormSlowdown, syncTime: time.Millisecond, socketLimit: 6000},
		loadFactor: stormLoadFactor, loadTime: stormTimeout,
	}
	w := newIdleWorld(t, o.Workload, scale{walletCount, 3}, &o.capacity)
	s := &storm{overloadRun: attachOverload(w, o)}
	for _, owner := range w.wallets {
		id := coin.ID(len(w.coins))
		w.addCoin(owner)
		owner.entries[len(owner.entries)-1].Stamp = uint32(time.Hour / replica.StampUnit)
		state := w.machines[stormTarget].store.Get(id)
		state.HasNumber, state.Number = false, coin.AuthenticityNumber{}
		w.machines[stormTarget].store.Put(id, state)
		s.fracturedIDs = append(s.fracturedIDs, id)
	}
	w.startServers()
	for _, owner := range w.wallets {
		owner.pollsAtOnce = true
		w.startTimer(w.drawDuration(startTime), owner.open)
	}
	w.runUntil(w.now + startTime)
	s.schedulePayments()
	w.runUntil(w.now + quietTime)
	s.scheduleFault(0)
	clear(w.requestCounts[:])
	return s
}

// withholdTime stalls m for share of the time, in slices of random length, as the host of a virtual machine does.
func (m *machine) withholdTime(share float64) {
	const meanSlice = 30 * time.Millisecond
	w := m.world
	slice := time.Duration(w.random.ExpFloat64() * float64(meanSlice))
	if p := m.processor; p != nil {
		p.busyUntil = max(p.busyUntil, w.now) + slice
	}
	w.startTimer(time.Duration(float64(slice)/share), func() { m.withholdTime(share) })
}

// stormResult has the times from the restore until 99% and all of the coins were healed.
type stormResult struct{ bulkTime, healTime, paymentP99 time.Duration }

// takePaymentP99 returns the 99th percentile of the payments since its last call.
func (s *storm) takePaymentP99() time.Duration {
	latencies := slices.Sorted(slices.Values(s.paymentLatencies))
	s.paymentLatencies = nil
	return latencies[len(latencies)*99/100]
}

// measureHeal runs s until its coins are healed, or until stormTimeout.
func (s *storm) measureHeal() (result stormResult) {
	quietP99 := s.takePaymentP99()
	for len(s.fracturedIDs) > 0 && result.healTime < stormTimeout {
		s.runUntil(s.now + sampleInterval)
		result.healTime += sampleInterval
		if len(s.fracturedIDs) > len(s.wallets)/100 {
			result.bulkTime = result.healTime
		}
		s.fracturedIDs = slices.DeleteFunc(s.fracturedIDs, func(id coin.ID) bool {
			return s.machines[stormTarget].store.Get(id).HasNumber
		})
		if *logsProgress && result.healTime%(2*sampleInterval) == 0 {
			s.logRelays(result.healTime)
		}
	}
	result.paymentP99 = s.takePaymentP99()
	s.t.Logf("99%% healed in %v and all in %v, with a payment p99 of %v after %v; %d polls, %d requests and %d fixes",
		result.bulkTime, result.healTime, result.paymentP99, quietP99,
		s.requestCounts[wire.OpPoll], s.requestCounts[wire.OpCollect], s.requestCounts[wire.OpFix])
	if *logsProgress {
		s.t.Logf("%+v", s.machines[0].node.GetStatus().Gateway)
	}
	return result
}

// logRelays logs the state of the target and of the first two relays.
func (s *storm) logRelays(elapsed time.Duration) {
	text := fmt.Sprintf("%v: %d fractured", elapsed, len(s.fracturedIDs))
	if target := s.machines[stormTarget].node; target != nil {
		text += fmt.Sprintf(", allowance %d", target.GetStatus().AllowedFixCoins)
	}
	for _, m := range s.machines[:2] {
		counts := m.node.GetStatus().Gateway
		text += fmt.Sprintf("; server %d: %d waiting, %d active, %d held, rate %.0f, ratio %.1f",
			m.index, counts.WaitingWallets, counts.ActiveCoins, counts.HeldCoins, counts.Rate, counts.LoadRatio)
	}
	fmt.Fprintln(s.t.Output(), text)
}

// requireHeal runs s, and checks the time of its heal, and then that of the coins which were paid meanwhile.
func (s *storm) requireHeal(limit time.Duration) stormResult {
	result := s.measureHeal()
	if result.healTime > limit {
		s.t.Fatalf("healed in %v, expected at most %v", result.healTime, limit)
	}
	const maxPaidCoinDelay = 3 * time.Second
	for healedAt := s.now; s.findUnsettledCoin(healedAt) != ""; s.runUntil(s.now + sampleInterval) {
		if s.now-healedAt > maxPaidCoinDelay {
			s.t.Fatalf("%s is unsettled %v after the heal", s.findUnsettledCoin(healedAt), maxPaidCoinDelay)
		}
	}
	return result
}

// Without its wallets' backups, this relay once needed 20 s.
func TestStormDoesNotWaitForAStallingRelay(t *testing.T) {
	t.Parallel()
	s := newStorm(t, *stormWalletCount)
	s.machines[0].withholdTime(0.6)
	s.requireHeal(5 * time.Second)
}

// The stalls once shrank the allowance to a few coins.
func TestStormKeepsAStallingTargetBusy(t *testing.T) {
	t.Parallel()
	s := newStorm(t, *stormWalletCount)
	s.machines[stormTarget].withholdTime(0.5)
	s.requireHeal(2400 * time.Millisecond)
}

func TestStormIsNotThrottledForOneSlowWalletMachine(t *testing.T) {
	t.Parallel()
	const machineCount, envelopeCost, bulkLimit = 28, 60 * time.Microsecond, 2 * time.Second
	s := newStorm(t, *stormWalletCount)
	machine := &walletMachine{envelopeCost: envelopeCost * time.Duration(*stormSlowdown)}
	for index := 0; index < len(s.wallets); index += machineCount {
		s.wallets[index].machine = machine
	}
	if result := s.requireHeal(5 * time.Second); result.bulkTime > bulkLimit || machine.busyUntil == 0 {
		t.Errorf("99%% healed in %v beside a machine that was busy until %v, expected at most %v",
			result.bulkTime, machine.busyUntil, bulkLimit)
	}
}

// Payments alone keep a queue at this target, which no smaller allowance removes.
// The storm is large enough for the allowance to reach its floor.
func TestStormGetsAShareOfASaturatedTarget(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 30_000)
	s.machines[stormTarget].withholdTime(0.68)
	if result := s.measureHeal(); result.healTime > 15*time.Second || result.paymentP99 > 250*time.Millisecond {
		t.Errorf("healed in %v with a payment p99 of %v, expected at most 15 s and 250 ms",
			result.healTime, result.paymentP99)
	}
}
