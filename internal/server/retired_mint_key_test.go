package server

import (
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// The first half of the coins has signatures of a retired key, and the second half of the current one.
func TestMintOfARetiredKeyIsInvalidAndVoidsNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		coinCount coin.ID
		round     quorum.Round
	}{"datagrams": {4, 0}, "after abandoned votes": {4, 1}, "full transfer": {256, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const firstID = 100
			f := newWalletFleet(t, 1, time.Millisecond)
			retiredKey, currentKey := identityKeys[0], identityKeys[1]
			var offers []client.Offer
			for id := coin.ID(firstID); id < firstID+test.coinCount; id++ {
				key := currentKey
				if id < firstID+test.coinCount/2 {
					key = retiredKey
				}
				signature := ed25519.Sign(key, coin.BuildMintMessage(coin.FleetID{}, id, f.buildTree(id).Root()))
				offers = append(offers, client.Offer{Version: coin.Version{Coin: id}, MintSignature: (*[64]byte)(signature)})
				for _, driver := range f.drivers {
					driver.node.store.Put(id, replica.State{Report: quorum.Report{Round: test.round}})
				}
			}
			for _, driver := range f.drivers {
				driver.node.ApplySuccession(0, currentKey.Public().(ed25519.PublicKey), 0)
			}
			var results []client.TransferResult
			f.openWallet(nil).Receive(offers, 1, 10*time.Second, func(r []client.TransferResult, _ error) { results = r })
			f.waitUntil("the mint ends", 20*time.Second, func() bool { return len(results) == len(offers) })
			for index, result := range results {
				expected := client.OutcomeSaved
				if index < len(results)/2 {
					expected = client.OutcomeInvalid
				}
				if result.Outcome != expected {
					t.Fatalf("coin %d has outcome %v, expected %v", result.Coin, result.Outcome, expected)
				}
			}
		})
	}
}
