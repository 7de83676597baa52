//go:build unix

package wallet_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/wallet"
)

const unreachableText = "fewer than 13 servers were reachable"

func requireCause(t *testing.T, err error, expected string) {
	t.Helper()
	requireError(t, err, wallet.ErrNoQuorum)
	if !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), unreachableText) != strings.HasPrefix(expected, unreachableText) {
		t.Errorf("error is %q, expected the cause %q", err, expected)
	}
}

func TestErrorsNameUnreachableServers(t *testing.T) {
	w := createTestWallet(t, 1)
	payment, export := sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment, must(w.ExportWatchOnly())
	receive := func(ctx context.Context) error {
		return must(w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})).Err()
	}
	runWithoutQuorum(t, func(context.Context) {
		for _, call := range []func(context.Context) error{
			func(ctx context.Context) error { return must(w.Check(ctx, wallet.CheckRequest{})).Err() },
			func(ctx context.Context) error { return must(w.Repair(ctx, wallet.RepairRequest{})).Err() },
			func(ctx context.Context) error { return must(w.PreviewPayment(ctx, payment)).Err() },
			func(ctx context.Context) error { return must(wallet.CheckWatchOnly(ctx, export, nil)).Err() },
			func(ctx context.Context) error { return must(w.Rotate(ctx, wallet.RotateRequest{})).Err() },
			func(ctx context.Context) error {
				_, err := w.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: 1})
				return err
			},
			receive, receive, // The second is a repeat.
		} {
			// No call ends earlier, so the timeout only bounds how long a sync before the first request may take.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			requireCause(t, call(ctx), unreachableText)
			cancel()
		}
	})
}

func TestErrorNamesAnOutageThatBeginsDuringASearch(t *testing.T) {
	requireCause(t, createTestWallet(t, 0).FailSearchAfterAnswers(t.Context(), restore.ErrPageUnanswered), unreachableText)
}

// A search needs only 13 servers, so that many answers are not the cause.
func TestErrorNamesAnOutageAfter13ServersHaveAnsweredASearch(t *testing.T) {
	w := createTestWallet(t, 0)
	defer startServers()
	requireError(t, localFleet.Kill(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11), nil)
	requireCause(t, w.FailSearchAfterAnswers(t.Context(), restore.ErrPageUnanswered), unreachableText)
}

func TestErrorNamesATimeoutWhileServersAnswer(t *testing.T) {
	w := createTestWallet(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(w.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: 4000}))
	// No machine rotates 4,000 coins on 25 servers in 20 ms.
	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	requireCause(t, must(w.Rotate(ctx, wallet.RotateRequest{})).Err(), "the timeout of")
}

func TestErrorNamesATimeoutThatEndedBeforeTheTransfer(t *testing.T) {
	w := createTestWallet(t, 1)
	runWithoutQuorum(t, func(context.Context) {
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		requireCause(t, must(w.Rotate(ctx, wallet.RotateRequest{})).Err(), "the timeout ended before this step")
	})
}

// exhaustFileDescriptors makes every new descriptor fail until the test ends.
func exhaustFileDescriptors(t *testing.T) {
	var limit syscall.Rlimit
	requireError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), nil)
	requireError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: limit.Max}), nil)
	t.Cleanup(func() { requireError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit), nil) })
}

func TestErrorNamesExhaustedFileDescriptorsWhileDatagramsAreAnswered(t *testing.T) {
	w := createTestWallet(t, 200)
	w.reopen(t)
	exhaustFileDescriptors(t)
	// A timeout above 2 s is accompanied by a probe, which needs no TCP connection.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	requireCause(t, must(w.Check(ctx, wallet.CheckRequest{})).Err(), "too many open files")
}

func TestErrorNamesExhaustedFileDescriptors(t *testing.T) {
	// A payment of this size needs TCP connections.
	payment, w := sendCoins(t, createTestWallet(t, 200).Wallet, 200).Payment, createTestWallet(t, 0)
	w.reopen(t)
	exhaustFileDescriptors(t)
	var err error
	waitUntil(t, "the intent is synced within the timeout", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		err = must(w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})).Err()
		return !strings.Contains(fmt.Sprint(err), "before this wallet had sent a request")
	})
	requireCause(t, err, "too many open files")
}
