package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// A payee creates a wallet and receives the text of a payment.
func Example() {
	ctx := context.Background()
	payer := createWallet(5)
	defer payer.Close()
	sent, err := payer.Send(ctx, wallet.SendRequest{Count: 3})
	if err != nil {
		log.Panic(err)
	}
	text := sent.Payment.Encode() // Hand this to the payee in private.

	servers, err := fleet.Load(localFleet.GetFleetPath())
	if err != nil {
		log.Panic(err)
	}
	payee, err := wallet.Create(ctx, createDirectory(), servers, wallet.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer payee.Close()
	payment, err := wallet.ParsePayment(text)
	if err != nil {
		log.Panic(err)
	}
	for range 2 {
		result, err := payee.Receive(ctx, wallet.ReceiveRequest{Payment: payment})
		if err != nil {
			log.Panic(err)
		}
		fmt.Println("saved:", result.Saved, "already received:", errors.Is(result.Err(), wallet.ErrAlreadyReceived))
	}
	// Output:
	// saved: 3 already received: false
	// saved: 0 already received: true
}

// An idempotency key makes a retry return the first payment.
func ExampleWallet_Send() {
	w := createWallet(5)
	defer w.Close()
	for range 2 {
		sent, err := w.Send(context.Background(), wallet.SendRequest{Count: 2, IdempotencyKey: "order-1742"})
		if err != nil {
			log.Panic(err)
		}
		fmt.Println("repeat:", sent.IsRepeat, "owned:", w.Balance().Owned)
	}
	// Output:
	// repeat: false owned: 3
	// repeat: true owned: 3
}

func ExampleWallet_Cancel() {
	ctx := context.Background()
	w := createWallet(5)
	defer w.Close()
	sent, err := w.Send(ctx, wallet.SendRequest{Count: 2})
	if err != nil {
		log.Panic(err)
	}
	result, err := w.Cancel(ctx, wallet.CancelRequest{PaymentID: sent.ID})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("taken back:", result.Saved, "claimed first:", result.Taken, "owned:", w.Balance().Owned)
	// Output: taken back: 2 claimed first: 0 owned: 5
}

// A running wallet repairs its coins after a server loses its disk.
func ExampleWallet_Run() {
	w := createWallet(3)
	defer w.Close()
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	events := w.Subscribe(ctx)
	stopped := make(chan error)
	go func() { stopped <- w.Run(ctx) }()

	wipeServer(7)
	for event := range events {
		if event.Kind == wallet.EventRepair {
			fmt.Println("repaired", event.CoinCount, "coins on servers", event.Servers)
			stop()
		}
	}
	stop()
	fmt.Println("Run returned", <-stopped)
	// Output:
	// repaired 3 coins on servers [7]
	// Run returned <nil>
}

// A backup recovers coins that arrived after it was made.
func ExampleRestore() {
	ctx := context.Background()
	w := createWallet(0)
	var backup bytes.Buffer
	if err := w.WriteBackup(ctx, &backup, wallet.BackupOptions{}); err != nil {
		log.Panic(err)
	}
	if _, err := w.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: 4}); err != nil {
		log.Panic(err)
	}
	w.Close()

	report, err := wallet.Restore(ctx, createDirectory(), backup.Bytes(), wallet.RestoreOptions{})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("owned:", report.Balance.Owned)
	// Output: owned: 4
}

func ExampleCheckWatchOnly() {
	cold := createWallet(2)
	export, err := cold.ExportWatchOnly()
	if err != nil {
		log.Panic(err)
	}
	cold.Close()

	report, err := wallet.CheckWatchOnly(context.Background(), export, nil)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("spendable:", report.Healthy+report.Fractured, "spent:", report.Spent)
	// Output: spendable: 2 spent: 0
}
