//go:build unix

package testenv

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// PostgresPassword is that of the role in [Postgres.GetURL], which owns its database and is no superuser.
	PostgresPassword = "test-password-7f3a"
	// nobodyID is the user and group of a server in a test that runs as root, which PostgreSQL refuses.
	nobodyID             = 65534
	firstPort, portCount = 8200, 700
	postgresTimeout      = 2 * time.Minute
)

// defaultSettings skip the syncs, since a test ends only processes. A killed server leaves nothing in /dev/shm.
var defaultSettings = []string{"fsync=off", "dynamic_shared_memory_type=mmap", "wal_retrieve_retry_interval=50ms"}

// Postgres is a PostgreSQL server on loopback, which ends with its test. It is for one goroutine.
type Postgres struct {
	// Port does not change at a restart.
	Port int

	t testing.TB
	// directory holds the data directory, the log and the socket of the superuser.
	directory, programDirectory string
	settings                    []string
	// exited is closed when process has ended. Both are nil while the server is stopped.
	process *os.Process
	exited  chan struct{}
}

// StartPostgres starts a new server with an empty database. Each of settings has the form name=value.
func StartPostgres(t testing.TB, settings ...string) *Postgres {
	t.Helper()
	p := newPostgres(t, settings)
	p.RunProgram("initdb", "--pgdata", "data", "--username", "postgres", "--no-sync", "--locale", "C",
		"--auth-local", "trust", "--auth-host", "scram-sha-256")
	p.Start()
	p.executeIn("postgres", "CREATE ROLE lodestone LOGIN PASSWORD '"+PostgresPassword+"'")
	p.executeIn("postgres", "CREATE DATABASE lodestone OWNER lodestone")
	return p
}

func newPostgres(t testing.TB, settings []string) *Postgres {
	t.Helper()
	p := &Postgres{t: t, programDirectory: FindPostgresPrograms(t), settings: settings}
	p.reservePort()
	var err error
	// Only root could enter a directory of t.TempDir, whose path may also be too long for a socket.
	p.directory, err = os.MkdirTemp("/tmp", "lodestone-postgres-")
	p.requireNoError(err)
	t.Cleanup(func() {
		p.Crash()
		if t.Failed() {
			t.Logf("end of the log of PostgreSQL on port %d:\n%s", p.Port, p.readLogEnd())
		}
		_ = os.RemoveAll(p.directory) // A backend that is still exiting may add a file.
	})
	if os.Geteuid() == 0 {
		p.requireNoError(os.Chown(p.directory, nobodyID, nobodyID))
	}
	return p
}

// FindPostgresPrograms returns their directory. It looks on PATH, and then where Debian installs them.
func FindPostgresPrograms(t testing.TB) string {
	t.Helper()
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // The pattern is valid.
	if path, err := exec.LookPath("initdb"); err == nil {
		paths = append(paths, path)
	}
	if len(paths) == 0 {
		skipUnlessCI(t, errors.New("the test needs PostgreSQL: initdb is neither on PATH nor in /usr/lib/postgresql"))
	}
	path, err := filepath.EvalSymlinks(paths[len(paths)-1])
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Dir(path)
}

func (p *Postgres) requireNoError(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatalf("PostgreSQL on port %d: %v", p.Port, err)
	}
}

func (p *Postgres) buildCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.programDirectory, name), arguments...)
	command.Dir, command.SysProcAttr = p.directory, buildChildAttributes()
	command.Env = []string{"PGHOST=" + p.directory, "PGPORT=" + strconv.Itoa(p.Port), "PGUSER=postgres"}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	}
	return command
}

// RunProgram runs a program of PostgreSQL, such as pg_dump, as the superuser and in a directory of p.
func (p *Postgres) RunProgram(name string, arguments ...string) {
	p.t.Helper()
	if output, err := p.buildCommand(name, arguments...).CombinedOutput(); err != nil {
		p.t.Fatalf("%s: %v\n%s", name, err, output)
	}
}

// Start starts the stopped server, and waits until it accepts connections.
func (p *Postgres) Start() {
	p.t.Helper()
	p.startProcess()
	p.waitUntilReady()
}

// reservePort selects a port that no fleet and no outgoing connection takes. The UDP socket keeps the servers of
// other tests from it, also while this one is stopped.
func (p *Postgres) reservePort() {
	p.t.Helper()
	for _, offset := range mathrand.Perm(portCount) {
		p.Port = firstPort + offset
		reservation, err := net.ListenPacket("udp", p.getAddress())
		if err != nil {
			continue
		}
		p.t.Cleanup(func() { _ = reservation.Close() }) // It has carried no data.
		if probe, err := net.Listen("tcp", p.getAddress()); err == nil {
			p.requireNoError(probe.Close())
			return
		}
	}
	p.t.Fatalf("none of the %d ports from %d is free", portCount, firstPort)
}

func (p *Postgres) getAddress() string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(p.Port))
}

func (p *Postgres) startProcess() {
	p.t.Helper()
	arguments := []string{"-D", "data", "-h", "127.0.0.1", "-p", strconv.Itoa(p.Port), "-k", p.directory}
	for _, setting := range slices.Concat(defaultSettings, p.settings) {
		arguments = append(arguments, "-c", setting)
	}
	log, err := os.Create(filepath.Join(p.directory, "log"))
	p.requireNoError(err)
	defer log.Close()
	command := p.buildCommand("postgres", arguments...)
	command.Stdout, command.Stderr = log, log
	p.requireNoError(command.Start())
	exited := make(chan struct{})
	p.process, p.exited = command.Process, exited
	go func() {
		_ = command.Wait() // The log has the cause.
		close(exited)
	}()
}

func (p *Postgres) waitUntilReady() {
	p.t.Helper()
	for deadline := time.Now().Add(postgresTimeout); ; {
		err := p.useConnection("postgres", func(context.Context, *pgx.Conn) error { return nil })
		if err == nil || time.Now().After(deadline) {
			p.requireNoError(err)
			return
		}
		select {
		case <-p.exited:
			p.t.Fatalf("PostgreSQL on port %d exited at its start", p.Port)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func (p *Postgres) readLogEnd() []byte {
	log, _ := os.ReadFile(filepath.Join(p.directory, "log")) // A server that never started has none.
	return log[max(0, len(log)-4000):]
}

// GetProcessID returns the ID of the parent of the running server's processes.
func (p *Postgres) GetProcessID() int { return p.process.Pid }

// Crash ends the server without a checkpoint, and without sending anything more to a replica.
func (p *Postgres) Crash() {
	if p.process != nil {
		_ = p.process.Signal(syscall.SIGQUIT) // It fails only if the server has exited.
		<-p.exited
	}
	p.process, p.exited = nil, nil
}

func (p *Postgres) useConnection(database string, use func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), postgresTimeout)
	defer cancel()
	settings := fmt.Sprintf("host=%s port=%d user=postgres dbname=%s sslmode=disable", p.directory, p.Port, database)
	connection, err := pgx.Connect(ctx, settings+" synchronous_commit=local")
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(ctx, connection)
}

func (p *Postgres) executeIn(database, statements string) {
	p.t.Helper()
	p.requireNoError(p.useConnection(database, func(ctx context.Context, connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, statements)
		return err
	}))
}

// Execute runs statements as the superuser, in the database of [Postgres.GetURL]. It waits for no replica.
func (p *Postgres) Execute(statements string) {
	p.t.Helper()
	p.executeIn("lodestone", statements)
}

// QueryInteger is Execute for a query whose result is one integer.
func (p *Postgres) QueryInteger(query string) (result int64) {
	p.t.Helper()
	p.requireNoError(p.useConnection("lodestone", func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query).Scan(&result)
	}))
	return result
}

// WaitForRow waits until query has a row.
func (p *Postgres) WaitForRow(query string) {
	p.t.Helper()
	deadline := time.Now().Add(postgresTimeout)
	for p.QueryInteger("SELECT count(*) FROM ("+query+") result") == 0 {
		if time.Now().After(deadline) {
			p.t.Fatalf("%s has no row after %v", query, postgresTimeout)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// GetURL returns the URL of the database, without [PostgresPassword], on p and then on others.
func (p *Postgres) GetURL(others ...*Postgres) string {
	var addresses []string
	for _, server := range append([]*Postgres{p}, others...) {
		addresses = append(addresses, server.getAddress())
	}
	return "postgres://lodestone@" + strings.Join(addresses, ",") + "/lodestone?sslmode=disable"
}

// StartReplica starts a streaming replica of p. With isSynchronous, p then acknowledges no commit without it.
func (p *Postgres) StartReplica(isSynchronous bool) *Postgres {
	p.t.Helper()
	replica := newPostgres(p.t, p.settings)
	name := "replica_" + strings.ToLower(rand.Text())
	p.RunProgram("pg_basebackup", "--pgdata", filepath.Join(replica.directory, "data"), "--write-recovery-conf",
		"--checkpoint", "fast", "--no-sync", "--no-manifest", "--dbname", "application_name="+name)
	replica.Start()
	state := "async"
	if isSynchronous {
		p.RequireReplica(name)
		state = "sync"
	}
	p.WaitForRow(fmt.Sprintf("SELECT FROM pg_stat_replication WHERE application_name = '%s' AND state = 'streaming' "+
		"AND sync_state = '%s'", name, state))
	return replica
}

// RequireReplica makes each later commit of p wait for the replica with the application name.
func (p *Postgres) RequireReplica(name string) {
	p.t.Helper()
	p.Execute("ALTER SYSTEM SET synchronous_standby_names = " + name)
	p.Execute("SELECT pg_reload_conf()")
	p.WaitForRow("SELECT WHERE current_setting('synchronous_standby_names') <> ''")
	p.Execute("CHECKPOINT") // The setting takes effect when the checkpointer has read it.
}

// Promote makes the replica p a primary.
func (p *Postgres) Promote() {
	p.t.Helper()
	if p.QueryInteger("SELECT pg_promote()::integer") != 1 {
		p.t.Fatalf("PostgreSQL on port %d was not promoted", p.Port)
	}
}
