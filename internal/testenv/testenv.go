// Package testenv gives tests what they need from the machine: installed
// programs and private network namespaces. A test skips if the machine lacks
// one, unless $CI is set: then it fails.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

// BuildRelease returns a temporary directory with the source of release version and its binary, lodestone.
// It requires that the Git history of projectDirectory has the release.
func BuildRelease(t testing.TB, projectDirectory, version string) string {
	t.Helper()
	const missingCommitExitCode = 3
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), filepath.Join(projectDirectory, "scripts/build-release"), version, directory)
	output, err := build.CombinedOutput()
	if build.ProcessState.ExitCode() == missingCommitExitCode {
		skipUnlessCI(t, fmt.Errorf("the test needs release %s: %s", version, output))
	}
	if err != nil {
		t.Fatalf("build release %s: %v\n%s", version, err, output)
	}
	return directory
}

func skipUnlessCI(t testing.TB, cause error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI is set, so this test cannot be skipped: %v", cause)
	}
	t.Skip(cause)
}
