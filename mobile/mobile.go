// Package mobile is package wallet for Android and iOS: gomobile binds all of it.
//
// Start with [CreateWallet], [OpenWallet] or [RestoreWallet]. An open wallet repairs its coins in
// the background. Call [Wallet.Suspend] when the application leaves the foreground, and [Wallet.Resume]
// when it returns. Calls may block, so keep them off the main thread. Branch on [GetErrorCode].
//
// Android and iOS back up and restore an application's files. The wallet then has a [Gap], and finds its coins by
// itself. While [Balance.Restored] is above 0, offer the user [Wallet.RotateRestoredCoins].
package mobile

import (
	"context"
	"sync"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// Wallet is a wallet directory, in use or suspended. It is safe for concurrent use.
type Wallet struct {
	directory string
	options   wallet.Options

	// mutex guards the fields below. While isSuspended, opened is closed.
	mutex       sync.Mutex
	opened      *wallet.Wallet
	background  sync.WaitGroup
	isSuspended bool
}

// CreateWallet makes an empty wallet in directory for the fleet whose
// fleet.toml has the text fleetFile. passphrase encrypts it unless it is empty.
func CreateWallet(directory, fleetFile, passphrase string) (*Wallet, error) {
	servers, err := fleet.Parse([]byte(fleetFile))
	if err != nil {
		return nil, err
	}
	options := wallet.Options{Passphrase: passphrase}
	opened, err := wallet.Create(context.Background(), directory, servers, options)
	if err != nil {
		return nil, err
	}
	w := &Wallet{directory: directory, options: options}
	w.startBackgroundWork(opened)
	return w, nil
}

// OpenWallet opens the wallet in directory.
func OpenWallet(directory, passphrase string) (*Wallet, error) {
	w := &Wallet{directory: directory, options: wallet.Options{Passphrase: passphrase}, isSuspended: true}
	if err := w.Resume(); err != nil {
		return nil, err
	}
	return w, nil
}

// RestoreWallet creates a wallet in directory from backup, and finds its coins on the servers, which may take
// minutes. fleetFile may be empty unless backup has only the seed. After the code "no_quorum", call it again.
func RestoreWallet(directory, backup, fleetFile, passphrase string) (w *Wallet, err error) {
	options := wallet.RestoreOptions{Passphrase: passphrase}
	if fleetFile != "" {
		if options.Fleet, err = fleet.Parse([]byte(fleetFile)); err != nil {
			return nil, err
		}
	}
	if _, err := wallet.Restore(context.Background(), directory, []byte(backup), options); err != nil {
		return nil, err
	}
	return OpenWallet(directory, passphrase)
}

func (w *Wallet) startBackgroundWork(opened *wallet.Wallet) {
	w.opened, w.isSuspended = opened, false
	w.background.Go(func() { _ = opened.Run(context.Background()) }) // Every later change, and Suspend, returns a storage error too.
}

func (w *Wallet) getOpened() *wallet.Wallet {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.opened
}

// Suspend closes the wallet's sockets and files, so it sends nothing, holds no lock and needs no other
// cleanup. Running and later calls fail with the code "suspended"; their transfers stay stored. It is idempotent.
func (w *Wallet) Suspend() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isSuspended {
		return nil
	}
	w.isSuspended = true
	defer w.background.Wait()
	return w.opened.Close()
}

// Resume undoes Suspend. The wallet at once finishes its transfers and repairs what was fractured meanwhile. It is idempotent.
func (w *Wallet) Resume() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isSuspended {
		return nil
	}
	opened, err := wallet.Open(context.Background(), w.directory, w.options)
	if err == nil {
		w.startBackgroundWork(opened)
	}
	return err
}
