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
	// KeyPath is the fleet's private mint key file. A repeat reads it only to replace IDs that another mint has won.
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

// Mint creates coins with the lowest free IDs in this wallet. Any number of wallets may mint at once: the servers give
// an ID that two have chosen to one, and the other takes a new ID. If the timeout ends first, [TransferResult.LostIDs]
// counts those coins, and only a repeat of the mint finishes them. A mint thus never creates more than Count coins,
// and fewer only if it reports the others as [OutcomeTaken] or [OutcomeInvalid], or as [OutcomeAlreadyReceived]
// because a copy of this wallet has minted their IDs.
// The errors to expect are [ErrOtherFleet] and [ErrNoQuorum], after which nothing was minted.
func (w *Wallet) Mint(ctx context.Context, request MintRequest) (TransferResult, error) {
	if err := checkCoinCount(request.Count); err != nil {
		return TransferResult{}, fmt.Errorf("mint: %w", err)
	}
	signer := mintSigner{wallet: w, keyPath: request.KeyPath}
	defer signer.releaseIDs()
	c := call{wallet: w, coinCount: request.Count, approve: signer.supplyOffers, replaceIDs: signer.supplyOffers}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindMint, Count: request.Count,
		Key: request.IdempotencyKey, RestoreID: findRestoreID(request.IdempotencyKey, request.RestoreID),
	}, request.Deferral)
}

// mintSigner gives one call of Mint its coins.
type mintSigner struct {
	wallet  *Wallet
	keyPath string
	// key is nil until it is needed. It is read once, since keyPath may be a pipe.
	key ed25519.PrivateKey
	// ids holds the latest coins, which are reserved in the host.
	ids []coin.ID
}

func (s *mintSigner) releaseIDs() {
	s.wallet.host.mintReservations.Release(s.ids)
	s.ids = nil
}

// supplyOffers signs as many free IDs as started needs.
func (s *mintSigner) supplyOffers(ctx context.Context, started *operation.Call) (err error) {
	w := s.wallet
	if s.key == nil {
		s.key, err = w.loadMintKey(ctx, s.keyPath)
	}
	if err != nil {
		return err
	}
	s.releaseIDs()
	s.ids, err = w.findMintIDs(ctx, started.CountNeededIDs())
	if err != nil {
		return err
	}
	// The search's replies may have shown a succession.
	if err := w.checkMintKey(s.key, s.keyPath); err != nil {
		return err
	}
	started.Supply(w.signMints(s.key, s.ids))
	return nil
}

// findMintIDs reserves count free IDs in the host. The caller releases what it returns, also with an error.
func (w *Wallet) findMintIDs(ctx context.Context, count int) ([]coin.ID, error) {
	diagnosis := w.startDiagnosis(ctx, count)
	ids, err := awaitResult(ctx, count, func(timeout time.Duration, done func([]coin.ID, error)) client.Cancel {
		return w.client.FindMintIDs(&w.host.mintReservations, count, timeout, done)
	})
	cause := diagnosis.finish(err == nil && ids == nil)
	if err == nil && ids == nil {
		err = buildQuorumError("no free coin ID is known", cause, "no ID was signed")
	}
	return ids, err
}

func (w *Wallet) signMints(key ed25519.PrivateKey, ids []coin.ID) []client.Offer {
	return buildInParallel(len(ids), func(index int) client.Offer {
		version := coin.Version{Coin: ids[index]}
		signature := ed25519.Sign(key, coin.BuildMintMessage(w.Fleet().ID, version.Coin, w.deriveRoot(version.Next())))
		return client.Offer{Version: version, MintSignature: (*[ed25519.SignatureSize]byte)(signature)}
	})
}

// loadMintKey reads the key file path, which must hold the fleet's current mint key.
func (w *Wallet) loadMintKey(ctx context.Context, path string) (ed25519.PrivateKey, error) {
	key, err := textinput.ReadInterruptibly(ctx, func() (ed25519.PrivateKey, error) { return fleet.LoadMintKey(path) })
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, buildQuorumError("no free coin ID is known", "the timeout ended before "+path+" was read", "no ID was signed")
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
