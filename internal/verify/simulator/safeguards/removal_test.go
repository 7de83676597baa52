package main

import (
	"maps"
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
