package wallets

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
)

const (
	minLateRivalDelay = time.Second
	maxLateRivalDelay = 20 * time.Second
	// receiveTimeout is how long a payee waits before it presents pending offers again.
	receiveTimeout     = 30 * time.Second
	rivalRepairTimeout = 3 * time.Second
	sendRetryInterval  = 50 * time.Millisecond
)

// payment is one payer.Send followed by payee.Receive. Times are shard times.
type payment struct {
	payer, payee *wallet
	coins        []coin.ID
	// rival receives the same offers at the same time. It may be nil.
	rival *wallet
	// lateRivalDelay is the time from the save to the late rival, or 0 if there is none.
	lateRivalDelay time.Duration
	// payerCopy is the payer's state before the payment, for the late rival.
	payerCopy []client.Entry
	// finish is called when the payee has an outcome for every coin. It may be nil.
	finish func()

	arrival              time.Duration
	presentedAt, savedAt atomic.Int64
	isRetried            atomic.Bool
	// answeredBy holds, per coin, the checker.ServerSet that answered in time. measurement.mutex guards it.
	answeredBy []checker.ServerSet
}

// receiveFunc presents one payment to payee until no coin is pending. Then it calls
// finish with the versions that payee has saved and the time of that, and ends the activity of payee.
type receiveFunc func(payee *wallet, finish func(saved []coin.Version, at time.Duration))

// beginActivity wakes w, and keeps the shard busy and w from going silent until endActivity.
func (w *wallet) beginActivity() {
	w.shard.activeCount.Add(1)
	w.hasTraded.Store(true)
	w.update(func() {
		w.paymentCount++
		if w.isSleeper {
			w.awakeCount++
			w.awakeUntil.Store(int64(w.Now() + w.shard.workload.Sleep.AwakeDuration.Duration()))
		}
	})
}

func (w *wallet) endActivity() {
	w.update(func() { w.paymentCount-- })
	if w.isSleeper {
		w.scheduleSuspension()
	}
	w.shard.activeCount.Add(-1)
}

// startPayment runs p until it has an outcome, across crashes of its wallets.
func (s *shard) startPayment(p *payment) {
	for _, party := range []*wallet{p.payer, p.payee, p.rival} {
		if party != nil {
			party.beginActivity()
		}
	}
	if s.hosts != nil {
		go s.payThroughHosts(p)
	} else {
		p.payer.submit(func() { s.sendCoins(p) })
	}
}

func (s *shard) sendCoins(p *payment) {
	p.payer.callWhenRunning(func(payer *client.Client) {
		if p.lateRivalDelay > 0 && p.payerCopy == nil {
			p.payerCopy = payer.GetEntries()
		}
		payer.Send(p.coins, 0, s.lastReference.Add(1), func(offers []client.Offer, err error) {
			p.payee.submit(func() {
				if errors.Is(err, client.ErrNotOwned) {
					offers = s.recoverOffers(p, payer)
				}
				switch {
				case len(offers) > 0:
					p.payer.endActivity()
					s.presentOffers(p, offers)
				case errors.Is(err, client.ErrNotOwned), errors.Is(err, client.ErrClosed):
					// The payer crashed, or has yet to finish the transfer that gave it a coin.
					time.AfterFunc(sendRetryInterval, func() { s.sendCoins(p) })
				default:
					s.fail(fmt.Errorf("send from wallet %d: %w", p.payer.index, err))
				}
			})
		})
	})
}

// recoverOffers returns the offers of p if the payer synced them and then crashed, and otherwise nil.
func (s *shard) recoverOffers(p *payment, payer *client.Client) (offers []client.Offer) {
	seed := s.getSeed(int(p.payer.index))
	for _, id := range p.coins {
		holding, isHeld := payer.GetHolding(id)
		if !isHeld || holding.State != client.StateSent || !p.payer.isLastSaver(holding.Version) {
			return nil
		}
		offers = append(offers, client.Offer{Version: holding.Version, Tokens: seed.DeriveTokens(holding.Version, coin.MaxServers)})
	}
	return offers
}

func (s *shard) presentOffers(p *payment, offers []client.Offer) {
	p.presentedAt.Store(int64(s.getTime()))
	s.measurement.Load().expectVotes(p, offers)
	s.presentPayment(p, func(payee *wallet, finish func([]coin.Version, time.Duration)) {
		s.receiveOffers(payee, offers, nil, finish)
	})
}

// presentPayment gives p, which is sent, to its payee and its rivals.
func (s *shard) presentPayment(p *payment, receive receiveFunc) {
	if p.rival != nil {
		p.rival.submit(func() {
			receive(p.rival, func(saved []coin.Version, _ time.Duration) { s.ledger.credit(p.rival, saved) })
		})
	}
	receive(p.payee, func(saved []coin.Version, at time.Duration) {
		s.ledger.credit(p.payee, saved)
		if len(saved) == len(p.coins) {
			p.savedAt.Store(int64(at))
			if p.lateRivalDelay > 0 {
				s.scheduleLateRival(p, receive)
			}
		} else if p.rival == nil {
			s.Logger.Printf("wallet %d saved %d of the %d coins of an honest payment, the first of which is coin %d",
				p.payee.index, len(saved), len(p.coins), p.coins[0])
		}
		if p.finish != nil {
			p.finish()
		}
	})
}

// receiveOffers presents offers to payee until none is pending. Then it calls
// finish with saved and the versions that payee has saved, and ends its activity.
func (s *shard) receiveOffers(payee *wallet, offers []client.Offer, saved []coin.Version, finish func(saved []coin.Version, at time.Duration)) {
	payee.callWhenRunning(func(running *client.Client) {
		running.Receive(offers, s.lastReference.Add(1), receiveTimeout, func(results []client.TransferResult, err error) {
			at := s.getTime()
			payee.submit(func() {
				if err != nil && !errors.Is(err, client.ErrClosed) {
					s.fail(fmt.Errorf("receive in wallet %d: %w", payee.index, err))
					return
				}
				pending := offers
				if err == nil {
					pending = nil
					for _, result := range results {
						switch result.Outcome {
						case client.OutcomeSaved, client.OutcomeAlreadyReceived:
							if result.Outcome == client.OutcomeSaved || payee.isLastSaver(result.Next()) {
								saved = append(saved, result.Next())
							}
						case client.OutcomePending:
							pending = append(pending, offers[slices.IndexFunc(offers, func(o client.Offer) bool { return o.Version == result.Version })])
						default:
						}
					}
				}
				if len(pending) > 0 {
					s.receiveOffers(payee, pending, saved, finish)
					return
				}
				finish(saved, at)
				payee.endActivity()
			})
		})
	})
}

// scheduleLateRival has a copy of the payer from before p repair the coins and
// pay them to another wallet.
func (s *shard) scheduleLateRival(p *payment, receive receiveFunc) {
	s.lateRivalCount.Add(1)
	time.AfterFunc(p.lateRivalDelay, func() {
		payerCopy := s.newExtraWallet(int(p.payer.index))
		running := payerCopy.openClient(slices.Values(p.payerCopy))
		p.payerCopy = nil
		running.Repair(p.coins, rivalRepairTimeout, func(int, int) {}, func(client.RepairResult, error) {
			payerCopy.submit(func() {
				defer s.lateRivalCount.Add(-1)
				running.Close()
				s.extraWallets.Delete(payerCopy.clientID)
				s.presentSpentOffers(p, receive)
			})
		})
	})
}

// presentSpentOffers uses the first offers again, since the copy would derive the
// same ones, and refuses to once its repair has shown the coins to be spent.
func (s *shard) presentSpentOffers(p *payment, receive receiveFunc) {
	rival := s.ledger.drawRival(p)
	if rival == nil {
		return
	}
	s.measurement.Load().lateRivalCount.Add(1)
	rival.beginActivity()
	receive(rival, func(saved []coin.Version, _ time.Duration) {
		rival.queueEvent("late_rival", 0, func(e *record.Event) { e.AddCoins(saved...) })
	})
}
