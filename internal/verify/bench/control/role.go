package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/rpc"
	"time"
)

const (
	// silenceTimeout is how long a role and the coordinator wait for any sign of each other.
	silenceTimeout = 10 * time.Minute
	// pingInterval keeps idle paths warm, so that barriers reach all roles promptly.
	pingInterval     = 5 * time.Second
	clockSampleCount = 8
)

// Worker carries out the phases of one role.
type Worker interface {
	// RunPhase returns when phase is done or ctx ends. start is the common start
	// time of PhaseLoad. The Result is nil except for PhaseReport.
	RunPhase(ctx context.Context, phase Phase, start time.Time) (*Result, error)
	// Close ends everything that the Worker started.
	Close()
}

// SleepUntil returns nil at deadline, or the cause if ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// RunRole joins the coordinator at address as role, and runs the remaining phases of its
// Plan on the Worker from newWorker. It ends early if the coordinator does, or
// if the Worker calls fail.
func RunRole(ctx context.Context, address string, role Role, newWorker func(ctx context.Context, plan *Plan, fail func(error)) (Worker, error)) error {
	client, err := dialCoordinator(ctx, address)
	if err != nil {
		return err
	}
	return runConnectedRole(ctx, client, role, newWorker)
}

// runConnectedRole is RunRole on client, which it closes.
func runConnectedRole(ctx context.Context, client *rpc.Client, role Role, newWorker func(context.Context, *Plan, func(error)) (Worker, error)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer client.Close()
	var assignment Assignment
	if err := call(ctx, client, "Join", role, &assignment); err != nil {
		return err
	}
	var progress Progress
	go func() {
		for SleepUntil(ctx, time.Now().Add(pingInterval)) == nil {
			silence := time.AfterFunc(silenceTimeout, func() { fail(fmt.Errorf("the coordinator was silent for %v", silenceTimeout)) })
			var status Status
			if err := call(ctx, client, "Ping", progress.remainingCount.Load(), &status); err != nil {
				fail(err)
			} else {
				progress.status.Store(&status)
			}
			silence.Stop()
		}
	}()
	worker, err := newWorker(ctx, &assignment.Plan, fail)
	if err == nil {
		defer worker.Close()
		err = runPhases(ctx, client, role, &assignment, worker, &progress)
	}
	if err != nil {
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = call(abortContext, client, "Abort", err.Error(), new(int)) // The coordinator may be gone.
	}
	return err
}

func runPhases(ctx context.Context, client *rpc.Client, role Role, assignment *Assignment, worker Worker, progress *Progress) error {
	origin, err := estimateOrigin(ctx, client)
	start, phases := origin.Add(assignment.LoadStart), assignment.Plan.GetPhases()[assignment.PhaseIndex:]
	if err == nil && phases[0].Repetition > 0 {
		_, err = worker.RunPhase(ctx, Phase{Name: PhaseReplace}, start)
	}
	if err != nil {
		return err
	}
	var stealShare float64
	for offset, phase := range phases {
		ticks := ReadCoreTicks()
		phase.Progress = progress
		progress.beginPhase(assignment.PhaseIndex + offset)
		result, err := worker.RunPhase(ctx, phase, start)
		if err == nil && phase.Name == PhaseReady {
			origin, err = estimateOrigin(ctx, client)
		}
		if err != nil {
			return fmt.Errorf("phase %s: %w", phase.Name, err)
		}
		if phase.Name == PhaseLoad {
			_, stealShare = ReadCoreTicks().GetSharesSince(ticks)
		}
		if result != nil {
			result.Role, result.Machine, result.StealShare = role, DescribeMachine(), stealShare
		}
		var startTime time.Duration
		if err := call(ctx, client, "Arrive", Arrival{result}, &startTime); err != nil {
			return err
		}
		if phase.Name == PhaseReady {
			start = origin.Add(startTime)
		}
	}
	return nil
}

// estimateOrigin returns the local monotonic time at which the coordinator's clock read 0.
func estimateOrigin(ctx context.Context, client *rpc.Client) (origin time.Time, err error) {
	shortest := time.Duration(math.MaxInt64)
	for range clockSampleCount {
		sentAt := time.Now()
		var remote time.Duration
		if err := call(ctx, client, "GetTime", 0, &remote); err != nil {
			return origin, err
		}
		if roundTrip := time.Since(sentAt); roundTrip < shortest {
			shortest, origin = roundTrip, sentAt.Add(roundTrip/2-remote)
		}
	}
	return origin, nil
}

func dialCoordinator(ctx context.Context, address string) (*rpc.Client, error) {
	// Without keepalives the connection outlasts a partition that is injected from outside.
	dialer := net.Dialer{Timeout: 10 * time.Second, KeepAlive: -1}
	for deadline := time.Now().Add(silenceTimeout); ; {
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			return rpc.NewClient(connection), nil
		}
		if cause := SleepUntil(ctx, time.Now().Add(500*time.Millisecond)); cause != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("join the coordinator: %w", errors.Join(err, cause))
		}
	}
}

func call(ctx context.Context, client *rpc.Client, method string, argument, reply any) error {
	select {
	case done := <-client.Go(serviceName+"."+method, argument, reply, nil).Done:
		if done.Error != nil {
			return fmt.Errorf("coordinator: %w", done.Error)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
