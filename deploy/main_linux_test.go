// Package deploy_test runs docs/runbook.md, runs servers on machines as
// operators set them up, and checks the files of this directory.
package deploy_test

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

// binaryVariable names the lodestone binary under test. Without it, TestMain builds one.
const binaryVariable = "LODESTONE_TEST_BINARY"

var binaryPath = os.Getenv(binaryVariable)

func TestMain(m *testing.M) {
	if binaryPath == "" {
		directory, err := os.MkdirTemp("", "lodestone-deploy-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		binaryPath = filepath.Join(directory, "lodestone")
		output, err := exec.Command("go", "build", "-o", binaryPath, "../cmd/lodestone").CombinedOutput()
		// Other users and the tests' child processes run the binary too.
		if err = errors.Join(err, os.Chmod(directory, 0o755), os.Chmod(binaryPath, 0o755), os.Setenv(binaryVariable, binaryPath)); err != nil {
			log.Panicf("build: %v\n%s", err, output)
		}
	}
	m.Run()
}

// runInParallel is t.Parallel for a test that runs a fleet or a compiler.
func runInParallel(t *testing.T) {
	t.Parallel()
	t.Cleanup(testenv.WaitForFleetSlot())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(scriptTimeout); !isSatisfied(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v, expected that %s", scriptTimeout, description)
		}
	}
}
