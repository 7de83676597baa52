package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// generateSuccession returns a fleet without running servers, before and after a replacement of its mint key.
func generateSuccession(t *testing.T) (first, successor *fleet.Fleet) {
	addresses := make([]fleet.Addresses, fleet.ServerCount)
	for index := range addresses {
		addresses[index] = fleet.BuildAddresses("127.0.0.1", 20000+3*index)
	}
	first, secrets, err := fleet.Generate(addresses)
	if err != nil {
		t.Fatal(err)
	}
	proposal := must(first.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey())))
	for _, key := range secrets.OperatorKeys {
		if err := proposal.AddSignatures(must(first.SignAsOperator(proposal, key))); err != nil {
			t.Fatal(err)
		}
	}
	return first, must(first.Apply(proposal))
}

func TestClosedWalletIgnoresAnOutdatedFleetFile(t *testing.T) {
	first, successor := generateSuccession(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "fleet.toml")
	created := must(wallet.Create(t.Context(), directory, successor, wallet.Options{}))
	if err := errors.Join(created.Close(), os.WriteFile(path, first.Encode(), 0o600)); err != nil {
		t.Fatal(err)
	}
	if w := openTestWallet(t, directory); !w.Fleet().MintKey.Equal(successor.MintKey) || must(fleet.Load(path)).GetSequence() != 1 {
		t.Errorf("the wallet has sequence %d and its file %d, expected 1 for both", w.Fleet().GetSequence(), must(fleet.Load(path)).GetSequence())
	}
}
