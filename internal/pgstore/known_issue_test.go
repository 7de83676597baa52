//go:build unix

package pgstore

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"example.com/lodestone/internal/rowstore"
)

// The tests of this file are expected failures: each asserts a known issue, and fails once that is fixed.

// The daemon's machine loses power before the sync of the position file, and the server returns to a disk snapshot.
func TestCommitThatThePositionFileHasLostTooGoesUnnoticed(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	syncedFile, err := os.ReadFile(config.PositionPath)
	requireNoError(t, err)
	requireNoError(t, errors.Join(putValue(s, "part-a", "2"), s.Close()))
	requireNoError(t, os.WriteFile(config.PositionPath, syncedFile, 0o600))
	restoreEarlierCommit(server)
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, 0)
}

// The first holder keeps running, but does not see the second term. The position file of that term is lost.
func TestPromotedReplicaThatLacksAWholeTermGoesUnnoticed(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(true)
	first := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(first, "part-a", "1"), first.Close()))
	replica.Crash()
	server.StartReplica(true)
	second := acquireStore(t, buildConfig(t, server.GetURL()))
	requireNoError(t, errors.Join(putValue(second, "part-a", "2"), second.Close()))
	server.Crash()
	replica.Start()
	replica.Promote()
	config.URL = replica.GetURL()
	s := acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, 0)
}

// Err is the readiness of the daemon.
func TestStoreWhoseReadsFailStaysReady(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	server.Execute("ALTER TABLE lodestone_rows RENAME TO unreadable_rows")
	_, err := getValue(s, "part-a")
	requireError(t, err, rowstore.ErrUnavailable)
	requireNoError(t, s.Err())
}

func TestHungCheckpointIsNotRepeatedAfterALease(t *testing.T) {
	server, config := createStore(t)
	var proxy faultProxy
	config.URL = proxy.start(t, server)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	state := *s.head.Load()
	state.frozen = state.active
	// Only the checkpoint has the short lease, so the term cannot expire on a busy machine.
	config.Lease = MinLease
	checkpointer := &Store{config: &config, term: s.term, pools: s.pools, cache: s.cache}
	checkpointer.context, checkpointer.cancel = context.WithCancelCause(t.Context())
	proxy.hangText.Store(new("UPDATE lodestone_checkpoint SET commit_count"))
	go func() {
		for proxy.hangText.Load() != nil && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(4 * MinLease)
		checkpointer.cancel(nil)
	}()
	_, err := checkpointer.writeCheckpoint(&state)
	requireError(t, err, context.Canceled)
}
