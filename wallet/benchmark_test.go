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
