package simulator

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// checkRejections requires that each intent that entries give up can no longer win.
func (c *checker) checkRejections(a *wallet, entries []client.Entry) {
	for _, entry := range entries {
		if entry.Kind != client.EntryRejected {
			continue
		}
		if entry.IsInvalid {
			c.observeInvalidIntent(a, a.findLatestIntent(entry.Version))
		} else if _, isSpent := c.findSavedSuccessor(entry.Version); !isSpent {
			c.world.fail(ErrSafety, "%v counts %v as taken, but no later generation was saved", a.index, entry.Version)
		}
	}
}

func (a *wallet) findLatestIntent(spent coin.Version) (intent client.Entry) {
	for _, entry := range slices.Concat(a.batches...) {
		if entry.Kind == client.EntryIntent && entry.Version == spent {
			intent = entry
		}
	}
	return intent
}

// observeInvalidIntent requires that the offer of intent was not valid, and never wins. It skips the offer of a
// version that was not saved yet, which only a dishonest payer makes: that payer can save it, and replay the ballots.
func (c *checker) observeInvalidIntent(a *wallet, intent client.Entry) {
	w, spent := c.world, intent.Version
	history, payee := &c.coins[getCoinIndex(spent.Coin)], deriveOwnership(w.layout.Size, a.index, spent.Next())
	w.coverage[pathInvalidPayment]++
	isValid := intent.MintSignature != nil && *intent.MintSignature == *payee.signMint()
	if spent.Generation > 0 {
		saved, isSaved := history.findSaved(spent.Generation)
		if !isSaved || saved.at >= a.offeredAt[spent] {
			return
		}
		payer := c.findOwner(spent.Coin, saved.record)
		isValid = payer != nil && slices.Equal(payer.tokens, intent.Tokens)
	}
	if _, isSpent := c.findSavedSuccessor(spent); isValid && !isSpent {
		w.fail(ErrSafety, "%v counts a valid offer of %v as invalid", a.index, spent)
	}
	record := quorum.Record{Generation: spent.Generation + 1, Tag: coin.BuildTag(payee.tree.Root(), intent.Memo)}
	history.invalid = append(history.invalid, record)
	c.checkInvalidRecordsAreNotSaved(spent.Coin)
}

func (c *checker) checkInvalidRecordsAreNotSaved(id coin.ID) {
	history := &c.coins[getCoinIndex(id)]
	for _, saved := range history.saved {
		if slices.Contains(history.invalid, saved.record) {
			c.world.fail(ErrSafety, "coin %d is saved as %s, which its wallet has given up as invalid",
				id, c.describeRecord(id, saved.record))
		}
	}
}
