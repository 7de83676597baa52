package mobile

import (
	"context"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// KeySize is the length in bytes of a key from the platform's keystore. The key must be random.
const KeySize = walletstore.EncryptionKeySize

// CreateWallet makes an empty wallet in directory for the fleet whose
// fleet.toml has the text fleetFile. passphrase encrypts it unless it is empty.
func CreateWallet(directory, fleetFile, passphrase string) (*Wallet, error) {
	return createWallet(directory, fleetFile, wallet.Options{Passphrase: passphrase})
}

// CreateWalletWithKey is [CreateWallet] that encrypts the wallet under key, which has [KeySize] random bytes and
// comes from the platform's keystore. It needs no slow key derivation. Store key durably before this call.
func CreateWalletWithKey(directory, fleetFile string, key []byte) (*Wallet, error) {
	if err := walletstore.CheckEncryptionKey(key); err != nil {
		return nil, err
	}
	return createWallet(directory, fleetFile, wallet.Options{EncryptionKey: key})
}

// OpenWallet opens the wallet in directory.
func OpenWallet(directory, passphrase string) (*Wallet, error) {
	return openWallet(directory, wallet.Options{Passphrase: passphrase})
}

// OpenWalletWithKey opens the wallet in directory with its key. Another key gives the code "wrong_passphrase".
// An unencrypted wallet opens with any key, and stays unencrypted until [Wallet.SetKey].
func OpenWalletWithKey(directory string, key []byte) (*Wallet, error) {
	if err := walletstore.CheckEncryptionKey(key); err != nil {
		return nil, err
	}
	return openWallet(directory, wallet.Options{EncryptionKey: key})
}

// RestoreWallet creates a wallet in directory from backup, and finds its coins on the servers, which may take
// minutes. fleetFile may be empty unless backup has only the seed. After the code "no_quorum", call it again.
// passphrase decrypts backup, and encrypts the new wallet.
func RestoreWallet(directory, backup, fleetFile, passphrase string) (*Wallet, error) {
	return restoreWallet(directory, backup, fleetFile, wallet.RestoreOptions{Passphrase: passphrase})
}

// RestoreWalletWithKey is [RestoreWallet] that encrypts the new wallet under key. backupPassphrase decrypts backup.
func RestoreWalletWithKey(directory, backup, fleetFile, backupPassphrase string, key []byte) (*Wallet, error) {
	if err := walletstore.CheckEncryptionKey(key); err != nil {
		return nil, err
	}
	options := wallet.RestoreOptions{Passphrase: backupPassphrase, EncryptionKey: key}
	return restoreWallet(directory, backup, fleetFile, options)
}

// SetKey atomically encrypts the wallet under key, in place of its passphrase or earlier key.
// Keep the earlier one until this call has succeeded: after a kill, either may open the wallet.
func (w *Wallet) SetKey(key []byte) error { return w.getOpened().SetEncryptionKey(key) }

func createWallet(directory, fleetFile string, options wallet.Options) (*Wallet, error) {
	servers, err := fleet.Parse([]byte(fleetFile))
	if err != nil {
		return nil, err
	}
	return startWallet(directory, func(cache *wallet.KeyCache) (*wallet.Wallet, error) {
		options.KeyCache = cache
		return wallet.Create(context.Background(), directory, servers, options)
	})
}

func openWallet(directory string, options wallet.Options) (*Wallet, error) {
	return startWallet(directory, func(cache *wallet.KeyCache) (*wallet.Wallet, error) {
		options.KeyCache = cache
		return wallet.Open(context.Background(), directory, options)
	})
}

func restoreWallet(directory, backup, fleetFile string, options wallet.RestoreOptions) (_ *Wallet, err error) {
	if fleetFile != "" {
		if options.Fleet, err = fleet.Parse([]byte(fleetFile)); err != nil {
			return nil, err
		}
	}
	return startWallet(directory, func(cache *wallet.KeyCache) (*wallet.Wallet, error) {
		options.KeyCache = cache
		if _, err := wallet.Restore(context.Background(), directory, []byte(backup), options); err != nil {
			return nil, err
		}
		return wallet.Open(context.Background(), directory, wallet.Options{KeyCache: cache})
	})
}

// startWallet returns a resumed Wallet for the result of open, which must fill cache.
func startWallet(directory string, open func(cache *wallet.KeyCache) (*wallet.Wallet, error)) (*Wallet, error) {
	w := &Wallet{directory: directory, isResumed: true}
	opened, err := open(&w.keyCache)
	if err != nil {
		return nil, err
	}
	w.notifier.getBalance = w.GetBalance
	w.startSession(opened)
	w.session.startBackgroundWork()
	return w, nil
}
