package wallets

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
)

const (
	// maxConnectionsPerHost is shared by all shards, and stays below the number of a machine's ephemeral ports.
	maxConnectionsPerHost = 16384
	minRetryDelay         = 50 * time.Millisecond
	maxRetryDelay         = 2 * time.Second
	// maxVoteSamplesPerSecond bounds the payments of all shards about which a restored server is asked.
	maxVoteSamplesPerSecond = 200
)

// connectToHosts sets s.hosts if the workload has hosts.
func (s *shard) connectToHosts() error {
	if s.workload.Hosts == 0 {
		return nil
	}
	descriptorCount, err := getConnectionLimit()
	if err != nil {
		return err
	}
	limit := min(descriptorCount/s.workload.Hosts, maxConnectionsPerHost/s.plan.ShardCount)
	s.hosts, err = hosts.NewClient(s.plan, max(limit, 1))
	return err
}

// repeatRequest calls attempt until it succeeds, fails for good, or ctx ends, and returns its last error.
func repeatRequest(ctx context.Context, attempt func() *hosts.Error) *hosts.Error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil || !err.IsTemporary() ||
			control.SleepUntil(ctx, time.Now().Add(delay/2+rand.N(delay/2))) != nil {
			return err
		}
	}
}

// newIdempotencyKey returns a key that no other request of the shard's wallets has.
func (s *shard) newIdempotencyKey() string { return fmt.Sprint("order-", s.lastReference.Add(1)) }

// payThroughHosts sends and presents p. It repeats a request after a temporary error, as docs/http-api.md advises.
func (s *shard) payThroughHosts(p *payment) {
	spent, key, m := s.ledger.getVersions(p.coins), s.newIdempotencyKey(), s.measurement.Load()
	if p.lateRivalDelay > 0 {
		p.payerCopy = s.buildAccountCopy(spent)
	}
	var text string
	err := repeatRequest(s.ctx, func() (err *hosts.Error) {
		text, err = s.hosts.Send(s.ctx, p.payer.getGlobalIndex(), key, p.coins)
		m.countHostError(p, "send", err)
		return err
	})
	p.payer.endActivity()
	if err != nil {
		s.abandonPayment(p, err)
		return
	}
	if m.restoredServers != 0 && rand.Float64()*s.workload.GetPaymentsPerSecond() < maxVoteSamplesPerSecond {
		s.sampleVotes(m, p, spent)
	}
	s.presentPayment(p, func(payee *wallet, finish func([]coin.Version, time.Duration)) {
		go func() {
			defer payee.endActivity()
			finish(s.receiveThroughHost(p, payee, text, spent))
		}()
	})
}

// abandonPayment ends p, whose send has failed with err. Its coins stay out of later payments.
func (s *shard) abandonPayment(p *payment, err error) {
	if s.ctx.Err() == nil {
		s.Logger.Printf("the host of wallet %d refused to send coin %d: %v", p.payer.index, p.coins[0], err)
	}
	p.payee.endActivity()
	if p.rival != nil {
		p.rival.endActivity()
	}
	if p.finish != nil {
		p.finish()
	}
}

// receiveThroughHost returns the versions that payee has saved of the payment text, and the time of the last response.
func (s *shard) receiveThroughHost(
	p *payment, payee *wallet, text string, spent []coin.Version,
) (saved []coin.Version, at time.Duration) {
	key, m, isSaved := s.newIdempotencyKey(), s.measurement.Load(), make([]bool, len(spent))
	save := payee.newEvent("reported_save", 0)
	save.SentAt = checker.ToMicroseconds(s.getTime())
	_ = repeatRequest(s.ctx, func() *hosts.Error { // The outcomes show a failure.
		outcomes, err := s.hosts.Receive(s.ctx, payee.getGlobalIndex(), key, text)
		at = s.getTime()
		if payee == p.payee && p.rival == nil {
			m.countHostError(p, "receive", err)
		}
		for _, outcome := range outcomes {
			position, isOffered := slices.BinarySearch(p.coins, outcome.ID)
			if !isOffered {
				s.fail(fmt.Errorf("wallet %d has an outcome for coin %d, which it was not offered", payee.index,
					outcome.ID))
			} else if outcome.Outcome == hosts.OutcomeSaved && !isSaved[position] {
				isSaved[position], saved = true, append(saved, spent[position].Next())
				s.recorder.Queue.Add(save, func(e *record.Event) { e.AddCoins(spent[position].Next()) })
			}
		}
		return err
	})
	return saved, at
}

// buildAccountCopy returns the entries of a simulated wallet that holds versions, which are the last saved ones.
func (s *shard) buildAccountCopy(versions []coin.Version) []client.Entry {
	s.recorder.Queue.Drain()
	entries := slices.Clone(s.incarnationEntries)
	for _, version := range versions {
		memo := coin.Tag(s.recorder.Checker.GetCoin(uint32(version.Coin)).Tag).GetMemo()
		entries = append(entries, client.Entry{Kind: client.EntrySaved, Version: version, Memo: memo})
	}
	return entries
}

// sampleVotes asks each restored server whether it has voted for p, when that server's time for it has passed.
func (s *shard) sampleVotes(m *measurement, p *payment, spent []coin.Version) {
	m.mutex.Lock()
	p.answeredBy = make([]checker.ServerSet, 1)
	m.mutex.Unlock()
	p.presentedAt.Store(int64(s.getTime()))
	for server := range quorum.Set(m.restoredServers).Members() {
		time.AfterFunc(answerTimeout+s.workload.GetWalletNetwork(server).GetMaxRoundTrip()/2, func() {
			if s.auditor.HasVoted(s.ctx, server, spent, answerTimeout) {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				p.answeredBy[0] |= 1 << server
			}
		})
	}
}

// listAccountCoins returns all coins of the account w. It gives up after Plan.HealTimeout without a page.
func (s *shard) listAccountCoins(w *wallet) (coins []hosts.Coin, _ error) {
	for from := coin.ID(0); ; {
		ctx, cancel := context.WithTimeout(s.ctx, s.plan.HealTimeout)
		var page []hosts.Coin
		var next coin.ID
		err := repeatRequest(ctx, func() (err *hosts.Error) {
			page, next, err = s.hosts.ListCoins(ctx, w.getGlobalIndex(), from, hosts.MaxPageSize)
			return err
		})
		cancel()
		if err != nil {
			return nil, fmt.Errorf("list the coins of wallet %d: %w", w.getGlobalIndex(), err)
		}
		coins, from = append(coins, page...), next
		if next == 0 {
			return coins, nil
		}
	}
}
