package wallet_test

import (
	"testing"
	"time"
)

func TestSweepAwaitsTheLockOfEachLoadedAccount(t *testing.T) {
	host := createTestHost(t, createDirectory())
	for _, id := range []string{"alice", "bob", "carol"} {
		returned := make(chan struct{})
		must(host.CreateWallet(t.Context(), id)).RunLocked(func() {
			go func() {
				host.AwaitUnlocks()
				close(returned)
			}()
			select {
			case <-returned:
				t.Errorf("AwaitUnlocks returned while %s held its lock", id)
			case <-time.After(50 * time.Millisecond):
			}
		})
		<-returned
	}
}
