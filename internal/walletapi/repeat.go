package walletapi

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"example.com/lodestone/wallet"
)

// errResultUnavailable replaces wallet.ErrBusy, which promises that the request has changed nothing.
var errResultUnavailable = errors.New("the result is unavailable")

// keyTable counts the running requests of each idempotency key. Its zero value is empty and safe for concurrent use.
type keyTable struct {
	mutex  sync.Mutex
	counts map[walletKey]int
}

type walletKey struct{ walletID, key string }

// addCount changes the count of key by difference, and returns the new count.
func (t *keyTable) addCount(key walletKey, difference int) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := t.counts[key] + difference
	if t.counts == nil {
		t.counts = map[walletKey]int{}
	}
	t.counts[key] = count
	if count == 0 {
		delete(t.counts, key)
	}
	return count
}

// serveChange is serveWithinLimits for a route that requires a key. It never answers a repeat with wallet.ErrBusy.
func (c *call) serveChange(route route) error {
	key := walletKey{c.request.PathValue(walletParameter), c.getKey()}
	c.runningKeys.addCount(key, 1)
	defer c.runningKeys.addCount(key, -1)
	err := c.serveWithinLimits(route)
	if !errors.Is(err, wallet.ErrBusy) {
		return err
	}
	// A request is stored before it stops running, so this order misses none.
	if c.runningKeys.addCount(key, 0) == 1 && c.isKeyUnused() {
		return err
	}
	return fmt.Errorf("%w: an earlier request with this idempotency key may have taken effect, but %s",
		errResultUnavailable, strings.Replace(err.Error(), wallet.ErrBusy.Error()+": ", "", 1))
}

// isKeyUnused reports whether no operation holds c's idempotency key, and no gap may hide one.
// An overloaded host refuses many requests, so it avoids loading their wallets.
func (c *call) isKeyUnused() bool {
	if c.host != nil && c.host.IsKeyUnusedByIdleWallet(c.request.PathValue(walletParameter), c.getKey()) {
		return true
	}
	return !c.mayBeStored() && !c.mayBeForgotten()
}

// mayBeStored reports whether an operation holds c's idempotency key, or the history cannot tell.
// A receive without a saved or pending coin holds none.
func (c *call) mayBeStored() bool {
	if c.getKey() == "" {
		return false
	}
	w, err := c.findKeyWallet()
	if w == nil {
		return err != nil
	}
	operation, err := w.OperationByKey(c.getKey())
	if err != nil {
		return !errors.Is(err, wallet.ErrNotFound)
	}
	return operation.Kind != wallet.KindReceive || operation.Saved+operation.Pending > 0
}

// mayBeForgotten reports whether an open gap may hide an operation with c's idempotency key.
func (c *call) mayBeForgotten() bool {
	w, err := c.findKeyWallet()
	if w == nil {
		return err != nil
	}
	return w.Gap().IsOpen
}

// findKeyWallet returns the wallet of c's idempotency key. It returns neither a wallet nor an error if that wallet
// does not exist, or is closed and lacks the key, and no gap may hide the key.
// A request can be refused before its route has selected the wallet.
func (c *call) findKeyWallet() (*wallet.Wallet, error) {
	if c.wallet != nil || c.host == nil {
		return c.wallet, nil
	}
	w, err := c.host.WalletForRepeat(c.request.PathValue(walletParameter), c.getKey())
	if err == nil {
		return w, nil
	} else if errors.Is(err, wallet.ErrNotExist) || errors.Is(err, wallet.ErrAccountClosed) {
		err = nil
	}
	return nil, err
}
