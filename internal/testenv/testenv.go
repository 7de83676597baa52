// Package testenv gives tests what they need from the machine: installed
// programs and private network namespaces. A test skips if the machine lacks
// one, unless $CI is set: then it fails.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// RequireProgram returns the path of the program name.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		skipUnlessCI(t, err)
	}
	return path
}

// RequireCommit requires a Git checkout whose history has commit.
func RequireCommit(t testing.TB, commit string) {
	t.Helper()
	if err := exec.Command(RequireProgram(t, "git"), "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		skipUnlessCI(t, fmt.Errorf("the test needs commit %s in the Git history: %w", commit, err))
	}
}

func skipUnlessCI(t testing.TB, cause error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI is set, so this test cannot be skipped: %v", cause)
	}
	t.Skip(cause)
}
