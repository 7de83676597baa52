//go:build ignore

// Usage: receives_with_and_without_key WALLET_DIRECTORY PAYMENT_FILE MODE
// It needs a fleet without a quorum, and creates the file "waiting" once the quorum may return.
// MODE is "concurrent", or "sequential" to repeat the call without a key only after the call with a key has returned.
// It prints one line for each final result.
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/lodestone/wallet"
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("ERROR:", err)
		os.Exit(2)
	}
}

func main() {
	shop, err := wallet.Open(context.Background(), os.Args[1], wallet.Options{})
	exitOnError(err)
	defer shop.Close()
	text, err := os.ReadFile(os.Args[2])
	exitOnError(err)
	payment, err := wallet.ParsePayment(text)
	exitOnError(err)
	receivePayment := func(key string, timeout time.Duration) wallet.TransferResult {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		result, err := shop.Receive(ctx, wallet.ReceiveRequest{Payment: payment, IdempotencyKey: key})
		exitOnError(err)
		return result
	}
	printResult := func(key string) {
		result := receivePayment(key, time.Minute)
		fmt.Printf("key=%q saved=%d already_received=%d pending=%d is_repeat=%v\n", key, result.Saved, result.AlreadyReceived, result.Pending, result.IsRepeat)
	}
	if result := receivePayment("", time.Second); result.Pending != payment.CoinCount() {
		exitOnError(fmt.Errorf("the first call has %d pending coins, expected %d", result.Pending, payment.CoinCount()))
	}
	var calls sync.WaitGroup
	calls.Go(func() { printResult("order-2") })
	time.Sleep(time.Second)
	if os.Args[3] == "concurrent" {
		calls.Go(func() { printResult("") })
		time.Sleep(time.Second)
	}
	exitOnError(os.WriteFile("waiting", nil, 0o600))
	calls.Wait()
	if os.Args[3] == "sequential" {
		printResult("")
	}
}
