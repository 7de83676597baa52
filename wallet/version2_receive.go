package wallet

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/walletstore"
)

// lacksRequestDigest reports whether operation is a receive without a key from data of version 1 or 2, which no repeat can find.
func lacksRequestDigest(operation *walletstore.Operation) bool {
	return operation.Kind == walletstore.KindReceive && len(operation.RequestDigest) == 0
}

// addRequestDigests gives each pending receive that lacks a digest that of its payment, while the intents still
// have all its spend tokens. The versions alone are public, so they must not identify a repeat.
func (w *Wallet) addRequestDigests() error {
	if w.Err() != nil || len(w.client.ListIntentVersions()) == 0 {
		return nil
	}
	operations, _ := w.store.ListUnreportedOperations() // A damaged history must not keep a host from opening.
	for _, operation := range operations {
		if !lacksRequestDigest(operation) {
			continue
		}
		offers := w.client.ListPendingOffers(operation.ListOpenVersions())
		if len(offers) < len(operation.Coins) || slices.ContainsFunc(offers, func(offer client.Offer) bool { return len(offer.Tokens) == 0 }) {
			continue
		}
		request := requestIdentity{kind: operation.Kind, parameters: buildPayment(w.Fleet().ID, offers).body}
		if err := w.store.SetRequestDigest(operation.ID, request.buildOperation().RequestDigest); err != nil {
			return err
		}
	}
	return nil
}
