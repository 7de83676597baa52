//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/testenv"
)

const (
	// maxFleetCount bounds the fleets that run at one time.
	maxFleetCount = 3
	// idleFleetTimeout is how long the servers of an unused fleet keep running. Their heartbeats slow the tests in namespaces.
	idleFleetTimeout = time.Second
)

var (
	fleetSlots = make(chan struct{}, maxFleetCount)
	idleFleets = make(chan func() (*localfleet.Fleet, error), maxFleetCount)
)

// storeIdleFleet adds to idleFleets a function that returns idle, whose servers are killed after idleFleetTimeout.
func storeIdleFleet(idle *localfleet.Fleet) {
	killError := make(chan error, 1)
	timer := time.AfterFunc(idleFleetTimeout, func() { killError <- idle.Kill() })
	idleFleets <- func() (*localfleet.Fleet, error) {
		if timer.Stop() {
			return idle, nil
		}
		return idle, <-killError
	}
}

// testFleet is a fleet that one test has to itself. Earlier tests may have left coins in it.
type testFleet struct {
	*localfleet.Fleet
	t            testing.TB
	isDisposable bool
}

// acquireFleet marks a test as parallel and returns a fleet whose 25 servers serve.
// The test may leave servers killed or paused.
func acquireFleet(t testing.TB) *testFleet {
	t.Helper()
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	fleetSlots <- struct{}{}
	t.Cleanup(func() { <-fleetSlots })
	t.Cleanup(testenv.WaitForFleetSlot())
	f := &testFleet{t: t}
	select {
	case takeFleet := <-idleFleets:
		var err error
		f.Fleet, err = takeFleet()
		requireNoError(t, err)
	default:
		directory, err := os.MkdirTemp(scratchDirectory, "fleet-")
		requireNoError(t, err)
		f.Fleet, err = localfleet.Create(directory, localfleet.Options{Binary: binaryPath})
		requireNoError(t, err)
	}
	t.Cleanup(f.release)
	f.startServers()
	return f
}

// acquireDisposableFleet is acquireFleet for a test after which no other may use the fleet.
func acquireDisposableFleet(t testing.TB) *testFleet {
	t.Helper()
	f := acquireFleet(t)
	f.isDisposable = true
	return f
}

func (f *testFleet) release() {
	if err := f.Resume(); err != nil {
		f.t.Error(err)
	}
	if !f.t.Failed() && !f.isDisposable {
		storeIdleFleet(f.Fleet)
		return
	}
	f.closeFleet()
}

// closeFleet ends the servers, and shows their logs if the test has failed.
func (f *testFleet) closeFleet() {
	for index := 0; index < fleet.ServerCount && f.t.Failed(); index++ {
		log, _ := os.ReadFile(f.GetLogPath(index))
		f.t.Logf("end of the log of server %d:\n%s", index, log[max(0, len(log)-400):])
	}
	if err := f.Close(); err != nil {
		f.t.Error(err)
	}
}

func closeIdleFleets() (err error) {
	close(idleFleets)
	for takeFleet := range idleFleets {
		idle, killErr := takeFleet()
		err = errors.Join(err, killErr, idle.Close())
	}
	return err
}

// newContext returns a context that ends with the test or after timeout.
func (f *testFleet) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// startServers starts those of servers that are down, and waits until they serve. No argument means all 25.
func (f *testFleet) startServers(servers ...int) {
	f.t.Helper()
	requireNoError(f.t, f.Start(servers...))
	requireNoError(f.t, f.WaitUntilServing(f.newContext(longTimeout), servers...))
}

// killServers kills servers, or all 25, and checks that they have stopped answering.
func (f *testFleet) killServers(servers ...int) {
	f.t.Helper()
	requireNoError(f.t, f.Kill(servers...))
	if len(servers) == 0 {
		servers = listServersExcept()
	}
	for _, index := range servers {
		if _, err := f.FetchStatus(f.t.Context(), index); err == nil {
			f.t.Fatalf("server %d answers after it was killed", index)
		}
	}
}

// waitForStatus returns the first status of server index that satisfies predicate.
func (f *testFleet) waitForStatus(index int, description string, predicate func(server.Status) bool) (status server.Status) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		serverStatus, err := f.FetchStatus(f.t.Context(), index)
		if err != nil {
			return fmt.Errorf("server %d: %w", index, err)
		}
		if status = serverStatus.Node; !predicate(status) {
			return fmt.Errorf("server %d has status %+v, expected %s", index, status, description)
		}
		return nil
	})
	return status
}

func (f *testFleet) getStatus(index int) server.Status {
	f.t.Helper()
	return f.waitForStatus(index, "any", func(server.Status) bool { return true })
}

// listServers returns the server indexes from first up to, but not including, limit.
func listServers(first, limit int) []int {
	var servers []int
	for index := first; index < limit; index++ {
		servers = append(servers, index)
	}
	return servers
}

func listServersExcept(excluded ...int) []int {
	return slices.DeleteFunc(listServers(0, fleet.ServerCount), func(index int) bool { return slices.Contains(excluded, index) })
}
