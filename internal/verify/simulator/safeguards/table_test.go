package main

import (
	"testing"

	"example.com/lodestone/internal/verify/overlay"
)

// The removals themselves take too long for every test run, but an edit that no longer applies shows at once.
func TestEveryEditApplies(t *testing.T) {
	t.Chdir("../../../..")
	for _, s := range safeguards {
		if _, err := overlay.Write(t.TempDir(), s.edits); err != nil {
			t.Errorf("%s: %v", s.name, err)
		}
	}
}
