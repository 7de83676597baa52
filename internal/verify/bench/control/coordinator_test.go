package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/rpc"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/verify/checker"
)

// hookWorker is a Worker that only calls its hook.
type hookWorker func(ctx context.Context, phase Phase) error

func (hook hookWorker) RunPhase(ctx context.Context, phase Phase, _ time.Time) (*Result, error) {
	return &Result{}, hook(ctx, phase)
}

func (hookWorker) Close() {}

// pipeListener accepts in-memory connections, on which virtual time advances.
type pipeListener chan net.Conn

func (l pipeListener) dial() net.Conn {
	dialed, accepted := net.Pipe()
	l <- accepted
	return dialed
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return nil }

// testRun has the server roles 0 and 1, and shardCount wallet shards.
type testRun struct {
	t          *testing.T
	listener   net.Listener
	roles      sync.WaitGroup
	shardCount int
}

func newTestRun(t *testing.T) *testRun {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return &testRun{t: t, listener: listener, shardCount: 2}
}

func (r *testRun) runRole(role Role, worker Worker) error {
	newWorker := func(context.Context, *Plan, func(error)) (Worker, error) { return worker, nil }
	if pipes, isPipe := r.listener.(pipeListener); isPipe {
		return runConnectedRole(r.t.Context(), rpc.NewClient(pipes.dial()), role, newWorker)
	}
	return RunRole(r.t.Context(), r.listener.Addr().String(), role, newWorker)
}

// startRole runs role in the background, and expects it to end with an error that contains expectedError, or "<nil>".
func (r *testRun) startRole(role Role, expectedError string, hook hookWorker) {
	if hook == nil {
		hook = func(context.Context, Phase) error { return nil }
	}
	r.roles.Go(func() {
		if err := r.runRole(role, hook); !strings.Contains(fmt.Sprint(err), expectedError) {
			r.t.Errorf("%s ended with %v, expected %q", role, err, expectedError)
		}
	})
}

func (r *testRun) coordinate(roleTimeout time.Duration) (last Repetition, err error) {
	plan := &Plan{ShardCount: r.shardCount, RepeatCount: 1, RoleTimeout: roleTimeout}
	for index := 2; index < fleet.ServerCount; index++ {
		plan.PlainServers = append(plan.PlainServers, index)
	}
	defer r.roles.Wait()
	err = Coordinate(r.t.Context(), r.listener, plan, log.New(io.Discard, "", 0), func(repetition Repetition) error {
		last = repetition
		return nil
	})
	return last, err
}

func failInLoad(_ context.Context, phase Phase) error {
	if phase.Name == PhaseLoad {
		return errors.New("disk is full")
	}
	return nil
}

// In real time, a short delay would make the live roles' pings miss roleTimeout too.
func TestRunContinuesWithoutAShardThatFailsOrNeverJoins(t *testing.T) {
	const roleTimeout = 5500 * time.Millisecond
	for expected, hook := range map[RoleFailure]hookWorker{
		{"wallets-1", PhaseLoad, "phase load: disk is full", false}: failInLoad,
		{"wallets-1", PhaseSeed, "silent for 5.5s", false}:          nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &testRun{t: t, listener: make(pipeListener), shardCount: 2}
			for _, role := range []Role{{KindServer, 0}, {KindServer, 1}, {KindWallets, 0}} {
				r.startRole(role, "<nil>", nil)
			}
			if hook != nil {
				r.startRole(Role{KindWallets, 1}, "disk is full", hook)
			}
			startTime := time.Now()
			if last, err := r.coordinate(roleTimeout); err != nil || len(last.Results) != 3 || !slices.Equal(last.Failures, []RoleFailure{expected}) {
				t.Errorf("the run has %d results, the failures %v and the error %v, expected 3 results and %v", len(last.Results), last.Failures, err, expected)
			}
			if elapsed := time.Since(startTime); hook == nil && elapsed < roleTimeout {
				t.Errorf("the run waited %v for the shard, expected at least %v", elapsed, roleTimeout)
			}
		})
	}
}

func TestFailureEndsTheRunWithoutATimeoutOrAnotherShard(t *testing.T) {
	for roleTimeout, otherHook := range map[time.Duration]hookWorker{0: nil, time.Minute: failInLoad} {
		r := newTestRun(t)
		r.startRole(Role{KindServer, 0}, "disk is full", nil)
		r.startRole(Role{KindServer, 1}, "disk is full", nil)
		r.startRole(Role{KindWallets, 0}, "disk is full", otherHook)
		r.startRole(Role{KindWallets, 1}, "disk is full", failInLoad)
		if _, err := r.coordinate(roleTimeout); !strings.Contains(fmt.Sprint(err), "disk is full") {
			t.Errorf("with a role timeout of %v the error is %v, expected the shard's", roleTimeout, err)
		}
	}
}

func TestServerRoleIsReplacedWhileItStillRuns(t *testing.T) {
	r := newTestRun(t)
	var phases []PhaseName
	hasJoined := make(chan struct{})
	r.startRole(Role{KindServer, 0}, "<nil>", nil)
	r.startRole(Role{KindServer, 1}, "taken over", nil)
	r.startRole(Role{KindWallets, 0}, "<nil>", nil)
	r.startRole(Role{KindWallets, 1}, "<nil>", func(_ context.Context, phase Phase) error {
		if phase.Name == PhaseLoad {
			r.startRole(Role{KindServer, 1}, "<nil>", func(_ context.Context, phase Phase) error {
				if phases = append(phases, phase.Name); phase.Name == PhaseReplace {
					close(hasJoined)
				}
				return nil
			})
			<-hasJoined
		}
		return nil
	})
	last, err := r.coordinate(time.Minute)
	expectedPhases := []PhaseName{PhaseReplace, PhaseLoad, PhaseHeal, PhaseAudit, PhaseReport}
	if err != nil || len(last.Results) != 4 || len(last.Failures) != 1 || !last.Failures[0].IsReplaced || !slices.Equal(phases, expectedPhases) {
		t.Errorf("the run has %d results, the failures %v and the error %v, and the replacement ran %v; expected 4 results, one replacement and %v",
			len(last.Results), last.Failures, err, phases, expectedPhases)
	}
}

// An audit that ends before the timeout leaves the lost server to the barrier of the report.
func TestSilentServerIsDroppedEarlyFromTheAuditOn(t *testing.T) {
	for phase, expected := range map[PhaseName][]RoleFailure{
		PhaseHeal:   nil,
		PhaseAudit:  {{"server-0", PhaseAudit, "silent for 30s", false}},
		PhaseReport: {{"server-0", PhaseReport, "silent for 30s", false}},
	} {
		c := &coordinator{
			plan: &Plan{ShardCount: 1, RoleTimeout: time.Hour}, logger: log.New(io.Discard, "", 0),
			members: map[Role]*member{}, phases: []Phase{{Name: phase}}, lastJoinAt: time.Now(),
		}
		for _, role := range c.plan.GetRoles() {
			s := &session{cancel: func(error) {}}
			if s.heardAt.Store(new(time.Now())); role.Index == 0 {
				s.heardAt.Store(new(time.Now().Add(-time.Minute)))
			}
			c.members[role] = &member{session: s}
		}
		if c.dropSilentRoles(); !slices.Equal(c.failures, expected) {
			t.Errorf("the failures in phase %s are %v, expected %v", phase, c.failures, expected)
		}
	}
}

// Without a role, a lost machine looks like a server that the outside faults have hung, which such a run must find.
// The audit therefore requires every coin on it, and the run fails.
func TestAuditNeverSkipsAPlainServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &testRun{t: t, listener: make(pipeListener), shardCount: 1}
		var lostServers checker.ServerSet
		r.startRole(Role{KindServer, 0}, "<nil>", nil)
		r.startRole(Role{KindServer, 1}, "disk is full", failInLoad)
		r.startRole(Role{KindWallets, 0}, "<nil>", func(_ context.Context, phase Phase) error {
			if phase.Name == PhaseAudit {
				time.Sleep(10 * time.Minute)
				lostServers = phase.Progress.GetLostServers()
			}
			return nil
		})
		if _, err := r.coordinate(time.Minute); err != nil || lostServers != 1<<1 {
			t.Errorf("the lost servers are %#x with error %v, expected server 1 and none of the 23 silent plain servers", lostServers, err)
		}
	})
}
