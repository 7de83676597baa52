//go:build unix

package wallet_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func TestContextEndsTheWaitForAPipeAsMintKey(t *testing.T) {
	w := createTestWallet(t, 0)
	for expected, timeout := range map[error]time.Duration{context.Canceled: time.Hour, wallet.ErrNoQuorum: 100 * time.Millisecond} {
		path := filepath.Join(t.TempDir(), "key")
		requireError(t, syscall.Mkfifo(path, 0o600), nil)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := w.Mint(ctx, wallet.MintRequest{KeyPath: path, Count: 1})
			result <- err
		}()
		writer := must(os.OpenFile(path, os.O_WRONLY, 0)) // It returns once Mint has opened the pipe.
		defer writer.Close()
		if errors.Is(expected, context.Canceled) {
			cancel()
		}
		select {
		case err := <-result:
			requireError(t, err, expected)
		case <-time.After(20 * time.Second):
			t.Fatalf("Mint has not returned, expected %v", expected)
		}
	}
}
