package wallets

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// newSleepingShard returns ten suspended wallets with two coins each, whose requests are all lost.
func newSleepingShard(t *testing.T) *shard {
	plan := &control.Plan{ServerHosts: []string{"127.0.0.1"}, BasePort: 1, Workload: workload.Workload{
		Wallets: 10, Coins: 20, Sleep: workload.Sleep{SuspendedFraction: 1, AwakeDuration: 30},
	}}
	first, n := newIsolatedWallet()
	s := first.shard
	s.ctx, s.plan, s.workload, s.fail = t.Context(), plan, &plan.Workload, func(err error) { t.Error(err) }
	s.members, s.wallets = workload.NewPopulation(s.workload, 1).GetShard(0), make([]wallet, 10)
	s.tracker = fracture.New(fracture.Config{Coins: &s.members, WalletCount: len(s.wallets), Now: s.getTime})
	s.recorder, s.timers, n.sockets = &record.Recorder{}, []*delay.Timers{delay.NewTimers(s.ctx)}, newSockets(1)
	s.measurement.Store(&measurement{})
	description, err := plan.GetFleet()
	if err == nil {
		s.fleet, err = description.BuildClientFleet()
	}
	if err == nil {
		n.connections, err = newConnectionTable(nil, 1, nil)
	}
	if err == nil {
		s.states, err = createStateFile(t.TempDir())
	}
	if err != nil {
		t.Fatal(err)
	}
	for index := range s.wallets {
		w := &s.wallets[index]
		w.initialize(s, index, uint32(index))
		w.update(func() { w.isSleeper, w.isEnabled = true, true })
	}
	return s
}

func (s *shard) countOpenWallets() (count int) {
	synctest.Wait()
	for index := range s.wallets {
		if s.wallets[index].client.Load() != nil {
			count++
		}
	}
	return count
}

func TestSleeperRunsFromItsPaymentForItsAwakeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSleepingShard(t)
		w := &s.wallets[0]
		received := coin.Version{Coin: 99, Generation: 2}
		w.stored, _ = s.states.writeChange(w.stored, []client.Entry{{Kind: client.EntrySaved, Version: received}})
		holdings := w.getHoldings()
		time.Sleep(time.Minute)
		if s.countOpenWallets() != 0 || w.packetCount.Load() != 0 || len(holdings) != 3 || !w.isAvailable.Load() {
			t.Fatalf("the suspended wallet is open, unavailable, or has sent packets; it holds %v", holdings)
		}
		w.beginActivity()
		time.Sleep(100 * time.Millisecond)
		if w.packetCount.Load() == 0 {
			t.Error("the resumed wallet did not poll at once")
		}
		w.endActivity()
		time.Sleep(29 * time.Second)
		openCount := s.countOpenWallets()
		time.Sleep(2 * time.Second)
		if openCount != 1 || s.countOpenWallets() != 0 {
			t.Errorf("%d wallets were open after 29 s and %d after 31 s, expected 1 and 0", openCount,
				s.countOpenWallets())
		}
		if stored := w.getHoldings(); !slices.Equal(stored, holdings) {
			t.Errorf("the wallet holds %v after its suspension, expected %v", stored, holdings)
		}
	})
}

func TestIdleTrafficOmitsSleepersAndPartiesOfPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m := newSleepingShard(t), &measurement{}
		s.workload.Duration = 36
		idle, party, sleeper := &s.wallets[0], &s.wallets[1], &s.wallets[2]
		idle.isSleeper, party.isSleeper = false, false
		idle.packetCount.Store(100)
		var group errgroup.Group
		group.Go(func() error { return s.measureIdleTraffic(t.Context(), m, time.Now()) })
		time.Sleep(time.Second)
		party.hasTraded.Store(true)
		for _, w := range []*wallet{idle, party, sleeper} {
			w.isSilent.Store(false)
			w.Send(0, nil, false)
			w.receive(wire.Envelope{})
		}
		expected := control.Counts{IdlePackets: 2, IdleWalletHours: 0.01}
		if err := group.Wait(); err != nil || m.idleCounts != expected {
			t.Errorf("the counts are %+v with the error %v, expected %+v", m.idleCounts, err, expected)
		}
	})
}

func TestFaultWakesWalletsAtItsRateEachForItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSleepingShard(t)
		var wallets []*wallet
		for index := range s.wallets {
			wallets = append(wallets, &s.wallets[index])
		}
		var group errgroup.Group
		fault := workload.Fault{Kind: workload.WalletsOnline, WakeRate: 2, Duration: 3}
		s.wakeWallets(t.Context(), &group, fault, wallets, time.Now())
		time.Sleep(700 * time.Millisecond)
		var openCounts []int
		for range 8 {
			openCounts = append(openCounts, s.countOpenWallets())
			time.Sleep(time.Second)
		}
		if expected := []int{2, 4, 6, 6, 6, 4, 2, 0}; group.Wait() != nil || !slices.Equal(openCounts, expected) {
			t.Errorf("the counts of open wallets in each second are %v, expected %v", openCounts, expected)
		}
	})
}
