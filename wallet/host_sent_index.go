package wallet

import (
	"log/slog"
	"slices"
	"sync"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// sentIndex finds the hosted wallet that has sent a coin, so that a claim inside the host needs no check.
// It is a hint in memory: the scheduled checks notice every claim that it misses. It is safe for concurrent use.
type sentIndex struct {
	mutex sync.Mutex
	// payers maps a sent coin to the number of its wallet.
	payers map[coin.ID]uint32
}

// applyEntries follows entries of the wallet number. It returns, by payer, the versions that they claim.
func (x *sentIndex) applyEntries(number uint32, entries []client.Entry) (claims map[uint32][]coin.Version) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for index := range entries {
		switch entry := &entries[index]; entry.Kind {
		case client.EntrySent:
			x.payers[entry.Version.Coin] = number
		case client.EntrySpent, client.EntryAdopted:
			if x.payers[entry.Version.Coin] == number {
				delete(x.payers, entry.Version.Coin)
			}
		case client.EntrySaved:
			payer, isSent := x.payers[entry.Version.Coin]
			delete(x.payers, entry.Version.Coin)
			if !isSent || payer == number {
				continue
			}
			if claims == nil {
				claims = map[uint32][]coin.Version{}
			}
			spent := coin.Version{Coin: entry.Version.Coin, Generation: entry.Version.Generation - 1}
			claims[payer] = append(claims[payer], spent)
		default:
		}
	}
	return claims
}

// addWallet adds the coins that w, which has just been loaded, may have sent in an earlier process.
func (x *sentIndex) addWallet(w *Wallet) {
	ids := w.client.ListSentIDs()
	if len(ids) == 0 {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range ids {
		if _, exists := x.payers[id]; !exists {
			x.payers[id] = w.store.GetNumber()
		}
	}
}

// accountDriver implements client.Driver for an account.
type accountDriver struct {
	clientDriver
	wallet *Wallet
}

// Append stores entries, and then tells the payers of the coins that they save.
func (a accountDriver) Append(entries []client.Entry, done func(error)) {
	w := a.wallet
	claims := w.host.sentCoins.applyEntries(w.store.GetNumber(), entries)
	if slices.ContainsFunc(entries, func(entry client.Entry) bool { return entry.Kind == client.EntrySent }) {
		w.sendCount++
	}
	w.operations.Append(entries, done)
	for payer, versions := range claims {
		go w.host.recordClaims(payer, versions) // The caller holds the payee's lock.
	}
}

// recordClaims removes versions, which another account has saved, from the wallet number.
func (h *Host) recordClaims(number uint32, versions []coin.Version) {
	payer, err := h.loadWalletInService(number)
	if payer != nil {
		payer.client.RecordClaims(versions)
	} else if err != nil && !h.isClosing() && h.Err() == nil {
		slog.Warn("a hosted wallet did not load, so it notices a claim only at its next check", "error", err)
	}
}
