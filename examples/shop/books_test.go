package main

import (
	"context"
	"errors"
	"testing"

	"example.com/lodestone/wallet"
)

func TestBooksCountARestoredOrderOnce(t *testing.T) {
	order := wallet.Operation{ID: 1, Kind: wallet.KindReceive, IdempotencyKey: "order-17", BalanceChange: 1250}
	restore := wallet.Operation{ID: 2, Kind: wallet.KindRestore, BalanceChange: 1250}
	historyErr := errors.New("no daemon serves")
	b, err := newBooks("whsec_c2VjcmV0", func(_ context.Context, key operationKey) (bool, error) {
		return key.id == restore.ID, historyErr
	})
	if err != nil {
		t.Fatal(err)
	}
	first, _ := wallet.ParseEventCursor("1-0123456789abcdef")
	second, _ := wallet.ParseEventCursor("2-0123456789abcdef")
	third, _ := wallet.ParseEventCursor("3-0123456789abcdef")
	before := wallet.EventPage{Next: first, Events: []wallet.LogEvent{{ID: first, Wallet: shopAccount, Operation: &order}}}
	after := wallet.EventPage{After: first, Next: third, Events: []wallet.LogEvent{
		{ID: second, Type: wallet.LogGapOpened, Gap: &wallet.Gap{}}, {ID: third, Wallet: shopAccount, Operation: &restore},
	}}
	if err := b.applyPage(t.Context(), before); err != nil {
		t.Fatal(err)
	}
	if err := b.applyPage(t.Context(), after); !errors.Is(err, historyErr) {
		t.Errorf("the page with the gap gave the error %v without the history, expected %v", err, historyErr)
	}
	historyErr = nil
	err = b.applyPage(t.Context(), after)
	if s, _ := b.buildStatement(); err != nil || s.balances[shopAccount] != 1250 {
		t.Errorf("the balance is %d with error %v, expected 1250", s.balances[shopAccount], err)
	}
}
