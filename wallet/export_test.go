package wallet

import "context"

// ReserveIDs does the part of Mint that precedes its intents.
func (w *Wallet) ReserveIDs(ctx context.Context, request MintRequest) (CoinID, error) {
	firstID, err := w.reserveIDs(ctx, request.KeyPath+mintCounterSuffix, request.Count)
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
