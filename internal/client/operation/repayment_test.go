package operation

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestRepaymentNeedsTheOwnMemoOnEveryCoinOfTheSeed(t *testing.T) {
	own, uncertain := Coin{Status: StatusSaved}, Coin{Status: StatusGone, IsUncertain: true}
	savedByCopy := Coin{Status: StatusSaved, Memo: coin.Memo{1}}
	for name, test := range map[string]struct {
		other       Coin
		price       int
		hasGapSince bool
		expected    RepaymentState
	}{
		"exact":                   {other: savedByCopy, price: 2, expected: RepaymentNone},
		"overpaid after a gap":    {other: own, price: 1, hasGapSince: true, expected: RepaymentChange},
		"overpaid, saved by copy": {other: savedByCopy, price: 1, expected: RepaymentWithheld},
		"adopted":                 {other: Coin{Status: StatusAdopted}, expected: RepaymentWithheld},
		"invalid":                 {other: Coin{Status: StatusInvalid}, expected: RepaymentRefund},
		"taken after a gap":       {other: Coin{Status: StatusGone}, hasGapSince: true, expected: RepaymentRefund},
		"uncertain":               {other: uncertain, expected: RepaymentRefund},
		"uncertain after a gap":   {other: uncertain, hasGapSince: true, expected: RepaymentWithheld},
	} {
		receive := &Record{Kind: KindReceive, Coins: []Coin{own, test.other}, Repayment: &Repayment{Price: int64(test.price)}}
		receive.RecountStatuses()
		if actual := receive.decideRepayment(test.hasGapSince); actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}
