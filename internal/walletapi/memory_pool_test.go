package walletapi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestPoolPassesReleasedMemoryToAWaitingRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, releases, errs := newMemoryPool(), make(chan func(), 4), make(chan error, 4)
		ctx, cancel := context.WithCancel(t.Context())
		for range 4 {
			go func() {
				if release, err := pool.acquireBytes(ctx, tenantKey{}, 1000, 100); err != nil {
					errs <- err
				} else {
					releases <- release
				}
			}()
		}
		for _, endRequest := range []func(){func() { (<-releases)() }, cancel} {
			if synctest.Wait(); len(releases) != 2 || len(errs) != 0 {
				t.Fatalf("%d requests hold memory and %d failed, expected 2 and 0", len(releases), len(errs))
			}
			endRequest()
		}
		err := <-errs
		(<-releases)()
		(<-releases)()
		if !errors.Is(err, context.Canceled) || pool.usedBytes != 0 || pool.operatorBytes != 0 || len(pool.holders) != 0 || len(pool.usedBytesByWallet) != 0 {
			t.Errorf("error %v, %d used bytes and %d holders; expected context.Canceled and an empty pool", err, pool.usedBytes, len(pool.holders))
		}
	})
}
