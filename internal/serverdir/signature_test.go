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
	current, secrets, err := fleet.Generate(addresses)
	if err != nil {
		t.Fatal(err)
	}
	first, firstErr := current.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey()))
	second, secondErr := current.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey()))
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	records := SignatureRecords{Directory: t.TempDir(), DataDirectory: t.TempDir()}
	for index, step := range []struct {
		proposal *fleet.Succession
		expected error
	}{{first, nil}, {second, fleet.ErrFork}, {first, nil}} {
		signed, err := records.Sign(current, secrets.Identities[0], step.proposal)
		if !errors.Is(err, step.expected) || (signed == nil) == (err == nil) {
			t.Errorf("step %d: result %v with error %v, expected error %v", index, signed, err, step.expected)
		}
	}
}
