// A Receive without an idempotency key ends pending during an outage. The application repeats it with a key, which gives the
// transfer to that key. The payment is presented once more, without a key, before the outage ends.
// Only one of those two calls may report the coins as saved.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"example.com/lodestone/wallet"
)

func requireNoError(err error) {
	if err != nil {
		fmt.Println("ERROR:", err)
		os.Exit(2)
	}
}

func main() {
	lodestonePath := os.Args[1]
	text, err := os.ReadFile("payment")
	requireNoError(err)
	payment, err := wallet.ParsePayment(text)
	requireNoError(err)
	payee, err := wallet.Open(context.Background(), "payee", wallet.Options{})
	requireNoError(err)
	receivePayment := func(key string, timeout time.Duration) wallet.TransferResult {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		result, err := payee.Receive(ctx, wallet.ReceiveRequest{Payment: payment, IdempotencyKey: key})
		requireNoError(err)
		return result
	}
	if os.Getenv("CONTROL") != "1" && receivePayment("", time.Second).Pending != payment.CoinCount() {
		requireNoError(fmt.Errorf("the first Receive has an outcome, expected %d pending coins", payment.CoinCount()))
	}
	var resultWithKey, resultWithoutKey wallet.TransferResult
	var calls sync.WaitGroup
	calls.Go(func() { resultWithKey = receivePayment("order-17", time.Minute) })
	time.Sleep(500 * time.Millisecond)
	calls.Go(func() { resultWithoutKey = receivePayment("", time.Minute) })
	time.Sleep(500 * time.Millisecond)
	requireNoError(exec.Command(lodestonePath, "fleet", "up", "--dir", "fleet").Run())
	calls.Wait()
	summary := fmt.Sprintf("the call with a key returns saved=%d and the one without saved=%d, for a payment of %d coins", resultWithKey.Saved, resultWithoutKey.Saved, payment.CoinCount())
	if resultWithKey.Saved+resultWithoutKey.Saved != payment.CoinCount() {
		fmt.Println("FAIL:", summary)
		os.Exit(1)
	}
	fmt.Println("PASS:", summary)
}
