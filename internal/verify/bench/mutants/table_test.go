package main

import (
	"testing"

	"example.com/lodestone/internal/verify/overlay"
)

func TestEveryMutantHasAMarker(t *testing.T) {
	t.Chdir("../../../..")
	markers, err := overlay.FindMarkers(".")
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range mutants {
		if _, err := markers.Write(t.TempDir(), []string{m.markerName}); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
