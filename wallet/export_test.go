package wallet

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/admission"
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
	w.store.AddOperation(walletstore.Operation{Kind: walletstore.KindReceive, Key: key, RequestDigest: digest[:requestDigestSize]},
		[]walletstore.OperationCoin{{Version: payment.getVersion(0), Status: walletstore.StatusSaved}})
	return w.store.Sync()
}

// StoreIntentWithoutOperation stores an intent for the first coin of payment that no open operation has, as version 2 of the data could.
func (w *Wallet) StoreIntentWithoutOperation(payment *Payment) error {
	offer := payment.buildOffers()[0]
	w.store.Append([]client.Entry{{Kind: client.EntryIntent, Version: offer.Version, Tokens: offer.Tokens}}, nil)
	return w.store.Sync()
}

// FillBacklog fills the empty backlog of w's host, until empty is called.
func (w *Wallet) FillBacklog() (empty func(), err error) {
	limiter := &w.host.connection.Limiter
	return func() { limiter.Complete(int(admission.TransferLimit)) }, limiter.Admit(int(admission.TransferLimit), admission.TransferLimit)
}

// GetSeed returns the seed.
func (w *Wallet) GetSeed() *coin.Seed { return &w.store.Seed }

// ReceiveWithoutDigest starts a receive of payment without a key, as version 2 of the data stored it. It takes the coins from firstOpenIndex on, and lists the others as saved.
func (w *Wallet) ReceiveWithoutDigest(ctx context.Context, payment *Payment, firstOpenIndex int) error {
	plan := planOffers(payment.buildOffers(), nil)
	for index := range firstOpenIndex {
		plan.coins[index].Status = walletstore.StatusSaved
	}
	c := change{operation: walletstore.Operation{Kind: walletstore.KindReceive, ReportState: walletstore.ReportDue}}
	_, _, err := w.runTransfer(ctx, c, payment.CoinCount(), func() (transferPlan, error) { return plan, nil })
	return err
}

// MintReservedID does the part of Mint that follows ReserveIDs, for one coin.
func (w *Wallet) MintReservedID(ctx context.Context, key ed25519.PrivateKey, id CoinID) error {
	version := coin.Version{Coin: coin.ID(id)}
	signature := ed25519.Sign(key, coin.BuildMintMessage(w.Fleet().ID, version.Coin, w.deriveRoot(version.Next())))
	plan := planOffers([]client.Offer{{Version: version, MintSignature: (*[ed25519.SignatureSize]byte)(signature)}}, nil)
	_, _, err := w.runTransfer(ctx, change{operation: walletstore.Operation{Kind: walletstore.KindMint}}, 1, func() (transferPlan, error) { return plan, nil })
	return err
}

// CountMintVotes returns the number of servers that show a vote for a mint of id.
func (w *Wallet) CountMintVotes(ctx context.Context, id CoinID) (int, error) {
	statuses, err := watchClaims(ctx, w.client, []client.Claim{{Version: coin.Version{Coin: coin.ID(id)}}})
	if err != nil {
		return 0, err
	}
	return statuses[0].FindServers(client.ServerVoted).Len(), nil
}
