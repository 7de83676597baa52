//go:build unix

package pgstore

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/testenv"
)

// endSessions returns once the role's sessions that meet condition have ended. There must be one.
func endSessions(server *testenv.Postgres, condition string) {
	server.WaitForRow("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'lodestone' AND " +
		condition + " OFFSET 0")
}

const isReader = "pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')"

func TestTermOutlastsTheEndOfItsSessions(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	waitForRenewal(server)
	endSessions(server, "true")
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), runCheckpoint(s), s.renewLease()))
	requireValue(t, s, "part-a", "1")
	endSessions(server, "true")
	// No request is needed to replace them.
	server.WaitForRow("SELECT FROM pg_stat_activity WHERE " + isReader)
}

func TestTermEndsIfNoReaderConnects(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	server.Execute("ALTER ROLE lodestone PASSWORD 'other'")
	endSessions(server, isReader)
	<-s.Failed()
	requireError(t, s.Err(), rowstore.ErrUnavailable)
}

func TestHungCommitIsRepeatedOnANewConnection(t *testing.T) {
	server, config := createStore(t)
	var proxy faultProxy
	config.URL = proxy.start(t, server)
	s := acquireStore(t, config)
	proxy.hangText.Store(new("marker"))
	var attemptCount int
	err := s.pools.writer.run(t.Context(), MinLease, longLease, func(ctx context.Context, writer *session) error {
		if attemptCount++; attemptCount == 1 {
			_, err := writer.socket.Write([]byte("marker"))
			requireNoError(t, err)
			for proxy.hangText.Load() != nil {
				time.Sleep(time.Millisecond)
			}
		}
		return writer.QueryRow(ctx, appendCommit, s.term.number, s.term.id, 0, [][]byte{[]byte("part-a")},
			[][]byte{[]byte("1")}).Scan(nil)
	})
	requireNoError(t, err)
	if count := server.QueryInteger("SELECT count(*) FROM lodestone_log"); attemptCount != 2 || count != 1 {
		t.Fatalf("%d attempts stored %d commits, expected 2 and 1", attemptCount, count)
	}
	// s has not learned of that commit, as after a lost reply.
	requireError(t, putValue(s, "part-a", "2"), rowstore.ErrUnavailable)
}

func TestReadsShareTheConnectionsThatTheServerAllows(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	server.Execute("ALTER ROLE lodestone CONNECTION LIMIT 0")
	held, err := s.pools.readers.waitForSession(t.Context())
	requireNoError(t, err)
	var reads errgroup.Group
	reads.Go(func() error {
		_, err := getValue(s, "part-a")
		return err
	})
	for isRefused := false; !isRefused; time.Sleep(time.Millisecond) {
		s.pools.readers.mutex.Lock()
		isRefused = !s.pools.readers.refusalTime.IsZero()
		s.pools.readers.mutex.Unlock()
	}
	s.pools.readers.release(held)
	requireNoError(t, errors.Join(reads.Wait(), s.Err()))
}

func TestTakeoverEndsTheReadersOfAPausedHolder(t *testing.T) {
	server, config := createStore(t)
	paused := acquireStore(t, config)
	waitForRenewal(server)
	held, err := paused.pools.readers.waitForSession(t.Context())
	requireNoError(t, err)
	defer held.close()
	server.Execute("UPDATE lodestone_host SET lease_ms = 0")
	requireValue(t, acquireStore(t, buildConfig(t, server.GetURL())), "part-a", "")
	server.WaitForRow(fmt.Sprintf("SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d)",
		held.PgConn().PID()))
}
