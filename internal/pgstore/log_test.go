//go:build unix

package pgstore

import (
	"errors"
	"testing"
)

// During a dump, the server keeps every version of a row, and each lookup reads them all.
func TestCommitUpdatesNoRow(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	const selectVersion = "SELECT xmin::text::bigint FROM lodestone_terms WHERE NOT is_ended"
	version := server.QueryInteger(selectVersion)
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), runCheckpoint(s), putValue(s, "part-a", "2")))
	if server.QueryInteger(selectVersion) != version {
		t.Error("a commit has updated the row of its term")
	}
	requireNoError(t, s.Close())
	server.WaitForRow("SELECT FROM lodestone_host JOIN lodestone_terms USING (term) WHERE format_version = 1 AND commit_count = 2")
}

func TestTakeoverIncludesTheCommitForWhichItHasWaited(t *testing.T) {
	server, config := createStore(t)
	first := acquireStore(t, config)
	waitForRenewal(server)
	server.Execute("UPDATE lodestone_host SET lease_ms = 0")
	writer, err := config.openSession(t.Context())
	requireNoError(t, err)
	defer writer.close()
	_, err = writer.Exec(t.Context(), "SET idle_in_transaction_session_timeout = 0; BEGIN")
	requireNoError(t, errors.Join(err, writer.QueryRow(t.Context(), appendCommit, first.term.number, first.term.id, 0,
		[][]byte{[]byte("part-a")}, [][]byte{[]byte("1")}).Scan(nil)))
	var second *Store
	secondConfig, result := buildConfig(t, server.GetURL()), make(chan error)
	go func() {
		var err error
		second, err = Acquire(t.Context(), secondConfig)
		result <- err
	}()
	server.WaitForRow("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	_, err = writer.Exec(t.Context(), "COMMIT")
	requireNoError(t, errors.Join(err, <-result))
	defer second.Close()
	requireNoError(t, putValue(second, "part-b", "2"))
	requireValue(t, second, "part-a", "1")
}
