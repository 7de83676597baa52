package simulator

import (
	"errors"
	"strings"
	"testing"
)

// These are expected failures, which journal/open-bugs.md describes. A change of the generator or of any timing gives a seed another run.
func TestKnownSeedsHideALostNumber(t *testing.T) {
	for seed, expected := range map[uint64]string{8170324: "handled incarnation 2 of S0 and relies on it", 8221497: "handled incarnation 2 of S3 and relies on it"} {
		if err := Run(GenerateSchedule(seed), nil).Err; !errors.Is(err, ErrSafety) || !strings.Contains(err.Error(), expected) {
			t.Errorf("seed %d gave %v, expected the known violation %q", seed, err, expected)
		}
	}
}
