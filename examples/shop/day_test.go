//go:build unix

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/testenv"
)

func init() {
	testenv.EnterPrivateNetwork()
	testenv.WaitForFleetSlot()
}

func TestDayPrintsTheOutputInTheReadme(t *testing.T) {
	o := options{program: filepath.Join(t.TempDir(), "lodestone"), databaseURL: testenv.StartPostgres(t).GetURL()}
	build := exec.Command("go", "build", "-o", o.program, "example.com/lodestone/cmd/lodestone")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Setenv("LODESTONE_DATABASE_PASSWORD", testenv.PostgresPassword)
	var output strings.Builder
	if err := runDay(t.Context(), o, &output); err != nil {
		t.Fatalf("%v\noutput:\n%s", err, &output)
	}
	readme, err := os.ReadFile("README.md")
	if err != nil || !strings.Contains(string(readme), "```text\n"+output.String()+"```") {
		t.Errorf("README.md (read error %v) lacks the output:\n%s", err, &output)
	}
}
