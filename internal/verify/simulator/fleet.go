package simulator

import (
	"crypto/ed25519"
	"crypto/hpke"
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
)

// The coins of every layout. Wallet i's key coin, if it has one, is firstKeyCoin+i.
const (
	unmintedCoin coin.ID = 2
	firstKeyCoin coin.ID = 3
	maxCoinCount         = int(firstKeyCoin) + maxWalletCount
)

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

func (l Layout) getCoinCount() coin.ID {
	if l.HasKeyCoins {
		return firstKeyCoin + coin.ID(l.WalletCount)
	}
	return firstKeyCoin
}

// getFirstOwner returns the wallet that owns generation 1 of id at the start, or false if id is unminted.
func getFirstOwner(id coin.ID) (WalletIndex, bool) {
	if id >= firstKeyCoin {
		return WalletIndex(id - firstKeyCoin), true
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
		if err := store.Build(m.getStoreOptions(), int(layout.getCoinCount()), m.getFirstState); err != nil {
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
	image := make(fleetImage, len(w.machines))
	for index, m := range w.machines {
		image[index] = *m.takeSnapshot()
	}
	return image, w.err
}

func (m *machine) getFirstState(id coin.ID) (state replica.State) {
	if wallet, isMinted := getFirstOwner(id); isMinted {
		owner := deriveOwnership(m.world.layout.Size, wallet, coin.Version{Coin: id, Generation: 1})
		state.Record = quorum.Record{Generation: 1, Tag: coin.BuildTag(owner.tree.Root(), coin.Memo{})}
		state.HasNumber, state.Number = true, owner.numbers[m.index]
	}
	return state
}
