package control

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"sync/atomic"
	"time"
)

const serviceName = "Coordinator"

var errFinished = errors.New("the run has finished")

// Assignment tells a role that has joined where the run is.
type Assignment struct {
	Plan Plan
	// PhaseIndex is the position of the current phase in Plan.GetPhases.
	PhaseIndex int
	// LoadStart is the coordinator's time at the start of the latest load.
	LoadStart time.Duration
}

// Arrival says that a role has finished its current phase.
type Arrival struct{ Result *Result }

// session serves the connection of one role. Its exported methods are remote procedures.
type session struct {
	coordinator *coordinator
	// ctx ends when the run does, or when it continues without this session.
	ctx            context.Context
	cancel         context.CancelCauseFunc
	heardAt        atomic.Pointer[time.Time]
	remainingCount atomic.Int64
	// role belongs to the coordinator's goroutine.
	role Role
}

// sessionReader counts any bytes as a sign of life, since pings wait behind a large Result.
// It aborts the session when a read fails. The RPC server would first wait for a pending Arrive.
type sessionReader struct {
	net.Conn
	session *session
}

func (r sessionReader) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer)
	r.session.heardAt.Store(new(time.Now()))
	if err != nil {
		_ = r.session.Abort("disconnected", nil)
	}
	return size, err
}

func (c *coordinator) serveSession(connection net.Conn) {
	s := &session{coordinator: c}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	defer s.cancel(nil)
	s.heardAt.Store(new(time.Now()))
	// The last replies get pingInterval to arrive. A role then disconnects by itself.
	defer context.AfterFunc(s.ctx, func() { _ = connection.SetDeadline(time.Now().Add(pingInterval)) })()
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, s); err != nil {
		c.fail(err)
	}
	server.ServeConn(sessionReader{connection, s})
}

func (s *session) getHeardAt() time.Time { return *s.heardAt.Load() }

// runTask runs task on the coordinator's goroutine, unless the session ends first.
func (s *session) runTask(task func() error) error {
	done := make(chan error, 1)
	select {
	case s.coordinator.tasks <- func() {
		if s.ctx.Err() != nil {
			done <- context.Cause(s.ctx)
		} else {
			done <- task()
		}
	}:
		return <-done
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Join makes the caller the process of role.
func (s *session) Join(role Role, assignment *Assignment) error {
	return s.runTask(func() (err error) {
		if *assignment, err = s.coordinator.admitRole(role, s); err == nil {
			s.role = role
		}
		return err
	})
}

// GetTime returns the coordinator's monotonic time.
func (s *session) GetTime(_ int, now *time.Duration) error {
	*now = time.Since(s.coordinator.origin)
	return nil
}

// Ping shows that the role is alive, and returns the Status of the run. remainingCount is that of the role's Progress.
func (s *session) Ping(remainingCount int64, status *Status) error {
	s.remainingCount.Store(remainingCount)
	*status = *s.coordinator.status.Load()
	if cause := context.Cause(s.ctx); !errors.Is(cause, errFinished) {
		return cause
	}
	return nil
}

// Arrive returns when every role has arrived, with the start time of the next phase.
func (s *session) Arrive(arrival Arrival, startTime *time.Duration) error {
	release := make(chan time.Duration, 1)
	if err := s.runTask(func() error {
		if m := s.coordinator.members[s.role]; m != nil {
			m.release, m.result = release, arrival.Result
		}
		return nil
	}); err != nil {
		return err
	}
	select {
	case *startTime = <-release:
	case <-s.ctx.Done():
		if len(release) == 0 { // The run ends right after its last release.
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// Abort reports that the role has failed with reason.
func (s *session) Abort(reason string, _ *int) error {
	return s.runTask(func() error {
		if s.coordinator.members[s.role] != nil {
			s.coordinator.dropRole(s.role, reason)
		}
		return nil
	})
}
