package serverdir

import (
	"errors"
	"testing"

	"example.com/lodestone/fleet"
)

func TestServerSignsOneProposalForEachSequence(t *testing.T) {
	addresses := make([]fleet.Addresses, fleet.ServerCount)
	for index := range addresses {
		addresses[index] = fleet.BuildAddresses("127.0.0.1", 20000+3*index)
	}
	current, _, err := fleet.Generate(addresses)
	if err != nil {
		t.Fatal(err)
	}
	first, firstErr := current.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey()))
	second, secondErr := current.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey()))
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	records := Records{Directory: t.TempDir(), DataDirectory: t.TempDir()}
	for index, step := range []struct {
		proposal *fleet.Succession
		expected error
	}{{first, nil}, {second, fleet.ErrFork}, {first, nil}} {
		if err := records.AddSignature(step.proposal); !errors.Is(err, step.expected) {
			t.Errorf("step %d: error %v, expected %v", index, err, step.expected)
		}
	}
}
