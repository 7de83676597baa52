package walletapi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.com/lodestone/wallet"
)

const closedHeader = "Lodestone-Account-Closed"

// walletExport is a hosted wallet, open or closed, as a backupSource.
type walletExport struct {
	host *wallet.Host
	id   string
}

// WriteBackup implements backupSource.
func (e walletExport) WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error {
	return convertMissingWallet(e.id, e.host.ExportWallet(ctx, e.id, output, options))
}

// exportDigestTable holds, by wallet ID, the SHA-256 of the passphrase of the exports that are closing the account or have closed it.
type exportDigestTable struct {
	mutex   sync.Mutex
	entries map[string]*exportDigest
}

type exportDigest struct {
	digest         [sha256.Size]byte
	referenceCount int
}

// acquire reports whether digest is that of the wallet id, and then adds a reference. Only a wallet that isOpen can get a new digest.
func (t *exportDigestTable) acquire(id string, digest [sha256.Size]byte, isOpen bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]*exportDigest{}
	}
	if t.entries[id] == nil && isOpen {
		t.entries[id] = &exportDigest{digest: digest}
	}
	entry := t.entries[id]
	if entry == nil || entry.digest != digest {
		return false
	}
	entry.referenceCount++
	return true
}

// release drops the reference of an export that has left the account open. Every other export keeps its reference.
func (t *exportDigestTable) release(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[id].referenceCount--; t.entries[id].referenceCount == 0 {
		delete(t.entries, id)
	}
}

// serveWalletBackup is serveBackup, except that a wallet of an encrypted host may be exported under another
// passphrase. That closes its account first, so that no token learns a seed that the host will use again.
func (c *call) serveWalletBackup() error {
	body, err := c.readBackupRequest()
	if err != nil {
		return err
	}
	source := walletExport{c.host, c.request.PathValue(walletParameter)}
	if c.options.Passphrase == "" || body.Passphrase == "" {
		return c.streamRequestedBackup(source, body)
	}
	// The backup token of an encrypted host must not gain access to coins.
	if err := c.checkAccess(accessDaemon); err != nil {
		return err
	}
	// A refusal must precede the closure.
	options := wallet.BackupOptions{Passphrase: body.Passphrase, SeedOnly: body.SeedOnly, SkipDamaged: body.SkipDamaged}
	if err := c.reserveBackup(options); err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(body.Passphrase))
	_, err = c.host.Wallet(source.id)
	if !c.exportDigests.acquire(source.id, digest, err == nil) {
		if err == nil {
			err = fmt.Errorf("%w: an export of wallet %q under another passphrase is running; nothing was changed", wallet.ErrBusy, source.id)
		}
		return convertMissingWallet(source.id, err)
	}
	if err := c.tokens.CloseAccount(c.request.Context(), c.host, source.id, wallet.CloseAccountOptions{AllowCoins: true}); err != nil {
		// Host.Wallet does not tell whether a damaged account is closed.
		if !slices.Contains(c.host.ListClosedAccounts(), source.id) {
			c.exportDigests.release(source.id)
		}
		return err
	}
	c.response.Header().Set(closedHeader, "true")
	return c.streamReservedBackup(source, options)
}

// ClosedAccount is the result of closing an account, in the API and the CLI.
type ClosedAccount struct {
	ID string `json:"id"`
}

func (c *call) closeAccount() (ClosedAccount, error) {
	var body struct {
		AllowCoins bool `json:"allow_coins"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return ClosedAccount{}, err
	}
	id := c.request.PathValue(walletParameter)
	return ClosedAccount{id}, convertMissingWallet(id, c.tokens.CloseAccount(c.request.Context(), c.host, id, wallet.CloseAccountOptions{AllowCoins: body.AllowCoins}))
}

func (c *call) getHostBalance() (wallet.HostBalance, error) { return c.host.Balance(), nil }
