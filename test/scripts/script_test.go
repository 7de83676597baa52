//go:build linux

// Package scripts_test runs testdata/SUBJECT/NAME.txtar: scripts that show one fixed bug each on the lodestone binary.
// Package fleetscript documents their commands. A script that needs root or takes minutes is in test/cases.
package scripts_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/testenv/fleetscript"
)

func init() { testenv.EnterPrivateNetwork() }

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
	for _, subject := range subjects {
		t.Run(subject.Name(), func(t *testing.T) {
			t.Parallel()
			testscript.Run(t, fleetscript.NewParams(filepath.Join("testdata", subject.Name()), binary))
		})
	}
}
