package server

import (
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

func TestMintAmongTheValueRangesNeedsARangeAndItsValue(t *testing.T) {
	f, key := newWalletFleet(t, 1, time.Millisecond), identityKeys[1]
	for _, driver := range f.drivers {
		driver.node.SetValueTable(coin.ValueTable{{First: coin.FirstRangeID, Last: coin.FirstRangeID + 2, Value: 50}})
		driver.node.ApplySuccession(0, key.Public().(ed25519.PublicKey), 0)
	}
	w := f.openWallet(nil)
	for offset, signedValue := range []coin.Value{50, 0, 20, 0, 50} {
		id := coin.FirstRangeID + coin.ID(offset)
		message := coin.BuildValuedMintMessage(coin.FleetID{}, id, f.buildTree(id).Root(), signedValue)
		offer := client.Offer{Version: coin.Version{Coin: id}, MintSignature: (*[64]byte)(ed25519.Sign(key, message))}
		var results []client.TransferResult
		w.Receive([]client.Offer{offer}, 1, 10*time.Second, func(r []client.TransferResult, _ error) { results = r })
		f.waitUntil("the mint ends", 20*time.Second, func() bool { return len(results) == 1 })
		expected := client.OutcomeInvalid
		if offset == 0 {
			expected = client.OutcomeSaved
		}
		if results[0].Outcome != expected {
			t.Errorf("coin %d with the value %d is %v, expected %v", id, signedValue, results[0].Outcome, expected)
		}
	}
}
