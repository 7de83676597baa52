package wallet_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

// BenchmarkKeyedPayment times a send and a receive of one coin, both with an idempotency key.
func BenchmarkKeyedPayment(b *testing.B) {
	for _, concurrency := range []int{1, 32} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			payer, payee := createWallet(b.N), createWallet(1)
			defer payer.Close()
			defer payee.Close()
			var payments errgroup.Group
			payments.SetLimit(concurrency)
			b.ResetTimer()
			for index := range b.N {
				payments.Go(func() error {
					key := fmt.Sprint("order-", index)
					payment := must(payer.Send(b.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: key})).Payment
					return must(payee.Receive(b.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: key})).Err()
				})
			}
			if err := payments.Wait(); err != nil {
				b.Fatal(err)
			}
			b.StopTimer()
		})
	}
}

// BenchmarkLargeWallet times the operations on all coins of a healthy wallet, and then a page of its history.
func BenchmarkLargeWallet(b *testing.B) {
	w := createWallet(100_000)
	defer w.Close()
	b.Run("repair", func(b *testing.B) {
		for b.Loop() {
			must(0, must(w.Repair(b.Context(), wallet.RepairRequest{})).Err())
		}
	})
	b.Run("rotate", func(b *testing.B) {
		for b.Loop() {
			must(0, must(w.Rotate(b.Context(), wallet.RotateRequest{})).Err())
		}
	})
	b.Run("history", func(b *testing.B) {
		for b.Loop() {
			must(w.History(wallet.HistoryQuery{Limit: 20}))
		}
	})
}
