package deploy_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/lodestone/internal/testenv"
)

var relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]+)[)#]`)

// The archive holds the files of HEAD, not those of the working tree.
func TestReleaseArchiveHasTheTargetOfEveryLink(t *testing.T) {
	runInParallel(t)
	testenv.RequireProgram(t, "git")
	if _, err := os.Stat("../.git"); err != nil {
		t.Skip("the test needs a Git checkout")
	}
	directory := t.TempDir()
	release := exec.CommandContext(t.Context(), "sh", "-ec", `OUTPUT_DIRECTORY=$0 ../scripts/release linux/arm64; cd "$0"; tar -xf *.tar.gz --strip-components 1`, directory)
	if output, err := release.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	requireSubstring(t, readFile(t, filepath.Join(directory, "CHANGELOG.md")), "### Upgrade")
	topPages, topErr := filepath.Glob(filepath.Join(directory, "*.md"))
	otherPages, otherErr := filepath.Glob(filepath.Join(directory, "*", "*.md"))
	requireNoError(t, errors.Join(topErr, otherErr))
	for _, page := range append(topPages, otherPages...) {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), link[1])); err != nil {
				t.Errorf("%s links to %s, which scripts/release does not archive", filepath.Base(page), link[1])
			}
		}
	}
}
