package wallets

import (
	"context"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
)

// waitUntilHealed lets payments, rivals and repairs finish, first with the
// offline wallets silent and then with them woken. The audit judges what is left.
func (s *shard) waitUntilHealed(ctx context.Context) error {
	getActiveCount := func() int { return int(s.lateRivalCount.Load() + s.activeCount.Load()) }
	if count, err := waitUntilZero(ctx, s.plan.HealTimeout+maxLateRivalDelay, getActiveCount); err != nil {
		return err
	} else if count > 0 {
		s.Logger.Printf("%d parties of payments are still waiting for an outcome", count)
	}
	if err := s.waitForRepairs(ctx, "after the load"); err != nil || s.workload.OfflineWalletFraction == 0 {
		return err
	}
	s.measurement.Load().finalWakeAt = s.getTime()
	s.forEachWallet(func(_ int, w *wallet) { w.update(func() { w.isOffline, w.wakeCount = false, 0 }) })
	return s.waitForRepairs(ctx, "after waking the offline wallets")
}

// waitForRepairs waits until the record shows every coin of an online wallet passing, or stops improving.
// Its only error is the cause of ctx.
func (s *shard) waitForRepairs(ctx context.Context, when string) error {
	count, err := waitUntilZero(ctx, s.plan.HealTimeout, func() int {
		s.recorder.Queue.Drain()
		online, _, deliveryCount := s.tracker.CountFractured()
		return online + deliveryCount
	})
	if count > 0 {
		s.Logger.Printf("the record shows %d fractured coins %s, and no progress for %v: %s", count, when, s.plan.HealTimeout, s.tracker.DescribeFractures())
	}
	return err
}

func (s *shard) runAudit(ctx context.Context, progress *control.Progress) error {
	s.measurement.Load().stopSampling()
	isComplete := s.auditor.AuditCoins(ctx, s.plan.HealTimeout, progress)
	s.forEachWallet(func(_ int, w *wallet) {
		var versions []coin.Version
		e := w.newEvent("holdings", 0)
		for _, holding := range w.client.Load().GetHoldings() {
			if holding.State == client.StateOwned {
				versions, e.Results = append(versions, holding.Version), append(e.Results, "spendable")
			} else if holding.State != client.StateIncoming {
				versions, e.Results = append(versions, holding.Version), append(e.Results, "held")
			}
		}
		s.recorder.Observe(e, func(e *record.Event) { e.AddCoins(versions...) })
	})
	if s.Index == 0 && isComplete {
		s.auditor.ProbeOnce(ctx, s.plan.HealTimeout)
	}
	return context.Cause(ctx)
}
