package wallet

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/admission"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// ReserveIDs does the part of Mint that precedes its intents.
func (w *Wallet) ReserveIDs(ctx context.Context, request MintRequest) (CoinID, error) {
	firstID, err := w.reserveIDs(ctx, request.KeyPath, request.Count)
	return CoinID(firstID), err
}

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
	return func() { limiter.Complete(int(admission.TransferLimit)) }, limiter.Admit(int(admission.TransferLimit), admission.TransferLimit)
}

// GetSeed returns the seed.
func (w *Wallet) GetSeed() *coin.Seed { return &w.store.Seed }

// StoreReceiveWithoutDigest stores a pending receive of payment without a key, as version 2 of the data did.
// The coins before firstOpenIndex are saved. The wallet must be reopened.
func (w *Wallet) StoreReceiveWithoutDigest(payment *Payment, firstOpenIndex int) error {
	change := operation.Change{Started: &operation.Record{Kind: operation.KindReceive, ReportState: operation.ReportDue}}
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

// MintReservedID does the part of Mint that follows ReserveIDs, for one coin.
func (w *Wallet) MintReservedID(ctx context.Context, key ed25519.PrivateKey, id CoinID) error {
	request := operation.Request{Kind: operation.KindMint, Key: fmt.Sprint(id), Offers: w.signMints(key, coin.ID(id), 1)}
	_, err := (&call{wallet: w, coinCount: 1}).runTransfer(ctx, request, nil)
	return err
}

// HoldKey makes a new send with key wait for its approval until release is called, which refuses it.
func (w *Wallet) HoldKey(key string) (release func()) {
	started := w.operations.Start(operation.Request{Kind: operation.KindSend, Key: key}, nil)
	started.Step(0)
	return func() { started.Abort(ErrClosed) }
}

// CountMintVotes returns the number of servers that show a vote for a mint of id.
func (w *Wallet) CountMintVotes(ctx context.Context, id CoinID) (int, error) {
	statuses, err := watchClaims(ctx, w.client, []client.Claim{{Version: coin.Version{Coin: coin.ID(id)}}})
	if err != nil {
		return 0, err
	}
	return statuses[0].FindServers(client.ServerVoted).Len(), nil
}
