package client

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// maxKeyMisses is the number of unknown-key hints after which requests to a server use its public key.
	maxKeyMisses = 3
	// maxKeyCandidates bounds the search for a key coin.
	maxKeyCandidates = 32
)

// keyTable chooses the key coin for each server. The oldest owned coin is the
// least likely to be missing from a restored snapshot.
type keyTable struct {
	// preferred holds, for each server that has missed a key, a coin seen to pass there since.
	preferred map[coin.ServerIndex]coin.ID
	misses    [coin.MaxServers]uint8
}

// chooseKeyCoin returns a coin that probably passes on server, or false if there is none.
func (c *Client) chooseKeyCoin(server coin.ServerIndex) (coin.Version, bool) {
	l := &c.ledger
	misses := c.keys.misses[server]
	if misses >= maxKeyMisses {
		return coin.Version{}, false
	}
	for len(l.order) > 0 && !l.isOwned(l.order[0]) {
		l.order = l.order[1:]
	}
	if id, ok := c.keys.preferred[server]; ok && l.isOwned(id) {
		return coin.Version{Coin: id, Generation: l.holdings[id].generation}, true
	}
	for _, id := range l.order[:min(len(l.order), maxKeyCandidates)] {
		if held, ok := l.holdings[id]; ok && held.getState() == StateOwned && !l.unconfirmedServers[id].Has(server) {
			return coin.Version{Coin: id, Generation: held.generation}, true
		}
	}
	return coin.Version{}, false
}

// noteKeyMiss records a hint that server could not open a frame under keyCoin.
// Anyone can forge it, so it only costs a check of that coin.
func (c *Client) noteKeyMiss(server coin.ServerIndex, keyCoin coin.Version) {
	if id, ok := c.keys.preferred[server]; ok && id == keyCoin.Coin {
		delete(c.keys.preferred, server)
	}
	if entries := c.ledger.appendConfirmation(nil, keyCoin, 0, 0, quorum.Set(0).With(server)); entries != nil {
		c.keys.misses[server] = min(c.keys.misses[server]+1, maxKeyMisses)
		c.commit(entries, nil)
		c.scheduleRepair(quorum.Set(0).With(server))
	}
}

// notePassingCoin makes id the key coin for a server that has missed keys.
func (c *Client) notePassingCoin(server coin.ServerIndex, id coin.ID) {
	if c.keys.misses[server] > 0 && c.ledger.isOwned(id) {
		c.keys.misses[server] = 0
		putInMap(&c.keys.preferred, server, id)
	}
}
