package record

import (
	"sync"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/verify/checker"
)

// A lost, repeated or reordered save violates checker.RuleDoubleSave.
func TestQueueKeepsTheOrderOfEventsAndItsBound(t *testing.T) {
	const coinCount, lastGeneration = 4, maxQueuedCount / 3
	plan := &control.Plan{Workload: workload.Workload{Wallets: 2, Coins: coinCount}}
	members := workload.NewPopulation(&plan.Workload, 1).GetShard(0)
	r, err := New(Options{Plan: plan, Members: &members, Origin: time.Now(), Fail: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	var producers sync.WaitGroup
	for id := range coin.ID(coinCount) {
		producers.Go(func() {
			for generation := coin.Generation(2); generation <= lastGeneration; generation++ {
				r.Queue.Add(checker.Event{Type: "save"}, func(e *Event) { e.AddCoins(coin.Version{Coin: id, Generation: generation}) })
			}
		})
	}
	producers.Wait()
	if count := len(r.Queue.pending); count >= maxQueuedCount {
		t.Errorf("%d events are queued, expected fewer than %d", count, maxQueuedCount)
	}
	r.Queue.Drain()
	findings, rule := r.Checker.TakeFindings(), checker.RuleDoubleSave.String()
	if count := findings.Counts[rule]; count != coinCount*(lastGeneration-1) || findings.Violations[rule].Count > 0 {
		t.Errorf("%d saves were applied with the violations %v, expected %d and none", count, findings.Violations[rule], coinCount*(lastGeneration-1))
	}
}
