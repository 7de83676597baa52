//go:build ignore

// The client of expired-deadline-fails-receive.sh. Usage: client WALLET_DIRECTORY PAYMENT_FILE TIMEOUT
// It calls Receive with that timeout, and exits with 1 if the call returns an error.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/lodestone/wallet"
)

func main() {
	text, err := os.ReadFile(os.Args[2])
	exitOnError(err, 2)
	payment, err := wallet.ParsePayment(text)
	exitOnError(err, 2)
	timeout, err := time.ParseDuration(os.Args[3])
	exitOnError(err, 2)
	w, err := wallet.Open(context.Background(), os.Args[1], wallet.Options{})
	exitOnError(err, 2)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result, err := w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})
	exitOnError(w.Close(), 2)
	exitOnError(err, 1)
	fmt.Println("result:", result.Err())
}

func exitOnError(err error, exitCode int) {
	if err != nil {
		fmt.Println("error:", err)
		os.Exit(exitCode)
	}
}
