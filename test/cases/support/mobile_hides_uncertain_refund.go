// The repeat of the receive order-1 in the wallet "restored" must not offer a refund that may have been cancelled.
package main

import (
	"fmt"
	"os"

	"example.com/lodestone/mobile"
)

func requireNoError(err error) {
	if err != nil {
		fmt.Println("ERROR:", err)
		os.Exit(2)
	}
}

func main() {
	phone, err := mobile.OpenWallet("restored", "")
	requireNoError(err)
	payment, err := os.ReadFile("payment")
	requireNoError(err)
	receipt, err := phone.ReceiveAmount(string(payment), 3, "order-1")
	if err == nil && receipt.Repayment != nil {
		fmt.Printf("FAIL: the repeat returns %+v without an error, but the wallet has cancelled that refund\n", *receipt)
		os.Exit(1)
	}
	fmt.Printf("PASS: the repeat returns %+v, %v\n", receipt, err)
}
