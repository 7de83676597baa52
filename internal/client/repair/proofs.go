package repair

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// proofSet holds, for some servers, one proof for each coin of a part.
type proofSet [coin.MaxServers][]wire.Proof

// deriveProofs passes to then the proofs of versions for servers, with Merkle paths
// for withPaths. A full batch takes about 10 ms, so many coins are derived
// outside the lock, where they do not delay payments.
func deriveProofs(e *engine.Engine, versions []coin.Version, servers, withPaths quorum.Set, then func(*proofSet)) {
	memos := make([]coin.Memo, len(versions))
	for index, version := range versions {
		memos[index] = e.Ledger.GetMemo(version.Coin)
	}
	if len(versions) < engine.MinParallelCount {
		then(buildProofs(e, versions, memos, servers, withPaths))
		return
	}
	var proofs *proofSet
	e.RunUnlocked(func() { proofs = buildProofs(e, versions, memos, servers, withPaths) }, func() { then(proofs) })
}

// buildProofs reads only the Engine's configuration, and needs no lock.
func buildProofs(e *engine.Engine, versions []coin.Version, memos []coin.Memo, servers, withPaths quorum.Set) *proofSet {
	proofs := new(proofSet)
	storage := make([]wire.Proof, servers.Len()*len(versions))
	for server := range servers.Members() {
		proofs[server], storage = storage[:len(versions)], storage[len(versions):]
	}
	e.ForEach(len(versions), func(index int) {
		var numbers [coin.MaxServers]coin.AuthenticityNumber
		var tree coin.Tree
		e.DeriveTree(versions[index], &numbers, &tree)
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
func deriveNumbers(e *engine.Engine, versions []coin.Version, server coin.ServerIndex) []wire.Proof {
	proofs := make([]wire.Proof, len(versions))
	for index, version := range versions {
		proofs[index].Number = e.Config.Seed.DeriveNumber(version, server)
	}
	return proofs
}
