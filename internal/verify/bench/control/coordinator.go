package control

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"time"
)

const (
	serviceName      = "Coordinator"
	progressInterval = 15 * time.Second
)

// Arrival says that Role has finished its current phase.
type Arrival struct {
	Role   Role
	Result *Result
}

type waiter struct {
	Arrival
	release chan time.Duration
}

type coordinator struct {
	plan     *Plan
	origin   time.Time
	ctx      context.Context
	fail     context.CancelCauseFunc
	arrivals chan waiter
	joined   sync.Map
	// silenceTimers end the run if a role does not join or stops pinging.
	silenceTimers map[Role]*time.Timer
}

// session serves the connection of one role.
type session struct {
	*coordinator
	role           Role
	remainingCount int
}

// Join returns the Plan, once per role.
func (s *session) Join(role Role, plan *Plan) error {
	if s.silenceTimers[role] == nil {
		return fmt.Errorf("the plan has no role %s", role)
	}
	if _, isDuplicate := s.joined.LoadOrStore(role, true); isDuplicate {
		return fmt.Errorf("role %s has joined already", role)
	}
	s.role, s.remainingCount, *plan = role, len(s.plan.GetPhases()), *s.plan
	return nil
}

// GetTime returns the coordinator's monotonic time.
func (s *session) GetTime(_ int, now *time.Duration) error {
	if timer := s.silenceTimers[s.role]; timer != nil {
		timer.Reset(silenceTimeout)
	}
	*now = time.Since(s.origin)
	return nil
}

// Arrive returns when every role has arrived, with a start time that is far
// enough ahead for all to receive it.
func (s *session) Arrive(arrival Arrival, startTime *time.Duration) error {
	release := make(chan time.Duration, 1)
	s.remainingCount--
	select {
	case s.arrivals <- waiter{arrival, release}:
	case <-s.ctx.Done():
	}
	select {
	case *startTime = <-release:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Abort ends the run with reason.
func (s *session) Abort(reason string, _ *int) error {
	s.fail(errors.New(reason))
	return nil
}

// Coordinate runs the barriers of plan for the roles that connect to listener,
// which it closes. It calls finishRepetition with the results of each repetition.
// It ends with an error as soon as one role fails or disconnects.
func Coordinate(ctx context.Context, listener net.Listener, plan *Plan, logger *log.Logger, finishRepetition func(repetition int, results []*Result) error) (err error) {
	c := &coordinator{plan: plan, origin: time.Now(), arrivals: make(chan waiter), silenceTimers: map[Role]*time.Timer{}}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	for _, role := range plan.GetRoles() {
		c.silenceTimers[role] = time.AfterFunc(silenceTimeout, func() { c.fail(fmt.Errorf("%s was silent for %v", role, silenceTimeout)) })
		defer c.silenceTimers[role].Stop()
	}
	var sessions sync.WaitGroup
	sessions.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			sessions.Go(func() { c.serve(connection) })
		}
	})
	defer func() {
		_ = listener.Close()
		// After the last barrier the roles disconnect by themselves.
		defer time.AfterFunc(pingInterval, func() { c.fail(nil) }).Stop()
		if err != nil {
			c.fail(err)
		}
		sessions.Wait()
	}()
	for _, phase := range plan.GetPhases() {
		startedAt := time.Now()
		waiters, err := c.awaitRoles(phase, logger)
		if err != nil {
			return err
		}
		logger.Printf("phase %s took %.1f s%s", phase.Name, time.Since(startedAt).Seconds(), describeRate(phase, time.Since(startedAt)))
		startTime := time.Since(c.origin) + 500*time.Millisecond + time.Duration(len(waiters))*3*time.Millisecond
		var results []*Result
		for _, w := range waiters {
			w.release <- startTime
			results = append(results, w.Result)
		}
		if phase.Name == PhaseReport {
			if err := finishRepetition(phase.Repetition, results); err != nil {
				return err
			}
		}
	}
	return nil
}

func describeRate(phase Phase, elapsed time.Duration) string {
	if phase.Name != PhasePrelude {
		return ""
	}
	return fmt.Sprintf(" for %d changes, %.0f/s", phase.Segment.Changes, float64(phase.Segment.Changes)/elapsed.Seconds())
}

func (c *coordinator) serve(connection net.Conn) {
	defer context.AfterFunc(c.ctx, func() { _ = connection.SetDeadline(time.Now().Add(time.Second)) })()
	s := &session{coordinator: c}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, s); err != nil {
		c.fail(err)
	}
	server.ServeConn(connection)
	if s.remainingCount > 0 {
		c.fail(fmt.Errorf("%s disconnected before the end of the run", s.role))
	}
}

func (c *coordinator) awaitRoles(phase Phase, logger *log.Logger) (waiters []waiter, err error) {
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()
	for missing := c.plan.GetRoles(); len(missing) > 0; {
		select {
		case w := <-c.arrivals:
			waiters = append(waiters, w)
			missing = slices.DeleteFunc(missing, func(role Role) bool { return role == w.Role })
		case <-progress.C:
			logger.Printf("phase %s: waiting for %d roles, such as %v", phase.Name, len(missing), missing[:min(len(missing), 3)])
		case <-c.ctx.Done():
			return nil, context.Cause(c.ctx)
		}
	}
	return waiters, nil
}
