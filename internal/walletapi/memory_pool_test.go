package walletapi

import (
	"context"
	"errors"
	"strconv"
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

// This is an expected failure: each wallet leaves only a part of what is free, so enough of them leave nothing.
func TestManyWalletsTogetherFillThePool(t *testing.T) {
	const capacity, requestSize = 1 << 20, 1 << 14
	for walletCount, isFull := range map[int]bool{1: false, 32: true} {
		synctest.Test(t, func(t *testing.T) {
			pool := newMemoryPool()
			acquireBytes := func(walletID, route string) error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				key := tenantKey{walletID: walletID, access: accessWallet, route: route}
				_, err := pool.acquireBytes(ctx, key, requestSize, capacity)
				return err
			}
			for index := range walletCount {
				for _, route := range listWalletRoutes() {
					for acquireBytes(strconv.Itoa(index), route.path) == nil {
					}
				}
			}
			if err := acquireBytes("shop", "/v1/send"); errors.Is(err, context.DeadlineExceeded) != isFull {
				t.Errorf("beside %d wallets the error is %v, expected a timeout: %t; "+
					"if that is fixed, remove the known issue", walletCount, err, isFull)
			}
		})
	}
}
