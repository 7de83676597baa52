package wallet_test

import (
	"fmt"
	"strconv"
	"testing"

	"example.com/lodestone/mobile"
)

// BenchmarkMobile times each call of an app on wallets of several sizes, with a keystore's key and a listener.
func BenchmarkMobile(b *testing.B) {
	for _, size := range []struct{ coinCount, operationCount int }{{10, 10}, {1000, 1000}, {100_000, 10_000}} {
		b.Run(fmt.Sprintf("coins=%d,operations=%d", size.coinCount, size.operationCount), func(b *testing.B) {
			benchmarkMobileCalls(b, size.coinCount, size.operationCount)
		})
	}
}

func benchmarkMobileCalls(b *testing.B, coinCount, operationCount int) {
	phone, directory := openPhone(b, coinCount)
	key, keyCount := generateKeystoreKey(), 0
	generateKey := func() string {
		keyCount++
		return strconv.Itoa(keyCount)
	}
	sendAndCancel := func() {
		sendKey := generateKey()
		must(phone.SendCoins(1, sendKey))
		must(phone.CancelPayment(must(phone.FindOperation(sendKey)).ID, generateKey()))
	}
	for range operationCount / 2 {
		sendAndCancel()
	}
	must(0, phone.SetKey(key))
	phone.SetChangeListener(listenerFunc(func(*mobile.Balance) {}))
	payment := must(phone.SendCoins(5, generateKey()))
	runCall := func(name string, call func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				call()
			}
		})
	}
	runCall("GetBalance", func() { phone.GetBalance() })
	runCall("GetHistory50", func() { must(phone.GetHistory(0, 50)) })
	runCall("PreviewPayment", func() { must(phone.PreviewPayment(payment)) })
	runCall("SendAndCancel", sendAndCancel)
	runCall("SendAndReceive", func() {
		must(phone.ReceivePayment(must(phone.SendCoins(1, generateKey())), 1, generateKey()))
	})
	runCall("SuspendAndResume", func() {
		must(0, phone.Suspend())
		must(0, phone.Resume())
	})
	must(0, phone.Suspend())
	runCall("OpenWithKeyAndSuspend", func() { must(0, must(mobile.OpenWalletWithKey(directory, key)).Suspend()) })
	runCall("SyncWallet", func() { must(phone.SyncWallet(10 * syncTimeoutMillis)) })
}
