package wallet

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// CountStoredTokens returns the number of spend tokens in the stored entries.
func (w *Wallet) CountStoredTokens() (count int) {
	entries, _ := w.store.ReadEntries()
	for entry := range entries {
		count += len(entry.Tokens)
	}
	return count
}

// StorePartialReceive stores a receive of payment as version 2 of the data did if only the first coin was new.
func (w *Wallet) StorePartialReceive(payment *Payment, key string) error {
	digest := sha256.Sum256(payment.body)
	w.store.AddOperation(walletstore.Operation{Kind: walletstore.KindReceive, Key: key, RequestDigest: digest[:operation.DigestSize]},
		[]walletstore.OperationCoin{{Version: payment.getVersion(0), Status: walletstore.StatusSaved}})
	return w.store.Sync()
}

// StoreIntentWithoutOperation stores an intent for the first coin of payment that no open operation has, as version 2 of the data could.
func (w *Wallet) StoreIntentWithoutOperation(payment *Payment) error {
	offer := payment.buildOffers()[0]
	w.operations.Append([]client.Entry{{Kind: client.EntryIntent, Version: offer.Version, Tokens: offer.Tokens}}, nil)
	return w.store.Sync()
}

// FillBacklog fills the empty backlog of w's host, until empty is called.
func (w *Wallet) FillBacklog() (empty func(), err error) {
	limiter := &w.host.connection.Limiter
	return func() { limiter.Complete(int(capacity.TransferLimit)) }, limiter.Reserve(int(capacity.TransferLimit), capacity.TransferLimit)
}

// GetSeed returns the seed.
func (w *Wallet) GetSeed() *coin.Seed { return &w.store.Seed }

// StoreReceiveWithoutDigest stores a pending receive of payment without a key, as version 2 of the data did.
// The coins before firstOpenIndex are saved. The wallet must be reopened.
func (w *Wallet) StoreReceiveWithoutDigest(payment *Payment, firstOpenIndex int) error {
	change := operation.Change{Started: &operation.Record{Kind: operation.KindReceive, ResultState: operation.ResultDue}}
	for index, offer := range payment.buildOffers() {
		item := operation.Coin{Version: offer.Version, Status: operation.StatusSaved}
		if index >= firstOpenIndex {
			item.Status = operation.StatusOpen
			change.Entries = append(change.Entries, client.Entry{Kind: client.EntryIntent, Version: offer.Version, Tokens: offer.Tokens})
		}
		change.Started.AddCoin(item)
	}
	w.store.Commit([]operation.Change{change}, nil)
	return w.store.Sync()
}

// StoreMint stores a mint with idempotencyKey that has chosen the lowest count free IDs, and has sent no ballot.
// The wallet must be reopened.
func (w *Wallet) StoreMint(ctx context.Context, key ed25519.PrivateKey, count int, idempotencyKey string) error {
	ids, err := w.findMintIDs(ctx, make([]coin.Value, count))
	digest := sha256.Sum256(fmt.Append(nil, count))
	record := &operation.Record{Kind: operation.KindMint, Key: idempotencyKey, RequestDigest: digest[:operation.DigestSize]}
	if idempotencyKey == "" {
		record.ResultState = operation.ResultDue
	}
	change := operation.Change{Started: record}
	for _, offer := range w.signMints(key, ids) {
		record.AddCoin(operation.Coin{Version: offer.Version})
		intent := client.Entry{Kind: client.EntryIntent, Version: offer.Version, MintSignature: offer.MintSignature}
		change.Entries = append(change.Entries, intent)
	}
	w.store.Commit([]operation.Change{change}, nil)
	return errors.Join(err, w.store.Sync())
}

// HoldKey makes a new send with key wait for its approval until release is called, which refuses it.
func (w *Wallet) HoldKey(key string) (release func()) {
	started := w.operations.Start(operation.Request{Kind: operation.KindSend, Key: key}, nil)
	started.Step(0)
	return func() { started.Abort(ErrClosed) }
}

// ExportAccount returns the backup of a hosted wallet, as earlier releases did.
func (w *Wallet) ExportAccount() ([]byte, error) {
	var text bytes.Buffer
	err := writeBackup(w.store.Export(context.Background(), false), w.Fleet(), &text, BackupOptions{})
	return text.Bytes(), err
}

// StoreCoins stores count coins of value 1 from the ID first on, and tells no server. The wallet must be reopened.
func (w *Wallet) StoreCoins(first coin.ID, count int) error {
	entries := make([]client.Entry, count)
	for index := range entries {
		version := coin.Version{Coin: first + coin.ID(index), Generation: 1}
		entries[index] = client.Entry{Kind: client.EntrySaved, Version: version}
	}
	w.operations.Append(entries, nil)
	return w.store.Sync()
}

// SumStoredBalanceChanges returns the sum of the history's balance changes, which no limit caps.
func (w *Wallet) SumStoredBalanceChanges() (sum int64) {
	for record, err := range w.store.ListOperations(0, true) {
		if err != nil {
			panic(err)
		}
		sum += record.BalanceChange
	}
	return sum
}
