//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// nobodyID runs PostgreSQL, which refuses root.
	nobodyID         = 65534
	databasePassword = "audit-password-5c1e"
)

// database is a PostgreSQL primary with one synchronous replica.
type database struct {
	primary, replica *program
	directory, url   string
}

func createDatabase(name string, firstPort int) *database {
	d := &database{
		primary:   createProgram(name+"-postgres-0", firstPort),
		replica:   createProgram(name+"-postgres-1", firstPort+1),
		directory: createPath("postgres"),
		url: fmt.Sprintf("postgres://lodestone@127.0.0.1:%d,127.0.0.1:%d/lodestone?sslmode=disable",
			firstPort, firstPort+1),
	}
	requireNoError(os.Mkdir(d.directory, 0o700))
	requireNoError(os.Chown(d.directory, nobodyID, nobodyID))
	for _, p := range []*program{d.primary, d.replica} {
		p.userID = nobodyID
		p.environment = []string{"PGHOST=" + d.directory, fmt.Sprint("PGPORT=", p.ports[0]), "PGUSER=postgres"}
		p.arguments = []string{
			findPostgresProgram("postgres"), "-D", d.getDataDirectory(p), "-h", "127.0.0.1", "-k", d.directory,
			"-c", "synchronous_standby_names=*", "-c", "wal_retrieve_retry_interval=100ms",
			"-c", "wal_keep_size=512MB",
		}
	}
	requireValue(runPostgresProgram(d.primary, "initdb", "--pgdata", d.getDataDirectory(d.primary), "--locale", "C",
		"--username", "postgres"))
	// Replication uses TCP, so that a partition can interrupt it.
	rules := "local all all trust\nhost replication all 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"
	requireNoError(os.WriteFile(d.getDataDirectory(d.primary)+"/pg_hba.conf", []byte(rules), 0o600))
	startPostgres(d.primary)
	d.createReplica()
	requireValue(executeSQL(d.primary, "CREATE ROLE lodestone LOGIN PASSWORD '"+databasePassword+"'"))
	requireValue(executeSQL(d.primary, "CREATE DATABASE lodestone OWNER lodestone"))
	return d
}

// findPostgresProgram prefers the directory in which Debian installs the programs to PATH.
func findPostgresProgram(name string) string {
	paths := requireValue(filepath.Glob("/usr/lib/postgresql/*/bin/" + name))
	if len(paths) == 0 {
		return name
	}
	return slices.Max(paths)
}

func runPostgresProgram(target *program, name string, arguments ...string) ([]byte, error) {
	return runCommand(target.buildCommand(append([]string{findPostgresProgram(name)}, arguments...)...))
}

func executeSQL(target *program, statement string) (string, error) {
	output, err := runPostgresProgram(target, "psql", "--no-psqlrc", "-At", "-c", statement)
	return strings.TrimSpace(string(output)), err
}

func waitForTrue(target *program, query string) {
	requireWithin(time.Minute, query+" is true on "+target.name, func() bool {
		output, _ := executeSQL(target, query)
		return output == "t"
	})
}

func startPostgres(target *program) {
	target.start()
	waitForTrue(target, "SELECT true")
}

func (d *database) getDataDirectory(target *program) string {
	return filepath.Join(d.directory, target.name)
}

func (d *database) waitForReplica() {
	waitForTrue(d.primary, "SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync' "+
		"AND state = 'streaming'")
}

// writeBaseBackup writes a copy of the primary that starts as its replica.
func (d *database) writeBaseBackup(directory string) {
	requireNoError(os.RemoveAll(directory))
	requireValue(runPostgresProgram(d.primary, "pg_basebackup", "--pgdata", directory, "--write-recovery-conf",
		"--checkpoint", "fast", "--no-manifest", "--host", "127.0.0.1"))
}

// createReplica replaces the data of the stopped replica, and starts it.
func (d *database) createReplica() {
	d.writeBaseBackup(d.getDataDirectory(d.replica))
	d.replica.start()
	d.waitForReplica()
}

// promoteReplica reports whether the replica became the primary. The stopped former primary becomes its replica.
func (d *database) promoteReplica() bool {
	d.primary, d.replica = d.replica, d.primary
	output := requireValue(executeSQL(d.primary, "SELECT pg_promote()"))
	d.createReplica()
	return output == "t"
}
