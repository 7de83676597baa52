package wallets

import (
	"context"
	"errors"
	"log"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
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
