package rpc

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// maxKeyMisses is the number of unknown-key hints after which requests to a server use its public key.
const maxKeyMisses = 3

// keyMissCounts has two bits for each server.
type keyMissCounts uint64

func (m *keyMissCounts) get(server coin.ServerIndex) int { return int(*m >> (2 * server) & 3) }

func (m *keyMissCounts) set(server coin.ServerIndex, count int) {
	*m = *m&^(3<<(2*server)) | keyMissCounts(count)<<(2*server)
}

// ChooseKeyCoin returns a coin that probably passes on server, or false if there is none.
func (c *Caller) ChooseKeyCoin(server coin.ServerIndex) (coin.Version, bool) {
	if c.keyMisses.get(server) >= maxKeyMisses {
		return coin.Version{}, false
	}
	preferred, hasPreferred := c.preferredKeys[server]
	return c.Engine.Ledger.SelectKeyCoin(server, preferred, hasPreferred)
}

// FindKeyedServers returns the servers for which ChooseKeyCoin has a coin.
func (c *Caller) FindKeyedServers() quorum.Set {
	servers := c.Engine.Ledger.FindKeyedServers(c.Engine.Size.All())
	for server, preferred := range c.preferredKeys {
		if c.Engine.Ledger.IsOwned(preferred) {
			servers = servers.With(server)
		}
	}
	for server := range servers.Members() {
		if c.keyMisses.get(server) >= maxKeyMisses {
			servers = servers.Without(server)
		}
	}
	return servers
}

// ChooseKeyedServers returns up to count serving servers, without those that need their public key if enough others serve.
func (c *Caller) ChooseKeyedServers(count int) quorum.Set {
	if keyed := c.Serving & c.FindKeyedServers(); keyed.Len() >= count {
		return c.ChooseServers(keyed, count)
	}
	return c.ChooseServers(c.Serving, count)
}

// noteKeyMiss records a hint that server could not open a frame under keyCoin.
// Anyone can forge it, so it only costs a check of that coin.
func (c *Caller) noteKeyMiss(server coin.ServerIndex, keyCoin coin.Version) {
	if id, ok := c.preferredKeys[server]; ok && id == keyCoin.Coin {
		delete(c.preferredKeys, server)
	}
	if entries := c.Engine.Ledger.AppendConfirmation(nil, keyCoin, 0, 0, quorum.Set(0).With(server)); entries != nil {
		c.keyMisses.set(server, min(c.keyMisses.get(server)+1, maxKeyMisses))
		c.Engine.Commit(entries, nil)
		c.Repairs.ScheduleRepair(quorum.Set(0).With(server), keyCoin.Coin)
	}
}

// NotePassingCoin makes id the key coin for a server that has missed keys.
func (c *Caller) NotePassingCoin(server coin.ServerIndex, id coin.ID) {
	if c.keyMisses.get(server) > 0 && c.Engine.Ledger.IsOwned(id) {
		c.keyMisses.set(server, 0)
		lazymap.Put(&c.preferredKeys, server, id)
	}
}
