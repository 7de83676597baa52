// Package mobile is package wallet for Android and iOS: gomobile binds all of it. docs/mobile.md is the guide.
//
// Start with [CreateWalletWithKey], [OpenWalletWithKey] or [RestoreWalletWithKey], or with their variants for
// a passphrase. An open wallet repairs its coins in the background. Call [Wallet.Suspend] when the application leaves
// the foreground, [Wallet.Resume] when it returns, and [Wallet.SyncWallet] from a background task.
// Calls may block, so keep them off the main thread. Branch on [GetErrorCode].
//
// Exclude the wallet's directory from the platform's backups. If the platform restores it all the same, the
// wallet has a [Gap]. While [Balance.Restored] is above 0, offer the user [Wallet.RotateRestoredCoins].
package mobile

import (
	"context"
	"sync"

	"example.com/lodestone/wallet"
)

// Wallet is a wallet directory, in use or suspended. It is safe for concurrent use.
type Wallet struct {
	directory string
	// keyCache opens the directory again, so the Wallet keeps neither a passphrase nor a keystore's key.
	keyCache wallet.KeyCache
	notifier changeNotifier

	// mutex guards the fields below.
	mutex sync.Mutex
	// session is the latest one. It is open while isResumed or while it has a running SyncWallet.
	session   *session
	isResumed bool
}

// session lasts from one opening of the directory until it is closed.
type session struct {
	opened     *wallet.Wallet
	background sync.WaitGroup
	// syncCount is the number of running calls of SyncWallet. Wallet.mutex guards it and isClosed.
	syncCount int
	isClosed  bool
}

// startBackgroundWork is called once, unless s serves only SyncWallet: the audit that is due
// after six hours would check every coin a second time.
func (s *session) startBackgroundWork() {
	// Every later change, and Suspend, returns a storage error too.
	s.background.Go(func() { _ = s.opened.Run(context.Background()) })
}

// startSession passes the changes of opened to the listener. The caller holds mutex, or is the only user of w.
func (w *Wallet) startSession(opened *wallet.Wallet) {
	started, events := &session{opened: opened}, opened.Subscribe(context.Background())
	started.background.Go(func() {
		for event := range events {
			if event.Kind == wallet.EventChange {
				w.notifier.signalChange()
			}
		}
	})
	w.session = started
}

// openSession does nothing if a session is open. The caller holds mutex.
func (w *Wallet) openSession() error {
	if !w.session.isClosed {
		return nil
	}
	opened, err := wallet.Open(context.Background(), w.directory, wallet.Options{KeyCache: &w.keyCache})
	if err != nil {
		return err
	}
	w.startSession(opened)
	w.notifier.signalChange() // Another process may have used the directory meanwhile.
	return nil
}

// closeSession does nothing unless a session is open. The caller holds mutex.
func (w *Wallet) closeSession() error {
	if w.session.isClosed {
		return nil
	}
	w.session.isClosed = true
	err := w.session.opened.Close()
	w.session.background.Wait()
	w.notifier.signalChange() // The last commit follows the end of the subscription.
	return err
}

func (w *Wallet) getOpened() *wallet.Wallet {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.session.opened
}

// Suspend closes the wallet's sockets and files, so it sends nothing, holds no lock and needs no other cleanup.
// Running and later calls fail with the code "suspended", and their transfers stay stored. It also ends a running
// [Wallet.SyncWallet], but a later one works. It is idempotent.
func (w *Wallet) Suspend() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isResumed = false
	return w.closeSession()
}

// Resume undoes Suspend, without a key derivation. The wallet at once finishes its transfers and repairs what was
// fractured meanwhile. It is idempotent. After the code "wrong_passphrase", another process or the platform
// has replaced the key file: open the wallet anew.
func (w *Wallet) Resume() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isResumed {
		return nil
	}
	if err := w.openSession(); err != nil {
		return err
	}
	w.isResumed = true
	w.session.startBackgroundWork()
	return nil
}
