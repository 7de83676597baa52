package operation

import (
	"fmt"
	"slices"
	"sync"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// PeerKeyPrefix starts the keys that a host derives for a transfer between its accounts. No caller may use it.
const PeerKeyPrefix = "lodestone-transfer:"

// Peer is the other account of an operation that belongs to a transfer inside a host. It is immutable.
//
// A send with a Peer is addressed: its payment never leaves the host, which receives it in the Peer under the key of
// [BuildPeerKey]. Only that receive, or the host's cancel after the Peer has refused it, can end the send.
type Peer struct {
	Account string
	// Amount is what the Peer keeps of a send. It is 0 in the change or refund, and in every other kind.
	Amount int64
	// RestoreID is that of the Peer when a send with an Amount was stored, and so when its derived key was created.
	RestoreID client.RestoreID
}

// BuildPeerKey returns the key of the receive of the addressed send id of account, and of its cancel.
// IDs never recur, so every attempt, also in a restored host, has the same key, and no other send has it.
func BuildPeerKey(account string, id uint64) string {
	return fmt.Sprintf("%s%s:%d", PeerKeyPrefix, account, id)
}

// IsAddressed reports whether r is a send with a Peer.
func (r *Record) IsAddressed() bool { return r.Kind == KindSend && r.Peer != nil }

// addressedSends holds the coins of the addressed sends that the history does not show yet.
type addressedSends struct {
	mutex    sync.Mutex
	versions map[*Record][]coin.Version
}

// trackUntilSynced adds send, and returns the function that removes it and then calls done, unless that is nil.
func (a *addressedSends) trackUntilSynced(send *Record, done func(error)) func(error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.versions == nil {
		a.versions = map[*Record][]coin.Version{}
	}
	a.versions[send] = send.ListOpenVersions()
	return func(err error) {
		a.mutex.Lock()
		delete(a.versions, send)
		if len(a.versions) == 0 {
			a.versions = nil
		}
		a.mutex.Unlock()
		if done != nil {
			done(err)
		}
	}
}

// findAddressedCoins returns the open coins of every addressed send whose coins the ledger had as sent before the call.
func (m *Machine) findAddressedCoins() (map[coin.Version]bool, error) {
	var versions []coin.Version
	m.addressed.mutex.Lock()
	for _, unsynced := range m.addressed.versions {
		versions = append(versions, unsynced...)
	}
	m.addressed.mutex.Unlock()
	sends, err := m.storage.ListAddressedSends()
	for _, send := range sends {
		versions = append(versions, send.ListOpenVersions()...)
	}
	isAddressed := make(map[coin.Version]bool, len(versions))
	for _, version := range versions {
		isAddressed[version] = true
	}
	return isAddressed, err
}

// omitAddressedCoins returns the sent versions that a caller's cancel may take. It refuses one that the caller has
// named. A cancel that raced with the Peer's receive could win a part of the coins.
func (c *Call) omitAddressedCoins(versions []coin.Version) ([]coin.Version, error) {
	isAddressed, err := c.machine.findAddressedCoins()
	index := slices.IndexFunc(versions, func(version coin.Version) bool { return isAddressed[version] })
	if err == nil && index >= 0 && len(c.ids) > 0 {
		err = buildAddressedError(fmt.Sprintf("coin %d", versions[index].Coin))
	}
	return slices.DeleteFunc(versions, func(version coin.Version) bool { return isAddressed[version] }), err
}

func buildAddressedError(subject string) error {
	return fmt.Errorf("%w: %s belongs to a transfer between accounts, which only the host finishes or takes back",
		client.ErrNotOwned, subject)
}
