package walletmodel_test

import (
	"fmt"
	"slices"

	"example.com/lodestone/wallet"
)

// request is a receive or a cancel, which the application may attempt any number of times.
type request struct {
	walletIndex int
	// key is empty for a receive that is retried only until its first final answer.
	key string
	// text is the payment of a receive, and nil for a cancel.
	text      []byte
	paymentID wallet.OperationID
	coins     []wallet.CoinID
	// price, unless it is 0, makes a receive pay change or a refund.
	price int
	// isForged means that text has wrong spend tokens.
	isForged bool
	// mayBeForgotten means that the coins may have moved on, and that the wallet's gap may hide this key.
	mayBeForgotten bool

	// id and outcomes hold what the wallet has answered, without the pending outcomes.
	id       wallet.OperationID
	outcomes map[wallet.CoinID]wallet.Outcome
}

func (r *request) String() string {
	return fmt.Sprintf("request %q of wallet %d (cancel %t, forged %t, %d coins)", r.key, r.walletIndex, r.isCancel(), r.isForged, len(r.coins))
}

func (r *request) isCancel() bool { return r.text == nil }
func (r *request) isFinal() bool  { return len(r.outcomes) == len(r.coins) }

// isSaved reports whether result has saved every coin of r.
func (r *request) isSaved(result wallet.TransferResult) bool {
	return len(result.Coins) == len(r.coins) && result.Saved == result.SumAmount()
}

// sharesKey reports whether other is r, or the request that r repeats under its key after a restore.
func (r *request) sharesKey(other *request) bool {
	return other == r || other != nil && r.key != "" && other.key == r.key
}

// paymentModel is the reference model of one payment: each coin goes to exactly one
// request, and every answer follows from which one that is.
type paymentModel struct {
	payerIndex int
	id         wallet.OperationID
	text       []byte
	coins      []wallet.CoinID
	requests   []*request
	// winners holds the request that reported each coin as saved. A restore does not clear it.
	winners map[wallet.CoinID]*request
	// owners holds the wallet that has each coin, once all requests are final.
	owners map[wallet.CoinID]int
	// isRestored holds the wallets that have lost their operations on this payment.
	isRestored [walletCount]bool
}

// recordAnswer checks what must hold while the winners are still unknown.
func (m *paymentModel) recordAnswer(r *request, result wallet.TransferResult) error {
	if !slices.EqualFunc(result.Coins, r.coins, func(item wallet.CoinOutcome, id wallet.CoinID) bool { return item.ID == id }) {
		return fmt.Errorf("the answer lists %v, expected coins %v", result.Coins, r.coins)
	}
	if r.id != 0 && (result.ID != r.id || !result.IsRepeat) && r.key != "" {
		return fmt.Errorf("the answer has ID %d and IsRepeat %t, expected a repeat of %d", result.ID, result.IsRepeat, r.id)
	}
	r.id = result.ID
	for _, item := range result.Coins {
		if earlier, isKnown := r.outcomes[item.ID]; isKnown && earlier != item.Outcome {
			return fmt.Errorf("coin %d is %s, and was %s", item.ID, item.Outcome, earlier)
		}
		// Without a key, only a final answer counts: until then, another request may continue the operation.
		if item.Outcome == wallet.OutcomePending || r.key == "" && result.Pending > 0 {
			continue
		}
		if r.outcomes[item.ID] = item.Outcome; item.Outcome != wallet.OutcomeSaved {
			continue
		}
		switch winner := m.winners[item.ID]; {
		case winner == nil:
			m.winners[item.ID] = r
		case r.sharesKey(winner):
		default:
			return fmt.Errorf("coin %d is saved, also by %v", item.ID, winner)
		}
	}
	return nil
}

// listAllowedOutcomes returns the final outcomes that r may have for coin id. There is one, except after a restore or for a forged payment.
func (m *paymentModel) listAllowedOutcomes(r *request, id wallet.CoinID) []wallet.Outcome {
	isOwner, winner := m.owners[id] == r.walletIndex, m.winners[id]
	switch {
	case r.isForged && isOwner:
		return []wallet.Outcome{wallet.OutcomeInvalid, wallet.OutcomeAlreadyReceived}
	case r.isForged:
		return []wallet.Outcome{wallet.OutcomeInvalid, wallet.OutcomeTaken}
	case !isOwner && r.mayBeForgotten:
		return []wallet.Outcome{wallet.OutcomeTaken, wallet.OutcomeUncertain}
	case !isOwner:
		return []wallet.Outcome{wallet.OutcomeTaken}
	case winner == nil && !m.isRestored[r.walletIndex]:
		return nil // The wallet got the coin, and no request says so.
	case r.sharesKey(winner):
		return []wallet.Outcome{wallet.OutcomeSaved}
	case r.isCancel() && m.isRestored[r.walletIndex] && (winner == nil || !winner.isCancel()):
		return []wallet.Outcome{wallet.OutcomeAlreadyReceived, wallet.OutcomeTaken}
	case r.isCancel() && !winner.isCancel():
		return []wallet.Outcome{wallet.OutcomeTaken}
	default:
		return []wallet.Outcome{wallet.OutcomeAlreadyReceived}
	}
}

// checkFinalAnswer compares the outcomes of r with the owners.
func (m *paymentModel) checkFinalAnswer(r *request) error {
	for _, id := range r.coins {
		if allowed := m.listAllowedOutcomes(r, id); !slices.Contains(allowed, r.outcomes[id]) {
			return fmt.Errorf("coin %d is %q, expected one of %v; wallet %d owns it, and the winner is %v", id, r.outcomes[id], allowed, m.owners[id], m.winners[id])
		}
	}
	return nil
}

// restoreWallet replaces each request of a wallet with a new one that has the same key and parameters.
func (m *paymentModel) restoreWallet(walletIndex int) {
	m.isRestored[walletIndex] = true
	for index, r := range m.requests {
		if r.walletIndex == walletIndex {
			replacement := *r
			replacement.id, replacement.outcomes = 0, map[wallet.CoinID]wallet.Outcome{}
			m.requests[index] = &replacement
		}
	}
}
