package wallet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/denomination"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/textinput"
)

// MintRequest is the argument of [Wallet.Mint].
type MintRequest struct {
	// KeyPath is the fleet's private mint key file. A repeat reads it only to replace IDs that another mint has won.
	KeyPath string
	// Key, unless it is nil, is used in place of the file KeyPath.
	Key ed25519.PrivateKey
	// Amount is the value of the new coins, of which there are at most MaxPaymentCoins. Count is its earlier name.
	Amount, Count int
	// Denomination is the value of each coin, and divides Amount. With 0, the mint takes 10 coins of each
	// denomination from the smallest up, as far as Amount allows, and the rest in the fewest coins.
	Denomination int
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// RestoreID is optional: the [Gap.RestoreID] that was current when the caller created IdempotencyKey.
	RestoreID RestoreID
	// Deferral is optional.
	Deferral *Deferral
}

// Mint creates coins with the lowest free IDs in this wallet. Any number of wallets may mint at once: the servers give
// an ID that two have chosen to one, and the other takes a new ID. If the timeout ends first, [TransferResult.LostIDs]
// counts those coins, and only a repeat of the mint finishes them. A mint thus never creates more than Amount,
// and less only if it reports the others as [OutcomeTaken] or [OutcomeInvalid], or as [OutcomeAlreadyReceived]
// because a copy of this wallet has minted their IDs.
// The errors to expect are [ErrOtherFleet] and [ErrNoQuorum], after which nothing was minted.
func (w *Wallet) Mint(ctx context.Context, request MintRequest) (TransferResult, error) {
	amount, values, err := w.planMint(ctx, &request)
	if err != nil {
		return TransferResult{}, fmt.Errorf("mint: %w", err)
	}
	signer := mintSigner{wallet: w, keyPath: request.KeyPath}
	if request.Key != nil {
		signer.keyPath, signer.givenKey = "the given key", request.Key
	}
	defer signer.releaseIDs()
	c := call{wallet: w, coinCount: len(values)}
	c.approve = func(ctx context.Context, started *operation.Call) error {
		return signer.supplyOffers(ctx, started, values)
	}
	c.replaceIDs = func(ctx context.Context, started *operation.Call) error {
		return signer.supplyOffers(ctx, started, started.ListLostValues())
	}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindMint, Count: amount, Denomination: request.Denomination, MaxBalance: MaxAmount,
		Key: request.IdempotencyKey, RestoreID: findRestoreID(request.IdempotencyKey, request.RestoreID),
	}, request.Deferral)
}

// planMint returns the amount of request, and the value of each of its coins.
func (w *Wallet) planMint(ctx context.Context, request *MintRequest) (amount int, values []coin.Value, err error) {
	amount, err = resolveAmount(request.Amount, request.Count)
	if err := cmp.Or(err, checkAmount("count", amount, 1)); err != nil {
		return 0, nil, err
	}
	servers, value := w.Fleet(), request.Denomination
	if value > 0 && !slices.Contains(servers.ListDenominations(), value) {
		if servers, err = w.ConfirmFleet(ctx); err != nil && !slices.Contains(servers.ListDenominations(), value) {
			return 0, nil, err
		}
	}
	stocks := denomination.BuildMix(servers.ListDenominations(), amount)
	switch unit := servers.GetUnit(); {
	case value == 0:
	case !slices.Contains(servers.ListDenominations(), value):
		return 0, nil, fmt.Errorf("%w: the denomination is %d, expected one of %v smallest units",
			ErrInvalidRequest, value, servers.ListDenominations())
	case amount%value != 0:
		return 0, nil, fmt.Errorf("%w: the amount is %s, expected a multiple of the denomination %s",
			ErrInvalidRequest, unit.FormatAmount(amount), unit.FormatAmount(value))
	default:
		stocks = []denomination.Stock{{Value: value, Count: amount / value}}
	}
	if err := checkCoinCount(denomination.CountCoins(stocks)); err != nil {
		return 0, nil, err
	}
	for _, stock := range stocks {
		values = append(values, slices.Repeat([]coin.Value{coin.NewValue(stock.Value)}, stock.Count)...)
	}
	return amount, values, nil
}

// mintSigner gives one call of Mint its coins.
type mintSigner struct {
	wallet  *Wallet
	keyPath string
	// givenKey replaces the file, unless it is nil.
	givenKey ed25519.PrivateKey
	// key is nil until it is needed. It is read once, since keyPath may be a pipe.
	key ed25519.PrivateKey
	// ids holds the latest coins, which are reserved in the host.
	ids []coin.ID
}

func (s *mintSigner) releaseIDs() {
	s.wallet.host.mintReservations.Release(s.ids)
	s.ids = nil
}

// supplyOffers signs a free ID for each of values.
func (s *mintSigner) supplyOffers(ctx context.Context, started *operation.Call, values []coin.Value) (err error) {
	w := s.wallet
	if s.key == nil {
		s.key, err = w.loadMintKey(ctx, s.keyPath, s.givenKey)
	}
	if err != nil {
		return err
	}
	s.releaseIDs()
	s.ids, err = w.findMintIDs(ctx, values)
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

// findMintIDs reserves in the host a free ID for each of values, and returns them in
// ascending order. The caller releases what it returns, also with an error.
func (w *Wallet) findMintIDs(ctx context.Context, values []coin.Value) ([]coin.ID, error) {
	counts := map[coin.Value]int{}
	for _, value := range values {
		counts[value]++
	}
	diagnosis := w.startDiagnosis(ctx, len(values))
	var searches errgroup.Group
	found := make([][]coin.ID, len(counts))
	for index, value := range slices.Sorted(maps.Keys(counts)) {
		search := func(timeout time.Duration, done func([]coin.ID, error)) client.Cancel {
			return w.client.FindMintIDs(&w.host.mintReservations, value, counts[value], timeout, done)
		}
		searches.Go(func() (err error) {
			found[index], err = awaitResult(ctx, len(values), search)
			return err
		})
	}
	err := searches.Wait()
	ids := slices.Concat(found...)
	slices.Sort(ids)
	cause := diagnosis.finish(err == nil && len(ids) < len(values))
	if err == nil && len(ids) < len(values) {
		err = buildQuorumError("no free coin ID is known", cause, "no ID was signed")
	}
	return ids, err
}

func (w *Wallet) signMints(key ed25519.PrivateKey, ids []coin.ID) []client.Offer {
	servers := w.Fleet()
	return buildInParallel(len(ids), func(index int) client.Offer {
		offer := client.Offer{Version: coin.Version{Coin: ids[index]}}
		offer.Value, _ = servers.GetValueTable().FindValue(offer.Coin)
		message := coin.BuildValuedMintMessage(servers.ID, offer.Coin, w.deriveRoot(offer.Next()), offer.Value)
		offer.MintSignature = (*[ed25519.SignatureSize]byte)(ed25519.Sign(key, message))
		return offer
	})
}

// loadMintKey returns key, or else reads the key file path. It must be the fleet's current mint key.
func (w *Wallet) loadMintKey(ctx context.Context, path string, key ed25519.PrivateKey) (_ ed25519.PrivateKey, err error) {
	if key == nil {
		key, err = textinput.ReadInterruptibly(ctx, func() (ed25519.PrivateKey, error) { return fleet.LoadMintKey(path) })
	} else if len(key) != ed25519.PrivateKeySize {
		err = fmt.Errorf("%w: the mint key has %d bytes, expected %d", ErrInvalidRequest, len(key), ed25519.PrivateKeySize)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, buildQuorumError("no free coin ID is known", "the timeout ended before "+path+" was read", "no ID was signed")
	} else if err != nil {
		return nil, err
	}
	if !w.Fleet().MintKey.Equal(key.Public()) {
		if _, err := w.ConfirmFleet(ctx); err != nil && !w.Fleet().MintKey.Equal(key.Public()) {
			return nil, err
		}
	}
	return key, w.checkMintKey(key, path)
}

func (w *Wallet) checkMintKey(key ed25519.PrivateKey, path string) error {
	if current := w.host.follower.AwaitFleet(); !current.MintKey.Equal(key.Public()) {
		return fmt.Errorf("%w: %s is not the mint key of fleet %x", ErrOtherFleet, path, current.ID)
	}
	return nil
}
