package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	progressInterval = 15 * time.Second
	// auditSilenceTimeout bounds Plan.RoleTimeout for a server role during the final audit, which stalls without it,
	// and during the report, which would wait for one that was lost at the end of the audit.
	auditSilenceTimeout = 30 * time.Second
)

// RoleFailure is a role that failed, disconnected, fell silent or was replaced.
type RoleFailure struct {
	Role   string    `json:"role"`
	Phase  PhaseName `json:"phase"`
	Reason string    `json:"reason"`
	// IsReplaced means that another process has taken over the server role.
	IsReplaced bool `json:"replaced"`
}

// Repetition is what the coordinator has collected at the end of one repetition.
type Repetition struct {
	// Number counts from 1.
	Number  int
	Results []*Result
	// Failures holds those of all repetitions so far.
	Failures []RoleFailure
}

// member is the coordinator's state of one role.
type member struct {
	// session is nil until the role joins, and after it has failed.
	session *session
	// hasFailed excludes the role from the barriers.
	hasFailed bool
	// release is nil until the role arrives at the current barrier with result.
	release chan<- time.Duration
	result  *Result
}

// coordinator runs the barriers. Sessions change its state only through tasks.
type coordinator struct {
	plan   *Plan
	logger *log.Logger
	origin time.Time
	ctx    context.Context
	fail   context.CancelCauseFunc
	tasks  chan func()
	status atomic.Pointer[Status]

	members    map[Role]*member
	phases     []Phase
	phaseIndex int
	// loadStart is the start time of the latest load.
	loadStart time.Duration
	// lastJoinAt is zero until the first role joins.
	lastJoinAt time.Time
	failures   []RoleFailure
}

// Coordinate runs the barriers of plan for the roles that connect to listener, which it closes.
// It calls finishRepetition after each repetition. With a Plan.RoleTimeout it continues without
// a failed role, until no server or no wallet shard is left. Otherwise a failure ends it.
func Coordinate(ctx context.Context, listener net.Listener, plan *Plan, logger *log.Logger, finishRepetition func(Repetition) error) (err error) {
	c := &coordinator{plan: plan, logger: logger, origin: time.Now(), tasks: make(chan func()), members: map[Role]*member{}, phases: plan.GetPhases()}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	for _, role := range plan.GetRoles() {
		c.members[role] = &member{}
	}
	c.publishStatus(plan.GetRoles())
	var sessions sync.WaitGroup
	sessions.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			sessions.Go(func() { c.serveSession(connection) })
		}
	})
	defer func() {
		_ = listener.Close()
		c.fail(cmp.Or(err, errFinished))
		sessions.Wait()
	}()
	for c.phaseIndex = range c.phases {
		phase, startedAt := c.phases[c.phaseIndex], time.Now()
		if err := c.awaitRoles(); err != nil {
			return err
		}
		logger.Printf("phase %s took %.1f s%s", phase.Name, time.Since(startedAt).Seconds(), describeRate(phase, time.Since(startedAt)))
		if results := c.releaseRoles(); phase.Name == PhaseReport {
			if err := finishRepetition(Repetition{phase.Repetition, results, c.failures}); err != nil {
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

// listRoles returns the roles that have not failed and satisfy isListed.
func (c *coordinator) listRoles(isListed func(Role, *member) bool) []Role {
	return slices.DeleteFunc(c.plan.GetRoles(), func(role Role) bool { return c.members[role].hasFailed || !isListed(role, c.members[role]) })
}

// awaitRoles runs the sessions' tasks until every role has arrived or failed.
func (c *coordinator) awaitRoles() error {
	progress, silence := time.NewTicker(progressInterval), time.NewTicker(time.Second)
	defer progress.Stop()
	defer silence.Stop()
	for c.ctx.Err() == nil {
		missing := c.listRoles(func(_ Role, m *member) bool { return m.release == nil })
		if len(missing) == 0 {
			return nil
		}
		c.publishStatus(missing)
		select {
		case task := <-c.tasks:
			task()
		case <-silence.C:
			c.dropSilentRoles()
		case <-progress.C:
			c.logger.Printf("phase %s: waiting for %d roles, %s", c.phases[c.phaseIndex].Name, len(missing), describeSlowestRoles(missing, c.getRemainingCount))
		case <-c.ctx.Done():
		}
	}
	return context.Cause(c.ctx)
}

// releaseRoles ends the barrier with a start time that is far enough ahead for all to receive it.
func (c *coordinator) releaseRoles() (results []*Result) {
	startTime := time.Since(c.origin) + 500*time.Millisecond + time.Duration(len(c.members))*3*time.Millisecond
	if c.phases[c.phaseIndex].Name == PhaseReady {
		c.loadStart = startTime
	}
	for _, role := range c.plan.GetRoles() {
		if m := c.members[role]; m.release != nil {
			m.release <- startTime
			results, m.release, m.result = append(results, m.result), nil, nil
		}
	}
	return results
}

func (c *coordinator) getSilenceTimeout(role Role) time.Duration {
	switch {
	case c.plan.RoleTimeout == 0 || c.lastJoinAt.IsZero():
		return silenceTimeout
	case role.Kind == KindServer && slices.Contains([]PhaseName{PhaseAudit, PhaseReport}, c.phases[c.phaseIndex].Name):
		return min(c.plan.RoleTimeout, auditSilenceTimeout)
	}
	return c.plan.RoleTimeout
}

// dropSilentRoles gives a role that has not joined the timeout from the latest join of another.
func (c *coordinator) dropSilentRoles() {
	for _, role := range c.listRoles(func(role Role, m *member) bool {
		if m.session == nil {
			return min(time.Since(c.origin), time.Since(c.lastJoinAt)) > c.getSilenceTimeout(role)
		}
		return time.Since(m.session.getHeardAt()) > c.getSilenceTimeout(role)
	}) {
		c.dropRole(role, fmt.Sprint("silent for ", c.getSilenceTimeout(role)))
	}
}

// dropRole ends the session of role and leaves it out of the barriers. Every shard needs every host.
func (c *coordinator) dropRole(role Role, reason string) {
	if c.plan.RoleTimeout == 0 || role.Kind == KindHost {
		c.fail(fmt.Errorf("%s: %s", role, reason))
		return
	}
	if s := c.members[role].session; s != nil {
		s.cancel(errors.New("the run continues without this process: " + reason))
	}
	*c.members[role] = member{hasFailed: true}
	c.failures = append(c.failures, RoleFailure{Role: role.String(), Phase: c.phases[c.phaseIndex].Name, Reason: reason})
	c.logger.Printf("continuing without %s: %s", role, reason)
	remaining := c.listRoles(func(other Role, _ *member) bool { return other.Kind == role.Kind })
	if len(remaining) == 0 && role.Kind != KindRelay {
		c.fail(fmt.Errorf("no %s role is left; the last was %s: %s", role.Kind, role, reason))
	}
}

// admitRole makes s the session of role. A server role may be replaced at any
// time, and a failed wallet shard only before it has opened its wallets.
func (c *coordinator) admitRole(role Role, s *session) (Assignment, error) {
	m := c.members[role]
	switch {
	case m == nil:
		return Assignment{}, fmt.Errorf("the plan has no role %s", role)
	case m.session != nil && (role.Kind != KindServer || c.plan.RoleTimeout == 0):
		return Assignment{}, fmt.Errorf("role %s has joined already", role)
	case role.Kind == KindWallets && c.phaseIndex > 0:
		return Assignment{}, fmt.Errorf("role %s cannot join in phase %s", role, c.phases[c.phaseIndex].Name)
	case m.session != nil:
		m.session.cancel(errors.New("another process has taken over this role"))
		c.failures = append(c.failures, RoleFailure{Role: role.String(), Phase: c.phases[c.phaseIndex].Name, Reason: "another process joined as this role"})
	}
	for index := range c.failures {
		if failure := &c.failures[index]; failure.Role == role.String() && !failure.IsReplaced {
			failure.IsReplaced = true
			c.logger.Printf("%s is replaced", role)
		}
	}
	*m = member{session: s}
	c.lastJoinAt = time.Now()
	return Assignment{*c.plan, c.phaseIndex, c.loadStart}, nil
}
