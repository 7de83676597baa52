//go:build ignore

// It stores the intents of a mint of chosen IDs, which `wallet resume` then finishes.
// Usage: client WALLET_DIRECTORY COUNT FIRST_ID
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log"
	"os"
	"strconv"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	count, firstID := must(strconv.ParseUint(os.Args[2], 10, 32)), must(strconv.ParseUint(os.Args[3], 10, 32))
	key := must(fleet.LoadMintKey("fleet/mint-key.toml"))
	database := must(walletstore.Open(context.Background(), walletstore.Config{FS: vfs.OS, Directory: os.Args[1]}))
	must(database, database.LoadCatalog())
	store, digest := must(database.OpenStore(0)), sha256.Sum256([]byte(os.Args[2]))
	change := operation.Change{Started: &operation.Record{
		Kind: operation.KindMint, Time: time.Now(), RequestDigest: digest[:operation.DigestSize],
		ResultState: operation.ResultDue,
	}}
	labeler := coin.NewLabeler(store.Seed.DeriveFindKey())
	for id := firstID; id < firstID+count; id++ {
		version := coin.Version{Coin: coin.ID(id)}
		root := coin.ComputeRoot(version.Next(), store.Seed.DeriveTokens(version.Next(), fleet.ServerCount))
		signature := [64]byte(ed25519.Sign(key, coin.BuildMintMessage(database.FleetID, version.Coin, root)))
		change.Started.AddCoin(operation.Coin{Version: version})
		change.Entries = append(change.Entries, client.Entry{
			Kind: client.EntryIntent, Version: version, MintSignature: &signature, Memo: labeler.BuildMemo(version.Coin, 1),
		})
	}
	store.Commit([]operation.Change{change}, nil)
	must(0, store.Sync())
	must(0, database.Close())
}
