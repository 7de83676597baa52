package simulator

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

const (
	// rangeSize is the number of coin IDs in a segment of the store, and in a range of catch-up.
	rangeSize = wire.MaxComparedBlocks * wire.BlockSize
	// unmintedCoin is alone in its range, which is empty until the coin gets a vote.
	unmintedCoin coin.ID = 2*rangeSize + 2
	// firstKeyCoinIndex is the index of wallet P's key coin. Those of the other wallets follow.
	firstKeyCoinIndex = 3
	maxCoinCount      = firstKeyCoinIndex + maxWalletCount
	// coinIndexModulus is such that an ID modulo it is the ID's index in coinIDs.
	coinIndexModulus = 8
)

// coinIDs holds the coins of the largest layout, which lie in five blocks of four ranges.
var coinIDs = [maxCoinCount]coin.ID{0, 1, unmintedCoin, rangeSize + 3, wire.BlockSize + 4, 5, 3*rangeSize + 6}

// getCoinIndex returns the index of id, which must be in coinIDs.
func getCoinIndex(id coin.ID) int { return int(id % coinIndexModulus) }

func getKeyCoin(wallet WalletIndex) coin.ID { return coinIDs[firstKeyCoinIndex+wallet] }

var (
	fleetID = coin.FleetID{'s', 'i', 'm'}
	mintKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

var getChannelKeys = sync.OnceValues(func() (privateKeys []hpke.PrivateKey, publicKeys []hpke.PublicKey) {
	for index := range byte(coin.MaxServers) {
		key, err := channel.NewPrivateKey([32]byte{1: index + 1})
		if err != nil {
			panic(err) // Every 32-byte string is an X25519 key.
		}
		privateKeys, publicKeys = append(privateKeys, key), append(publicKeys, key.PublicKey())
	}
	return privateKeys, publicKeys
})

// identityKeys caches getIdentityKey by seed.
var identityKeys sync.Map

// getIdentityKey returns the key that server has after successionCount successions.
func getIdentityKey(server coin.ServerIndex, successionCount int) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{1, byte(server), byte(successionCount)}
	key, isCached := identityKeys.Load(seed)
	if !isCached {
		key, _ = identityKeys.LoadOrStore(seed, ed25519.NewKeyFromSeed(seed[:]))
	}
	return key.(ed25519.PrivateKey)
}

func (l Layout) getCoins() []coin.ID {
	if l.HasKeyCoins {
		return coinIDs[:firstKeyCoinIndex+l.WalletCount]
	}
	return coinIDs[:firstKeyCoinIndex]
}

// getFirstOwner returns the wallet that owns generation 1 of id at the start, or false if id is unminted.
func getFirstOwner(id coin.ID) (WalletIndex, bool) {
	if index := getCoinIndex(id); index >= firstKeyCoinIndex {
		return WalletIndex(index - firstKeyCoinIndex), true
	}
	return walletP, id != unmintedCoin
}

// ownership holds one wallet's secrets for one coin version.
type ownership struct {
	wallet  WalletIndex
	version coin.Version
	numbers []coin.AuthenticityNumber
	tokens  []coin.SpendToken
	tree    coin.Tree
}

type ownershipKey struct {
	size    quorum.Size
	wallet  WalletIndex
	version coin.Version
}

// ownerships caches deriveOwnership across simulations, which all use the same wallet seeds.
var ownerships sync.Map

func deriveOwnership(size quorum.Size, wallet WalletIndex, version coin.Version) *ownership {
	key := ownershipKey{size, wallet, version}
	if cached, ok := ownerships.Load(key); ok {
		return cached.(*ownership)
	}
	seed := wallet.getSeed()
	derived := &ownership{wallet: wallet, version: version, tokens: seed.DeriveTokens(version, int(size))}
	for server := range size.All().Members() {
		derived.numbers = append(derived.numbers, seed.DeriveNumber(version, server))
	}
	derived.tree.Build(version, derived.tokens)
	ownerships.Store(key, derived)
	return derived
}

// signMint returns the mint signature that gives o its coin.
func (o *ownership) signMint() *[64]byte {
	return (*[64]byte)(ed25519.Sign(mintKey, coin.BuildMintMessage(fleetID, o.version.Coin, o.tree.Root())))
}

// fleetImage holds each server's disk and witness after the fleet's first start.
type fleetImage []snapshot

// fleetImages maps a Layout to the function that builds its image once.
var fleetImages sync.Map

func getFleetImage(layout Layout) (fleetImage, error) {
	build, _ := fleetImages.LoadOrStore(layout, sync.OnceValues(func() (fleetImage, error) { return buildFleetImage(layout) }))
	return build.(func() (fleetImage, error))()
}

func buildFleetImage(layout Layout) (fleetImage, error) {
	w := newWorld(layout, 0, nil)
	for _, m := range w.machines {
		m.fs = memfs.New()
		if err := m.buildFirstDisk(); err != nil {
			return nil, fmt.Errorf("build the disk of server %d: %w", m.index, err)
		}
		m.start()
	}
	isServing := func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.isServing() })
	}
	if !w.runUntil(time.Minute, isServing) {
		w.fail(ErrLiveness, "the fleet's first start did not finish")
	}
	w.runFor(5 * time.Second)
	return w.takeImage(), w.err
}

func (w *world) takeImage() fleetImage {
	image := make(fleetImage, len(w.machines))
	for index, m := range w.machines {
		image[index] = *m.takeSnapshot()
	}
	return image
}

func (m *machine) buildFirstDisk() error {
	coins, err := store.Open(m.getStoreOptions())
	if err != nil {
		return err
	}
	for _, id := range m.world.layout.getCoins() {
		wallet, isMinted := getFirstOwner(id)
		if !isMinted {
			continue
		}
		var state replica.State
		owner := deriveOwnership(m.world.layout.Size, wallet, coin.Version{Coin: id, Generation: 1})
		state.Record = quorum.Record{Generation: 1, Tag: coin.BuildTag(owner.tree.Root(), coin.Memo{})}
		state.HasNumber, state.Number = true, owner.numbers[m.index]
		coins.Put(id, state)
	}
	return errors.Join(coins.Checkpoint(context.Background()), coins.Close())
}
