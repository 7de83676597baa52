package wallet_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/wallet"
	"example.com/lodestone/webhook"
)

var eventCount = flag.Int("event-count", 1_000_000, "events in the large log of BenchmarkEventLog")

// startWebhook delivers the events of host to a loopback receiver that answers after delay, until stop is called.
func startWebhook(b *testing.B, host *wallet.Host, delay time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The sender reports a failure.
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}))
	sender := must(webhook.NewSender(receiver.URL, filepath.Join(b.TempDir(), "webhook.secret")))
	var delivery sync.WaitGroup
	delivery.Go(func() { must(0, host.EventLog().Deliver(ctx, sender.Send)) })
	return func() {
		cancel()
		delivery.Wait()
		receiver.Close()
	}
}

// BenchmarkEventLog times the reads and the delivery of a small and a large log. Use -benchtime 1x.
func BenchmarkEventLog(b *testing.B) {
	for _, count := range []int{1000, *eventCount} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			directory := createDirectory()
			host := must(wallet.CreateHost(b.Context(), directory, localFleet.Description, wallet.Options{}))
			must(0, must(host.CreateWallet(b.Context(), "shop")).AddEvents(count, "order-", 5))
			must(0, host.Close())
			measure := func(unit string, run func()) {
				startTime := time.Now()
				run()
				b.ReportMetric(float64(time.Since(startTime).Microseconds())/1000, unit)
			}
			measure("open-ms", func() { host = must(wallet.OpenHost(b.Context(), directory, wallet.Options{})) })
			defer host.Close()
			log := host.EventLog()
			measure("first-page-ms", func() { must(log.Read(b.Context(), wallet.EventQuery{})) })
			measure("read-all-ms", func() {
				for cursor := (wallet.EventCursor{}); cursor != log.GetLastCursor(); {
					cursor = must(log.Read(b.Context(), wallet.EventQuery{After: &cursor, Limit: 1000})).Next
				}
			})
			measure("deliver-all-ms", func() {
				defer startWebhook(b, host, 0)()
				for log.CountUndeliveredEvents() > 0 {
					time.Sleep(time.Millisecond)
				}
			})
		})
	}
}

// payInHost moves one coin from payer to payee with two calls.
func payInHost(ctx context.Context, host *wallet.Host, payer, payee, key string) {
	sent := must(must(host.Wallet(payer)).Send(ctx, wallet.SendRequest{Count: 1, IdempotencyKey: "out-" + key}))
	request := wallet.ReceiveRequest{Payment: sent.Payment, IdempotencyKey: "in-" + key}
	must(0, must(must(host.Wallet(payee)).Receive(ctx, request)).Err())
}

// transferInHost is payInHost with one call.
func transferInHost(ctx context.Context, host *wallet.Host, payer, payee, key string) {
	must(host.Transfer(ctx, wallet.TransferRequest{From: payer, To: payee, Amount: 1, IdempotencyKey: key}))
}

// measurePayments has pairCount pairs of accounts call pay back and forth for 8 s, which includes checks for claims.
func measurePayments(b *testing.B, pairCount int, prepare func(*wallet.Host) (stop func()),
	pay func(ctx context.Context, host *wallet.Host, payer, payee, key string),
) {
	const duration = 8 * time.Second
	host := must(wallet.CreateHost(b.Context(), createDirectory(), localFleet.Description, wallet.Options{}))
	defer host.Close()
	funder := createWallet(pairCount)
	defer funder.Close()
	for index := range pairCount {
		payment := must(funder.Send(b.Context(), wallet.SendRequest{Count: 1})).Payment
		must(host.CreateWallet(b.Context(), fmt.Sprint(2*index+1)))
		must(must(host.CreateWallet(b.Context(), fmt.Sprint(2*index))).Receive(b.Context(),
			wallet.ReceiveRequest{Payment: payment}))
	}
	go func() { _ = host.Run(b.Context()) }() // It ends with the host.
	defer prepare(host)()
	latencies, startCPUTime, startTime := make([][]time.Duration, pairCount), measureCPUTime(), time.Now()
	var pairs sync.WaitGroup
	for index := range pairCount {
		pairs.Go(func() {
			for round := 0; time.Since(startTime) < duration; round++ {
				callTime := time.Now()
				pay(b.Context(), host, fmt.Sprint(2*index+round%2), fmt.Sprint(2*index+1-round%2), fmt.Sprint(round))
				latencies[index] = append(latencies[index], time.Since(callTime))
			}
		})
	}
	pairs.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64(len(sorted))/time.Since(startTime).Seconds(), "payments/s")
	b.ReportMetric(float64((measureCPUTime()-startCPUTime).Microseconds())/float64(len(sorted)), "cpu-us/payment")
	b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds())/1000, "p50-ms")
	b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds())/1000, "p99-ms")
	b.ReportMetric(float64(host.EventLog().CountUndeliveredEvents()), "undelivered")
}

// BenchmarkHostPayments times payments between the accounts of a host, with and without a webhook. Use -benchtime 1x.
func BenchmarkHostPayments(b *testing.B) {
	withoutWebhook := func(*wallet.Host) func() { return func() {} }
	for _, pairCount := range []int{1, 256} {
		b.Run(fmt.Sprint(pairCount, "/plain"),
			func(b *testing.B) { measurePayments(b, pairCount, withoutWebhook, payInHost) })
		b.Run(fmt.Sprint(pairCount, "/transfer"), func(b *testing.B) {
			measurePayments(b, pairCount, withoutWebhook, transferInHost)
		})
		for _, delay := range []time.Duration{0, 20 * time.Millisecond, time.Minute} {
			b.Run(fmt.Sprint(pairCount, "/webhook-", delay), func(b *testing.B) {
				measurePayments(b, pairCount, func(host *wallet.Host) func() { return startWebhook(b, host, delay) },
					payInHost)
			})
		}
	}
}

// BenchmarkLargeTransfer times a mint in a hosted wallet, and its coins' transfer with one call and with two.
func BenchmarkLargeTransfer(b *testing.B) {
	for _, count := range []int{5, wallet.MaxPaymentCoins} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			host := must(wallet.CreateHost(b.Context(), createDirectory(), localFleet.Description, wallet.Options{}))
			defer host.Close()
			alice, bob := must(host.CreateWallet(b.Context(), "alice")), must(host.CreateWallet(b.Context(), "bob"))
			reportDuration(b, "mint-s",
				func() { must(0, must(alice.Mint(b.Context(), buildMintRequest(count, "float"))).Err()) })
			reportDuration(b, "transfer-s",
				func() { must(host.Transfer(b.Context(), buildTransfer("alice", "bob", count))) })
			reportDuration(b, "two-calls-s", func() {
				payment := must(bob.Send(b.Context(), wallet.SendRequest{Count: count})).Payment
				must(0, must(alice.Receive(b.Context(), wallet.ReceiveRequest{Payment: payment})).Err())
			})
		})
	}
}
