//go:build ignore

// The client of receive-without-key-unreported-after-restart.sh. Usage: client WALLET_DIRECTORY PAYMENT_FILE STEP...
// Each receive step prints its result as one line of JSON.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"time"

	"example.com/lodestone/wallet"
)

func main() {
	text, err := os.ReadFile(os.Args[2])
	exitOnError(err)
	payment, err := wallet.ParsePayment(text)
	exitOnError(err)
	w, err := wallet.Open(context.Background(), os.Args[1], wallet.Options{})
	exitOnError(err)
	for _, step := range os.Args[3:] {
		switch step {
		case "receive-with-short-timeout":
			receivePayment(w, payment, 2*time.Second)
		case "receive":
			receivePayment(w, payment, 20*time.Second)
		case "run":
			runUntilOwned(w, payment.CoinCount())
		default:
			log.Fatalf("unknown step %q", step)
		}
	}
	exitOnError(w.Close())
}

func receivePayment(w *wallet.Wallet, payment *wallet.Payment, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result, err := w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})
	exitOnError(err)
	exitOnError(json.NewEncoder(os.Stdout).Encode(result))
}

// runUntilOwned calls Run until the wallet owns coinCount coins.
func runUntilOwned(w *wallet.Wallet, coinCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	go func() {
		for w.Balance().Owned < coinCount && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(2 * time.Second) // The balance shows a credit before its commit.
		cancel()
	}()
	exitOnError(w.Run(ctx))
	if ownedCount := w.Balance().Owned; ownedCount != coinCount {
		log.Fatalf("the wallet owns %d coins after Run, expected %d", ownedCount, coinCount)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
