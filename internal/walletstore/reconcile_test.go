package walletstore

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// The commit with the outcome of the mint is lost. Coin 1 has lost its intent too, and coin 3 has not moved.
func TestSalvagedMintKeepsTheCoinsThatTheWalletHasSent(t *testing.T) {
	mint, send := &Operation{ID: 1, Kind: KindMint, Key: "deposit"}, &Operation{ID: 2, Kind: KindSend}
	salvaged := &content{operations: []*Operation{mint, send}}
	for id := coin.ID(1); id <= 3; id++ {
		version := coin.Version{Coin: id}
		mint.AddCoin(OperationCoin{Version: version})
		if id > 1 {
			salvaged.entries = append(salvaged.entries, client.Entry{Kind: client.EntryIntent, Version: version})
		}
		if id < 3 {
			send.AddCoin(OperationCoin{Version: version.Next(), Status: StatusGone})
		}
	}
	salvaged.reconcile(&coin.Seed{}, replayEntries(&coin.Seed{}, slices.Values(salvaged.entries)))
	if counts := mint.StatusCounts; counts[StatusSaved] != 2 || counts[StatusOpen] != 1 || mint.BalanceChange != 2 {
		t.Errorf("the mint is %+v, expected 2 saved coins and 1 open one", mint)
	}
	if len(salvaged.entries) != 1 {
		t.Errorf("the entries are %+v, expected only the intent of coin 3", salvaged.entries)
	}
}
