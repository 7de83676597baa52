package wallets

import (
	"context"
	"errors"
	"log"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

func TestInterruptedPhaseReportsTheCauseAndNoTimeout(t *testing.T) {
	cause := errors.New("interrupt signal received")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(cause)
	for _, name := range []control.PhaseName{control.PhasePrelude, control.PhaseReady, control.PhaseHeal} {
		var output strings.Builder
		// The shard has one wallet that has not started, and one party without an outcome.
		s := &shard{Options: Options{Logger: log.New(&output, "", 0)}, plan: &control.Plan{HealTimeout: time.Minute}, wallets: make([]wallet, 1)}
		s.activeCount.Store(1)
		if _, err := s.runPhase(ctx, control.Phase{Name: name}, time.Time{}); !errors.Is(err, cause) || output.Len() > 0 {
			t.Errorf("phase %s returned %v and logged %q, expected %v and no log", name, err, &output, cause)
		}
	}
}

// A server of another fleet can push to a port that one of its wallets had before.
func TestEnvelopeBeforeTheFirstPhaseIsQueued(t *testing.T) {
	plan := &control.Plan{ServerHosts: []string{"127.0.0.1"}, BasePort: 1, ShardCount: 1, Workload: workload.Workload{Wallets: 10, Coins: 20}}
	s := &shard{Options: Options{Directory: t.TempDir()}, ctx: t.Context(), fail: func(error) {}, plan: plan, workload: &plan.Workload, origin: time.Now()}
	if err := s.open(); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	queues := newSockets(1)
	if queues.queueEnvelope(s.findWallet(0), reply{}); len(queues.notices) != 1 {
		t.Errorf("%d envelopes are queued as notices, expected 1", len(queues.notices))
	}
}
