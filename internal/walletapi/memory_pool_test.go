package walletapi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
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
		if !errors.Is(err, context.Canceled) || pool.usedBytes != 0 || pool.operatorBytes != 0 || len(pool.holders) != 0 || len(pool.usedBytesByTenant) != 0 {
			t.Errorf("error %v, %d used bytes and %d holders; expected context.Canceled and an empty pool", err, pool.usedBytes, len(pool.holders))
		}
	})
}

func TestReplacedTokenLeavesTheNextItsShareOfThePool(t *testing.T) {
	const capacity, requestSize = 1 << 20, 1 << 14
	synctest.Test(t, func(t *testing.T) {
		pool := newMemoryPool()
		acquireBytes := func(token, route string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := pool.acquireBytes(ctx, tenantKey{walletID: "shop", token: token, access: accessWallet, route: route}, requestSize, capacity)
			return err
		}
		for _, route := range listWalletRoutes() {
			for acquireBytes("old", route.path) == nil {
			}
		}
		if acquireBytes("old", "/unused") == nil {
			t.Fatal("the old token has not used up its share")
		}
		if err := acquireBytes("new", "/v1/send"); err != nil {
			t.Errorf("error of the new token is %v, expected none", err)
		}
	})
}
