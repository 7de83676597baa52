package client

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// proofSet holds, for some servers, one proof for each coin of a repairPart.
type proofSet [coin.MaxServers][]wire.Proof

// deriveProofs passes to then the proofs of versions for servers, with Merkle paths
// for withPaths. A full batch takes about 10 ms, so many coins are derived
// outside the lock, where they do not delay payments.
func (c *Client) deriveProofs(versions []coin.Version, servers, withPaths quorum.Set, then func(*proofSet)) {
	memos := make([]coin.Memo, len(versions))
	for index, version := range versions {
		memos[index] = c.ledger.holdings[version.Coin].memo
	}
	if len(versions) < minParallelCount {
		then(c.buildProofs(versions, memos, servers, withPaths))
		return
	}
	c.config.Host.AfterFunc(0, func() {
		proofs := c.buildProofs(versions, memos, servers, withPaths)
		c.mutex.Lock()
		defer c.unlock()
		if c.closeError == nil {
			then(proofs)
		}
	})
}

// buildProofs reads only the Client's configuration, and needs no lock.
func (c *Client) buildProofs(versions []coin.Version, memos []coin.Memo, servers, withPaths quorum.Set) *proofSet {
	proofs := new(proofSet)
	storage := make([]wire.Proof, servers.Len()*len(versions))
	for server := range servers.Members() {
		proofs[server], storage = storage[:len(versions)], storage[len(versions):]
	}
	c.forEach(len(versions), func(index int) {
		var numbers [coin.MaxServers]coin.AuthenticityNumber
		var tree coin.Tree
		c.deriveTree(versions[index], &numbers, &tree)
		for server := range servers.Members() {
			proof := &proofs[server][index]
			if proof.Number, proof.Memo = numbers[server], memos[index]; withPaths.Has(server) {
				proof.Path = new(tree.Path(server))
			}
		}
	})
	return proofs
}

// deriveNumbers returns the proofs of versions for server, without paths.
func (c *Client) deriveNumbers(versions []coin.Version, server coin.ServerIndex) []wire.Proof {
	proofs := make([]wire.Proof, len(versions))
	for index, version := range versions {
		proofs[index].Number = c.config.Seed.DeriveNumber(version, server)
	}
	return proofs
}

// deriveTree sets numbers to the ANs of version, and tree to its Merkle tree.
func (c *Client) deriveTree(version coin.Version, numbers *[coin.MaxServers]coin.AuthenticityNumber, tree *coin.Tree) {
	var tokens [coin.MaxServers]coin.SpendToken
	for server := range c.size.All().Members() {
		numbers[server] = c.config.Seed.DeriveNumber(version, server)
		tokens[server] = numbers[server].DeriveToken()
	}
	tree.Build(version, tokens[:c.size])
}
