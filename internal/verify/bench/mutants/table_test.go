package main

import (
	"testing"

	"example.com/lodestone/internal/verify/overlay"
)

func TestEveryEditMatchesTheSource(t *testing.T) {
	t.Chdir("../../../..")
	for _, m := range mutants {
		if _, err := overlay.Write(t.TempDir(), m.edits); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
