//go:build unix

package pgstore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/testenv"
)

func requireLossTerm(t *testing.T, s *Store, expected int64) {
	t.Helper()
	if s.GetLossTerm() != expected {
		t.Fatalf("loss term in term %d = %d, expected %d", s.term.number, s.GetLossTerm(), expected)
	}
}

// pollOnce runs one poll of the standby of config, which must not acquire the lease, and stores its position.
func pollOnce(t *testing.T, config Config) {
	t.Helper()
	file, err := config.readPositionFile()
	requireNoError(t, err)
	s := &standby{config: &config, file: file, position: file.stored, attemptedTerms: map[int64]*term{}}
	begun, err := s.poll(t.Context())
	s.disconnect()
	if begun != nil || err != nil {
		t.Fatalf("poll = %+v, %v, expected nil", begun, err)
	}
	requireNoError(t, file.write(s.position))
}

// restoreEarlierCommit does to the current term what a disk snapshot of the server would. It keeps the timeline.
func restoreEarlierCommit(server *testenv.Postgres) {
	server.Execute(`
		UPDATE lodestone_terms SET commit_count = commit_count - 1 WHERE NOT is_ended;
		DELETE FROM lodestone_log WHERE commit_count = (SELECT max(commit_count) FROM lodestone_log)`)
}

func TestLastHolderVerifiesThePromotionOfASynchronousReplica(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(true)
	config.URL = server.GetURL(replica)
	s := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), s.Close()))
	server.Crash()
	replica.Promote()
	pollOnce(t, buildConfig(t, config.URL)) // Although the lease is free.
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, 0)
}

func TestTimelineWithoutItsLastHolderIsALoss(t *testing.T) {
	changes := map[string]func(server *testenv.Postgres) (url string){
		"promotion": func(server *testenv.Postgres) string {
			replica := server.StartReplica(false)
			server.Crash()
			replica.Promote()
			return replica.GetURL()
		},
		"restored dump": func(server *testenv.Postgres) string {
			server.RunProgram("pg_dump", "--format", "custom", "--file", "dump", "lodestone")
			server.RunProgram("pg_restore", "--clean", "--dbname", "lodestone", "dump")
			return server.GetURL()
		},
	}
	for name, changeTimeline := range changes {
		t.Run(name, func(t *testing.T) {
			server, config := createStore(t)
			s := acquireStore(t, config)
			requireNoError(t, errors.Join(putValue(s, "part-a", "1"), s.Close()))
			other := buildConfig(t, changeTimeline(server))
			other.Lease = MinLease
			requireLossTerm(t, acquireStore(t, other), s.term.number)
		})
	}
}

// The replica has all of the first holder's term, and nothing of the next one.
func TestHolderThatMayHaveMissedATermVerifiesNoTimeline(t *testing.T) {
	server, config := createStore(t)
	config.Lease = MinLease
	first := acquireStore(t, config)
	requireNoError(t, first.Close())
	replica := server.StartReplica(false)
	replica.Crash()
	second := acquireStore(t, buildConfig(t, server.GetURL()))
	requireNoError(t, errors.Join(putValue(second, "part-a", "1"), second.Close()))
	server.Crash()
	replica.Start()
	replica.Promote()
	config.URL = replica.GetURL()
	requireLossTerm(t, acquireStore(t, config), first.term.number)
}

func TestPromotionOfALaggingReplicaIsOneLoss(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), s.Close()))
	replica, sharedTerm := server.StartReplica(false), s.term.number
	replica.Crash()
	config.URL = server.GetURL(replica)
	s = acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "2"))
	witness := buildConfig(t, config.URL)
	pollOnce(t, witness)
	requireNoError(t, s.Close())
	server.Crash()
	replica.Start()
	replica.Promote()
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, sharedTerm)
	requireNoError(t, s.Close())
	requireLossTerm(t, acquireStore(t, witness), sharedTerm)
}

func TestEachDaemonNoticesALowerCommit(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	restoreEarlierCommit(server)
	requireError(t, putValue(s, "part-a", "2"), rowstore.ErrUnavailable)
	requireNoError(t, s.Close())
	s = acquireStore(t, config)
	requireLossTerm(t, s, s.term.number-1)

	// Only the standby knows the lost commit, and it returns after a new daemon has taken over.
	witness := buildConfig(t, server.GetURL())
	requireNoError(t, putValue(s, "part-a", "3"))
	pollOnce(t, witness)
	requireNoError(t, s.Close())
	restoreEarlierCommit(server)
	unaware := buildConfig(t, server.GetURL())
	s = acquireStore(t, unaware)
	requireLossTerm(t, s, s.term.number-2)
	waitForRenewal(server)
	pollOnce(t, witness)
	renewal, err := unaware.openSession(t.Context())
	requireNoError(t, err)
	defer renewal.close()
	err = renewal.QueryRow(context.Background(), renewLease, s.term.number, s.term.id, 0, 1).Scan(nil)
	if !isNoRows(err) {
		t.Fatalf("error of a renewal after the loss = %v, expected no row", err)
	}
	requireNoError(t, s.Close())
	requireLossTerm(t, acquireStore(t, unaware), s.term.number)
}

func TestCommitThatARestartShowsWithoutItsReplicaIsNoLoss(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(true)
	config.URL = server.GetURL(replica)
	s, witness := acquireStore(t, config), buildConfig(t, config.URL)
	requireNoError(t, putValue(s, "part-a", "1"))
	waitForRenewal(server)
	replica.Crash()
	result := make(chan error, 1)
	go func() { result <- putValue(s, "part-a", "2") }()
	server.WaitForRow(selectWaitingCommit)
	server.Crash()
	requireError(t, <-result, rowstore.ErrUnavailable)
	requireNoError(t, s.Close())
	server.Start()
	server.WaitForRow("SELECT FROM lodestone_log WHERE commit_count = 2")
	pollOnce(t, witness)

	// The next restart shows a term that the replica lacks too.
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, err := Acquire(ctx, config)
		result <- err
	}()
	server.WaitForRow("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	cancel()
	requireError(t, <-result, context.Canceled)
	server.Crash()
	server.Start()
	server.WaitForRow("SELECT FROM lodestone_host WHERE term = 3")
	pollOnce(t, witness)

	server.Crash()
	replica.Start()
	replica.Promote()
	pollOnce(t, witness)
	s = acquireStore(t, config)
	requireValue(t, s, "part-a", "1")
	requireLossTerm(t, s, 0)
}

func TestStandbyNoticesTheLossOfAReplicatedCommit(t *testing.T) {
	server, config := createStore(t)
	server.StartReplica(true)
	s, witnessConfig := acquireStore(t, config), buildConfig(t, server.GetURL())
	witness := &standby{config: &witnessConfig, file: &positionFile{config: &witnessConfig}}
	defer witness.disconnect()
	poll := func() {
		_, err := witness.poll(t.Context())
		requireNoError(t, err)
	}
	poll()
	requireNoError(t, putValue(s, "part-a", "1"))
	poll()
	restoreEarlierCommit(server)
	poll()
	if lossTerm := server.QueryInteger("SELECT loss_term FROM lodestone_host"); lossTerm != s.term.number {
		t.Fatalf("loss term = %d, expected %d", lossTerm, s.term.number)
	}
}

func TestStandbyThatReturnsAfterARestoreBeginsNoSecondGap(t *testing.T) {
	server, config := createStore(t)
	runTerm := func() *Store {
		s := acquireStore(t, config)
		requireNoError(t, s.Close())
		return s
	}
	dumpedTerm := runTerm().term.number
	server.RunProgram("pg_dump", "--format", "custom", "--file", "dump", "lodestone")
	runTerm()
	s, witness := acquireStore(t, config), buildConfig(t, server.GetURL())
	pollOnce(t, witness)
	requireNoError(t, s.Close())
	server.RunProgram("pg_restore", "--clean", "--dbname", "lodestone", "dump")
	requireLossTerm(t, runTerm(), dumpedTerm)
	requireLossTerm(t, acquireStore(t, witness), dumpedTerm)
}

func TestAcceptedProcessOutwaitsARefusalAndARestore(t *testing.T) {
	server, config := createStore(t)
	requireNoError(t, acquireStore(t, config).Close())
	for _, fault := range [][2]string{
		{"ALTER ROLE lodestone NOLOGIN", "ALTER ROLE lodestone LOGIN"},
		{"ALTER TABLE lodestone_log RENAME TO other", "ALTER TABLE other RENAME TO lodestone_log"},
	} {
		server.Execute(fault[0])
		// The process ends the wait at its third connection, so it has seen the fault twice.
		ctx, cancel := context.WithCancel(t.Context())
		var connectionCount atomic.Int64
		waiting := config
		waiting.GetPassword = func() (string, error) {
			if connectionCount.Add(1) == 3 {
				cancel()
			}
			return testenv.PostgresPassword, nil
		}
		_, err := Acquire(ctx, waiting)
		cancel()
		requireError(t, err, context.Canceled)
		server.Execute(fault[1])
	}
	server.Execute("ALTER TABLE lodestone_rows DROP CONSTRAINT lodestone_rows_pkey")
	s := &standby{config: &config, file: &positionFile{config: &config}, attemptedTerms: map[int64]*term{}}
	defer s.disconnect()
	if _, err := s.poll(t.Context()); err == nil || !errors.Is(classifyError(err), rowstore.ErrUnavailable) {
		t.Fatalf("error of a poll during a restore = %v, expected a passing one", err)
	}
}

func TestLastHolderWithoutItsSessionsLetsAStandbyGoFirst(t *testing.T) {
	server, config := createStore(t)
	var hasConnected atomic.Bool
	config.GetPassword = func() (string, error) {
		if hasConnected.Swap(true) {
			return "", errors.New("no descriptor is free")
		}
		return testenv.PostgresPassword, nil
	}
	pollOnce(t, config)
	if s := acquireStore(t, buildConfig(t, server.GetURL())); s.term.number != 2 {
		t.Fatalf("term = %d, expected 2", s.term.number)
	}
}
