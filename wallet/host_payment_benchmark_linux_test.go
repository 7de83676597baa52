package wallet_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHostFirstPayment compares the host's CPU time for each wallet's first and second receive. Use -benchtime 1x.
func BenchmarkHostFirstPayment(b *testing.B) {
	payer := createWallet(2 * *hostWalletCount)
	defer payer.Close()
	host := must(wallet.CreateHost(b.Context(), createDirectory(), localFleet.Description, wallet.Options{}))
	defer host.Close()
	for index := range *hostWalletCount {
		must(host.CreateWallet(b.Context(), fmt.Sprint("user-", index)))
	}
	for _, unit := range []string{"first-us", "second-us"} {
		payments := make([]*wallet.Payment, *hostWalletCount)
		for index := range payments {
			payments[index] = must(payer.Send(b.Context(), wallet.SendRequest{Count: 1})).Payment
		}
		startTime := measureCPUTime()
		var receives errgroup.Group
		receives.SetLimit(32)
		for index, payment := range payments {
			receives.Go(func() error {
				payee := must(host.Wallet(fmt.Sprint("user-", index)))
				return must(payee.Receive(b.Context(), wallet.ReceiveRequest{Payment: payment})).Err()
			})
		}
		must(0, receives.Wait())
		b.ReportMetric(float64((measureCPUTime()-startTime).Microseconds())/float64(len(payments)), unit)
	}
}
