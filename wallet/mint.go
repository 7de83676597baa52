package wallet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/textinput"
)

// MintRequest is the argument of [Wallet.Mint].
type MintRequest struct {
	// KeyPath is the fleet's private mint key file. The next coin ID is kept in
	// KeyPath + ".counter"; the two files must stay together. A repeat reads neither.
	KeyPath string
	// Count is at most MaxPaymentCoins.
	Count int
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// RestoreID is optional: the [Gap.RestoreID] that was current when the caller created IdempotencyKey.
	RestoreID RestoreID
	// Deferral is optional.
	Deferral *Deferral
}

// Mint creates coins with the next unused IDs in this wallet. The IDs are
// reserved durably before the key signs them, so it never signs two owners for
// one ID. The errors to expect are [ErrOtherFleet], [ErrNoQuorum] and
// [ErrStaleMintCounter], after which nothing was reserved.
func (w *Wallet) Mint(ctx context.Context, request MintRequest) (TransferResult, error) {
	if err := checkCoinCount(request.Count); err != nil {
		return TransferResult{}, fmt.Errorf("mint: %w", err)
	}
	release := func() {}
	defer func() { release() }()
	c := call{wallet: w, coinCount: request.Count, approve: func(ctx context.Context, started *operation.Call) error {
		key, err := w.loadMintKey(ctx, request.KeyPath)
		if err != nil {
			return err
		}
		firstID, err := w.reserveIDs(ctx, request.KeyPath, request.Count)
		if err != nil {
			return err
		}
		release = func() { w.runningMints.Delete(firstID) }
		// The reservation's replies may have shown a succession.
		if err := w.checkMintKey(key, request.KeyPath); err != nil {
			return err
		}
		started.Supply(w.signMints(key, firstID, request.Count))
		return nil
	}}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindMint, Count: request.Count,
		Key: request.IdempotencyKey, RestoreID: findRestoreID(request.IdempotencyKey, request.RestoreID),
	}, request.Deferral)
}

func (w *Wallet) signMints(key ed25519.PrivateKey, firstID coin.ID, count int) []client.Offer {
	return buildInParallel(count, func(index int) client.Offer {
		version := coin.Version{Coin: firstID + coin.ID(index)}
		signature := ed25519.Sign(key, coin.BuildMintMessage(w.Fleet().ID, version.Coin, w.deriveRoot(version.Next())))
		return client.Offer{Version: version, MintSignature: (*[ed25519.SignatureSize]byte)(signature)}
	})
}

// loadMintKey reads the key file path, which must hold the fleet's current mint key.
func (w *Wallet) loadMintKey(ctx context.Context, path string) (ed25519.PrivateKey, error) {
	key, err := textinput.ReadInterruptibly(ctx, func() (ed25519.PrivateKey, error) { return fleet.LoadMintKey(path) })
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, buildQuorumError("no coin ID is confirmed to be unused", "the timeout ended before "+path+" was read", "nothing was minted")
	} else if err != nil {
		return nil, err
	}
	if !w.Fleet().MintKey.Equal(key.Public()) {
		w.probeFleet(ctx)
	}
	return key, w.checkMintKey(key, path)
}

// probeFleet asks the servers about one coin, so that their replies show any succession.
func (w *Wallet) probeFleet(ctx context.Context) {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = watchClaims(ctx, w.client, []client.Claim{{Version: coin.Version{Generation: 1}}}) // Without replies the known fleet stands.
}

func (w *Wallet) checkMintKey(key ed25519.PrivateKey, path string) error {
	if current := w.host.follower.AwaitFleet(); !current.MintKey.Equal(key.Public()) {
		return fmt.Errorf("%w: %s is not the mint key of fleet %x", ErrOtherFleet, path, current.ID)
	}
	return nil
}
