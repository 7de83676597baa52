package engine

import (
	"bytes"
	"crypto/hpke"
	"slices"
	"sync/atomic"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Fleet is what a wallet knows about the servers. Clients may share one. Its methods are safe for concurrent use.
type Fleet struct {
	Size quorum.Size
	// ChannelKeys holds each server's pinned HPKE key, unless ReplaceServer has given it another.
	ChannelKeys []hpke.PublicKey
	// GetLiveStreams, if not nil, returns the servers that read their TCP connections. It must not block.
	GetLiveStreams func() quorum.Set
	// Sequence is the number of successions that the wallet knows.
	Sequence atomic.Uint32

	values   atomic.Pointer[coin.ValueTable]
	bindings [coin.MaxServers]atomic.Pointer[channel.Binding]
	// sharedBindings holds the results of GetSharedBinding, and sharedUseCounts counts its calls.
	sharedBindings  [coin.MaxServers]atomic.Pointer[channel.Binding]
	sharedUseCounts [coin.MaxServers]atomic.Uint32
}

// maxSharedBindingUses keeps the chance that two random nonces under one binding are equal below 2^-48.
const maxSharedBindingUses = 1 << 24

// GetSharedBinding returns a binding to the current key of server, for one request without a key coin.
// Only wallets that trust one process with their seeds may share it.
func (f *Fleet) GetSharedBinding(server coin.ServerIndex) (*channel.Binding, error) {
	binding, key := f.sharedBindings[server].Load(), f.GetChannelKey(server)
	isUsedUp := f.sharedUseCounts[server].Add(1)%maxSharedBindingUses == 0
	if binding != nil && binding.PublicKey == key && !isUsedUp {
		return binding, nil
	}
	binding, err := channel.NewBinding(key)
	if err == nil {
		f.sharedBindings[server].Store(binding)
	}
	return binding, err
}

// ReplaceServer records that server has had another key than key, so that an AN alone no longer authenticates it.
func (f *Fleet) ReplaceServer(server coin.ServerIndex, key hpke.PublicKey) error {
	if current := f.GetBinding(server); current != nil && bytes.Equal(current.PublicKey.Bytes(), key.Bytes()) {
		return nil
	}
	binding, err := channel.NewBinding(key)
	if err == nil {
		f.bindings[server].Store(binding)
	}
	return err
}

// GetBinding returns nil for a server that was never replaced.
func (f *Fleet) GetBinding(server coin.ServerIndex) *channel.Binding {
	return f.bindings[server].Load()
}

// GetChannelKey returns the current public key of server.
func (f *Fleet) GetChannelKey(server coin.ServerIndex) hpke.PublicKey {
	if binding := f.GetBinding(server); binding != nil {
		return binding.PublicKey
	}
	return f.ChannelKeys[server]
}

// SetValueTable replaces the value ranges with table, which includes them.
func (f *Fleet) SetValueTable(table coin.ValueTable) { f.values.Store(&table) }

// GetValueTable returns the value ranges that the wallet knows.
func (f *Fleet) GetValueTable() coin.ValueTable {
	if table := f.values.Load(); table != nil {
		return *table
	}
	return nil
}

// MayLackValues reports whether a server at sequence may know a range for one of coins that the wallet lacks.
func (f *Fleet) MayLackValues(sequence uint8, coins []coin.Version) bool {
	return uint32(sequence) > f.Sequence.Load() && slices.ContainsFunc(coins, func(version coin.Version) bool {
		_, isFinal := f.GetValueTable().FindValue(version.Coin)
		return !isFinal
	})
}
