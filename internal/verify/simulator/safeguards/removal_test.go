package main

import (
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.com/lodestone/internal/verify/overlay"
)

// The removals themselves take too long for every test run, but a marker that no longer applies shows at once.
func TestEveryMarkerAppliesAndIsListed(t *testing.T) {
	t.Chdir("../../../..")
	markers, err := overlay.FindMarkers(".")
	if err != nil {
		t.Fatal(err)
	}
	unlisted := maps.Clone(markers)
	for _, r := range listRemovals() {
		if _, err := markers.Write(t.TempDir(), r.markerNames); err != nil {
			t.Errorf("removals.txt: %s: %v", r.name, err)
		}
		for _, name := range r.markerNames {
			delete(unlisted, name)
		}
	}
	for name := range unlisted {
		// The benchmark's mutants command applies the markers with this prefix.
		if !strings.HasPrefix(name, "bench-") {
			t.Errorf("marker %s is not in removals.txt", name)
		}
	}
}

// A renamed test or trace would make its removal look unnoticed.
func TestEveryListedTestExists(t *testing.T) {
	t.Chdir("../../../..")
	sources := map[string]string{}
	for _, r := range listRemovals() {
		if sources[r.testPackage] == "" {
			sources[r.testPackage] = readPackageSource(t, r.testPackage)
		}
		function, subtest, _ := strings.Cut(r.test, "/")
		expected := "func " + function + "("
		if function == "TestTraces" {
			expected = strconv.Quote(subtest)
		}
		if r.test != "" && !strings.Contains(sources[r.testPackage], expected) {
			t.Errorf("removals.txt: %s: package %s has no test %s", r.name, r.testPackage, r.test)
		}
	}
}

func readPackageSource(t *testing.T, directory string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, "*.go")) // The pattern is well formed.
	var source strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		source.Write(content)
	}
	return source.String()
}
