package control

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"
)

func TestLastOfManyShardsGetsTheWholeWindow(t *testing.T) {
	t.Parallel()
	r := newTestRun(t)
	r.shardCount = 1000
	r.startRole(Role{KindServer, 0}, "<nil>", nil)
	r.startRole(Role{KindServer, 1}, "<nil>", nil)
	for index := 1; index < r.shardCount; index++ {
		r.startRole(Role{KindWallets, index}, "<nil>", nil)
	}
	r.startRole(Role{KindWallets, 0}, "<nil>", func(ctx context.Context, phase Phase) (err error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		for phase.Name == PhaseAudit && math.Round(phase.Progress.ScaleWindow(1)) != float64(r.shardCount) && err == nil {
			err = SleepUntil(ctx, time.Now().Add(10*time.Millisecond))
		}
		return err
	})
	if last, err := r.coordinate(0); err != nil || len(last.Results) != r.shardCount+2 {
		t.Errorf("the run has %d results and the error %v, expected %d results", len(last.Results), err, r.shardCount+2)
	}
}

func TestRunReportsAfterAShardFailsInAnyPhase(t *testing.T) {
	for _, failing := range (&Plan{RepeatCount: 1}).GetPhases() {
		r := newTestRun(t)
		for _, role := range []Role{{KindServer, 0}, {KindServer, 1}, {KindWallets, 0}} {
			r.startRole(role, "<nil>", nil)
		}
		r.startRole(Role{KindWallets, 1}, "disk is full", func(_ context.Context, phase Phase) error {
			if phase.Name == failing.Name {
				return errors.New("disk is full")
			}
			return nil
		})
		if last, err := r.coordinate(time.Hour); err != nil || len(last.Results) != 3 || len(last.Failures) != 1 || last.Failures[0].Phase != failing.Name {
			t.Errorf("the run has %d results, the failures %v and the error %v, expected 3 results and a failure in %s", len(last.Results), last.Failures, err, failing.Name)
		}
	}
}

func TestProgressNamesTheSlowestRoles(t *testing.T) {
	roles := (&Plan{ShardCount: 5}).GetRoles()
	actual := describeSlowestRoles(roles[len(roles)-5:], func(role Role) int64 { return []int64{10, 500, 0, 30, 20}[role.Index] })
	if expected := "with a median of 20 items remaining; wallets-1 has 500, wallets-3 has 30, wallets-4 has 20, wallets-0 has 10"; actual != expected {
		t.Errorf("the description is %q, expected %q", actual, expected)
	}
}
