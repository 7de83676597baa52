//go:build unix

package pgstore

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/testenv"
)

const selectWaitingCommit = `
	SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%INTO lodestone_log%'`

// waitForRenewal returns once the holder of longLease has made its only renewal.
func waitForRenewal(server *testenv.Postgres) {
	server.WaitForRow("SELECT FROM lodestone_host WHERE renewal_count > 0")
}

func TestStandbyWaitsUntilTheHolderCloses(t *testing.T) {
	server, config := createStore(t)
	holder, standbyConfig := acquireStore(t, config), buildConfig(t, server.GetURL())
	requireNoError(t, putValue(holder, "part-a", "1"))
	ctx, cancel := context.WithTimeout(t.Context(), 10*pollInterval)
	defer cancel()
	_, err := Acquire(ctx, standbyConfig)
	requireError(t, err, context.DeadlineExceeded)
	requireNoError(t, holder.Close())
	requireValue(t, acquireStore(t, standbyConfig), "part-a", "1")
}

// The first holder's clock has stopped, so only the term protects the rows.
func TestEndedTermNeitherWritesNorReadsTheServer(t *testing.T) {
	server, config := createStore(t)
	takeOver := func() *Store {
		waitForRenewal(server)
		server.Execute("UPDATE lodestone_host SET lease_ms = 0")
		return acquireStore(t, buildConfig(t, server.GetURL()))
	}
	first := acquireStore(t, config)
	second := takeOver()
	requireNoError(t, first.Err())
	requireError(t, putValue(first, "part-a", "1"), rowstore.ErrUnavailable)
	third := takeOver()
	requireNoError(t, second.Err())
	_, err := getValue(second, "part-a")
	requireError(t, err, rowstore.ErrUnavailable)
	requireValue(t, third, "part-a", "")

	requireNoError(t, putValue(third, "part-a", "3"))
	fourth := takeOver()
	requireNoError(t, errors.Join(putValue(fourth, "part-a", "4"), third.Err()))
	requireError(t, runCheckpoint(third), rowstore.ErrUnavailable)
	requireNoError(t, errors.Join(runCheckpoint(fourth), fourth.Close()))
	requireValue(t, acquireStore(t, *fourth.config), "part-a", "4")
}

func TestExpiredLeaseRefusesCachedRows(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	requireValue(t, s, "part-a", "1")
	waitForRenewal(server)
	err := s.View(func(rowstore.Rows) error {
		for s.Err() == nil { // The renewal's reply may still extend the lease once.
			s.leaseExpiry.Store(new(time.Now().Add(-time.Millisecond)))
		}
		return nil
	})
	requireError(t, err, rowstore.ErrUnavailable)
	s.leaseExpiry.Store(new(time.Now().Add(longLease)))
	_, err = getValue(s, "part-a")
	requireError(t, err, rowstore.ErrUnavailable)
}

func TestServerTimeoutReleasesTheLocksOfAPausedClient(t *testing.T) {
	server, config := createStore(t)
	paused, err := config.openSession(t.Context())
	requireNoError(t, err)
	defer paused.close()
	_, err = paused.Exec(t.Context(), "BEGIN; UPDATE lodestone_terms SET sequence = 7")
	requireNoError(t, err)
	s := acquireStore(t, buildConfig(t, server.GetURL()))
	if sequence := s.head.Load().sequence; sequence != 0 {
		t.Errorf("sequence = %d, expected 0", sequence)
	}
}

func TestCommitThatAwaitsReplicationIsNeitherCancelledNorAcknowledged(t *testing.T) {
	server, config := createStore(t, "synchronous_commit=off") // A session must override that.
	replica := server.StartReplica(true)
	startCommit := func(s *Store, key string) <-chan error {
		waitForRenewal(server)
		replica.Crash()
		result := make(chan error, 1)
		go func() { result <- putValue(s, key, "1") }()
		server.WaitForRow(selectWaitingCommit)
		return result
	}

	s := acquireStore(t, config)
	writer, err := s.pools.writer.acquire(t.Context())
	requireNoError(t, err)
	_, err = writer.Exec(t.Context(), "SET statement_timeout = '1s'")
	requireNoError(t, err)
	s.pools.writer.release(writer)
	result := startCommit(s, "part-a")
	server.WaitForRow(selectWaitingCommit + " AND now() - query_start > '1.2s'")
	// The driver sends this request when a context ends.
	requireError(t, writer.PgConn().CancelRequest(t.Context()), errCancelRefused)
	_ = s.fail(s.describeExpiry())
	requireError(t, <-result, rowstore.ErrUnavailable)
	requireNoError(t, s.Close())
	if count := server.QueryInteger("SELECT count(*) FROM lodestone_log"); count != 0 {
		t.Fatalf("%d commits are visible without the replica, expected 0", count)
	}
	replica.Start()

	// An operator's cancel makes the server report success, with a warning.
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	result = startCommit(s, "part-b")
	server.Execute("SELECT pg_cancel_backend(pid) FROM (" + selectWaitingCommit + ") waiting")
	if err := <-result; !errors.Is(err, rowstore.ErrUnavailable) || !strings.Contains(err.Error(), "replicated") {
		t.Fatalf("error of the cancelled commit = %v, expected one about replication", err)
	}
}

func TestStandbyWaitsForAnUnreachableServer(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	server.Crash()
	requireError(t, putValue(s, "part-a", "2"), rowstore.ErrUnavailable)
	requireNoError(t, s.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 2*reconnectInterval)
	defer cancel()
	_, err := Acquire(ctx, config)
	requireError(t, err, context.DeadlineExceeded)
	server.Start()
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, 0)
}

func TestReloadDoesNotLowerTheCommitLevelOfASession(t *testing.T) {
	server, config := createStore(t)
	setDefaultLevel := func(level string) {
		server.Execute("ALTER SYSTEM SET synchronous_commit = " + level)
		server.Execute("SELECT pg_reload_conf()")
	}
	openSession := func(expectedDefault string) *session {
		for {
			s, err := config.openSession(t.Context())
			requireNoError(t, err)
			if readSetting(t, s, "reset_val") == expectedDefault {
				return s
			}
			s.close()
		}
	}
	setDefaultLevel("remote_apply")
	s := openSession("remote_apply")
	defer s.close()
	setDefaultLevel("local")
	for readSetting(t, s, "reset_val") != "local" { // The session has not read the file yet.
		time.Sleep(time.Millisecond)
	}
	if level := readSetting(t, s, "setting"); level != "remote_apply" {
		t.Fatalf("synchronous_commit = %s, expected remote_apply", level)
	}
}

func readSetting(t *testing.T, s *session, column string) (value string) {
	t.Helper()
	query := "SELECT " + column + " FROM pg_settings WHERE name = 'synchronous_commit'"
	requireNoError(t, s.QueryRow(t.Context(), query).Scan(&value))
	return value
}
