package wallets

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

const (
	// The first starts are spread over startInterval per wallet of the whole
	// workload, but over no more than one period of the wallets' polls.
	startInterval    = 250 * time.Microsecond
	maxStartDuration = 25 * time.Second
	// settleDuration lets the prelude's payers see their coins claimed, which they do at the prelude's rate.
	settleDuration = 10 * time.Second
	// timerResolution is how late a Go timer may fire in an idle process.
	timerResolution = 1500 * time.Microsecond
)

// openWallets opens every wallet once all servers serve, and starts them in the background.
func (s *shard) openWallets(ctx context.Context) (err error) {
	if s.initialIncarnations, err = s.auditor.WaitUntilServing(ctx); err != nil {
		return err
	}
	for server, incarnations := range s.initialIncarnations {
		s.tracker.SetIncarnations(coin.ServerIndex(server), incarnations)
	}
	s.forEachWallet(func(index int, w *wallet) {
		w.initialize(s, index, uint32(index))
		w.update(func() { w.openClient(w.getEntries(nil)) })
	})
	go s.auditor.InspectFractures(s.ctx)
	if s.Index == 0 {
		go s.auditor.ProbeServers(s.ctx)
	}
	go func() {
		start, duration := time.Now(), min(maxStartDuration, time.Duration(s.workload.Wallets)*startInterval)
		for index := range s.wallets {
			time.Sleep(time.Until(start.Add(duration * time.Duration(index) / time.Duration(len(s.wallets)))))
			w := &s.wallets[index]
			w.update(func() { w.isEnabled = true })
			s.startedCount.Add(1)
		}
	}()
	return nil
}

// prepareLoad waits until the wallets are subscribed and their coins have reached all servers.
func (s *shard) prepareLoad(ctx context.Context) error {
	if count, err := waitUntilZero(ctx, s.plan.HealTimeout, s.countUnsubscribed); err != nil {
		return err
	} else if count > 0 {
		return fmt.Errorf("%d wallets are not subscribed after %v", count, s.plan.HealTimeout)
	}
	if err := s.waitForRepairs(ctx, "before the load"); err != nil {
		return err
	}
	prepareHeap()
	if err := control.SleepUntil(ctx, s.preludeEnd.Add(settleDuration)); err != nil {
		return err
	}
	s.tracker.TakeFractures()
	return nil
}

// countUnsubscribed skips wallets without coins, which do not subscribe.
func (s *shard) countUnsubscribed() (count int) {
	if count = len(s.wallets) - int(s.startedCount.Load()); count > 0 {
		return count
	}
	for index := range s.wallets {
		w := &s.wallets[index]
		isSubscribed := w.isSubscribed.Load()
		if !isSubscribed && w.client.Load().GetBalance().Owned > 0 {
			count++
		}
	}
	return count
}

// runLoad runs the arrivals and the faults of one repetition.
func (s *shard) runLoad(ctx context.Context, repetition int, start time.Time) error {
	if err := control.SleepUntil(ctx, start); err != nil {
		return err
	}
	m := s.beginMeasurement(start)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runFaults(ctx, repetition, start) })
	group.Go(func() error {
		defer s.endTimedLoad(m)
		return s.runArrivals(ctx, m, repetition, start)
	})
	if slices.Contains(s.plan.ProfiledShards, s.Index) {
		group.Go(func() error { return s.writeProfile(ctx, repetition, start) })
	}
	return group.Wait()
}

// runArrivals starts payments as a Poisson process, whatever becomes of them.
func (s *shard) runArrivals(ctx context.Context, m *measurement, repetition int, start time.Time) error {
	random := s.workload.NewRandom(fmt.Sprint("arrivals ", repetition), s.Index)
	rate := s.workload.GetPaymentsPerSecond() * s.members.RateShare
	for seconds := random.ExpFloat64() / rate; seconds < float64(s.workload.Duration); seconds += random.ExpFloat64() / rate {
		arrival := start.Add(time.Duration(seconds * float64(time.Second)))
		if time.Until(arrival) > timerResolution {
			_ = control.SleepUntil(ctx, arrival.Add(-timerResolution))
		}
		if ctx.Err() != nil {
			break
		}
		for remaining := time.Until(arrival); remaining > 0; remaining = time.Until(arrival) {
			duration := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&duration, nil) // The loop resumes after a signal.
		}
		p := s.ledger.drawPayment()
		if p == nil {
			m.skippedCount++
			continue
		}
		p.arrival = arrival.Sub(s.origin)
		m.payments = append(m.payments, p)
		s.startPayment(p)
	}
	return control.SleepUntil(ctx, start.Add(s.workload.Duration.Duration()))
}

func (s *shard) writeProfile(ctx context.Context, repetition int, start time.Time) error {
	from, to := s.plan.GetProfileWindow()
	if err := control.SleepUntil(ctx, start.Add(from)); err != nil {
		return err
	}
	stop, err := control.StartProfile(filepath.Join(s.OutputDirectory, fmt.Sprintf("wallets-%d-run-%d.prof", s.Index, repetition)))
	if err != nil {
		return err
	}
	defer stop()
	return control.SleepUntil(ctx, start.Add(to))
}
