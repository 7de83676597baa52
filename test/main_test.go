//go:build unix

// Package test runs the lodestone binary as fleets of 25 server processes, and
// checks the protocol's promises from outside: through wallets, raw frames and a proxy.
package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

// longTimeout bounds every step that is expected to succeed.
const longTimeout = 60 * time.Second

// binaryVariable passes the built binary to the tests that run in a child process.
const binaryVariable = "LODESTONE_TEST_BINARY"

var scratchDirectory, binaryPath string

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) (err error) {
	if scratchDirectory, err = os.MkdirTemp("", "lodestone-test-"); err != nil {
		return err
	}
	defer os.RemoveAll(scratchDirectory)
	if binaryPath = os.Getenv(binaryVariable); binaryPath == "" {
		binaryPath = filepath.Join(scratchDirectory, "lodestone")
		if output, err := exec.Command("go", "build", testenv.GetRaceFlag(), "-o", binaryPath, "example.com/lodestone/cmd/lodestone").CombinedOutput(); err != nil {
			return fmt.Errorf("build lodestone: %w\n%s", err, output)
		}
	}
	if err := os.Setenv(binaryVariable, binaryPath); err != nil {
		return err
	}
	raceErr := testenv.CollectRaceReports(func() {
		m.Run()
		err = closeIdleFleets()
	})
	return errors.Join(err, raceErr)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls condition until it returns nil, and fails with its last error after longTimeout.
func waitUntil(t testing.TB, condition func() error) {
	t.Helper()
	deadline := time.Now().Add(longTimeout)
	for err := condition(); err != nil; err = condition() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", longTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
