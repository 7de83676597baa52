//go:build unix

package pgstore

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/vfs"
)

// longLease neither expires nor is renewed during a test.
const longLease = time.Hour

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError + 1)
	m.Run()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// buildConfig returns the Config of a new process.
func buildConfig(t testing.TB, url string) Config {
	return Config{
		URL: url, GetPassword: func() (string, error) { return testenv.PostgresPassword, nil }, Lease: longLease,
		KeyCheck: []byte("key"), FS: vfs.OS, PositionPath: filepath.Join(t.TempDir(), "position"),
	}
}

func yieldNoRows(func(Row, error) bool) {}

// createStore starts a server with an empty store, and returns the Config of the process that has created that.
func createStore(t *testing.T, settings ...string) (*testenv.Postgres, Config) {
	t.Parallel()
	server := testenv.StartPostgres(t, settings...)
	config := buildConfig(t, server.GetURL())
	requireNoError(t, Stage(t.Context(), config, MoveID{1}, 0, yieldNoRows))
	requireNoError(t, Activate(t.Context(), config, MoveID{1}))
	return server, config
}

// acquireStore repeats Acquire if a busy machine lets a short lease expire at once.
func acquireStore(t *testing.T, config Config) *Store {
	t.Helper()
	s, err := Acquire(t.Context(), config)
	for errors.Is(err, rowstore.ErrUnavailable) {
		s, err = Acquire(t.Context(), config)
	}
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, s.Close()) })
	return s
}

func putValue(s *Store, key, value string) error {
	return s.Update(func(rows rowstore.Rows) error { return rows.Put([]byte(key), []byte(value)) })
}

// runCheckpoint returns once s has moved all its logged changes into the rows.
func runCheckpoint(s *Store) error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.startCheckpoint()
	<-s.log.checkpointDone
	return s.Err()
}

func getValue(s *Store, key string) (value string, err error) {
	err = s.View(func(rows rowstore.Rows) error {
		value = string(rows.Get([]byte(key)))
		return nil
	})
	return value, err
}

func requireValue(t *testing.T, s *Store, key, expected string) {
	t.Helper()
	if value, err := getValue(s, key); value != expected || err != nil {
		t.Fatalf("value of %s = %q, %v, expected %q", key, value, err, expected)
	}
}
