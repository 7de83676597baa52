//go:build linux

// Package scripts_test runs testdata/SUBJECT/NAME.txtar: scripts that show one fixed bug each on the lodestone binary.
// Package fleetscript documents their commands. A script that needs root or takes minutes is in test/cases.
package scripts_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/testenv/fleetscript"
)

// coresPerScript is what a fleet needs, so that short timeouts end only in the outages that a script causes.
const coresPerScript = 4

func init() { testenv.WaitForFleetSlot() }

func TestScripts(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "lodestone")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "example.com/lodestone/cmd/lodestone")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build lodestone: %v\n%s", err, output)
	}
	subjects, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerScript))
	for _, subject := range subjects {
		t.Run(subject.Name(), func(t *testing.T) {
			t.Parallel()
			params := fleetscript.NewParams(filepath.Join("testdata", subject.Name()), binary)
			createFleet := params.Setup
			params.Setup = func(env *testscript.Env) error {
				slots <- struct{}{}
				env.Defer(func() { <-slots })
				return createFleet(env)
			}
			testscript.Run(t, params)
		})
	}
}
