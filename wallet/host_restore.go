package wallet

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/walletstore"
)

// maxConcurrentRestores bounds the scans of one host, each of which reads every coin on 13 servers.
const maxConcurrentRestores = 4

// RestoreHost creates a host in directory from a result of [Host.WriteBackup] or a host.key
// file, and opens it. It asks no server: each wallet has an unfinished restore, which
// [Host.Run] or [Wallet.ResumeRestore] finishes. [Host.RecoverWallet] adds the wallets that
// were created after the backup. The error to expect, besides those of the input, is [ErrExists].
func RestoreHost(ctx context.Context, directory string, input io.Reader, options RestoreOptions) (*Host, error) {
	openOptions := Options{Passphrase: options.Passphrase}
	backup, err := readBackup(input, options)
	if err == nil {
		err = walletstore.Create(ctx, buildHostConfig(directory, openOptions), backup)
	}
	if err != nil {
		return nil, fmt.Errorf("restore host: %w", err)
	}
	return OpenHost(ctx, directory, openOptions)
}

// RecoverWallet is [Host.CreateWallet] for an id that the host may have had before [RestoreHost]:
// it also finds the wallet's coins on the servers. After [ErrNoQuorum] the wallet exists with an
// unfinished restore, which [Wallet.ResumeRestore] or the next call of [Host.Run] finishes.
func (h *Host) RecoverWallet(ctx context.Context, id string) (*Wallet, error) {
	w, err := h.createWallet(ctx, id, []client.Entry{{Kind: client.EntryRecreated}})
	if err == nil {
		_, err = w.ResumeRestore(ctx, nil)
	}
	return w, err
}

// continueRestores returns when the unfinished restores of the wallets are finished, or ctx ends.
func (h *Host) continueRestores(ctx context.Context) {
	var restores errgroup.Group
	restores.SetLimit(maxConcurrentRestores)
	for _, w := range *h.wallets.Load() {
		if ctx.Err() == nil && w.client.IsRestoring() {
			restores.Go(func() error { w.continueRestore(ctx); return nil })
		}
	}
	_ = restores.Wait() // No function returns an error.
}
