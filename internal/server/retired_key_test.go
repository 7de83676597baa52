package server

import (
	"crypto/ed25519"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const successor coin.ServerIndex = 1

var retiredSigner = replica.Signer{Server: successor, KeyNumber: 1, Key: identityKeys[successor]}

// startNodeAfterSuccession returns server 0 of a fleet in which successor has the identity key of server 2.
func startNodeAfterSuccession(t *testing.T) *Node {
	f := newRepairFleet(t, 1)
	node, err := NewNode(Config{
		Self: 0, Size: f.size, Host: f.hosts[0], Store: f.openEmptyStore(0), ChannelKey: f.channelKey, IdentityKey: identityKeys[0],
		ListIdentityKeys: func(server coin.ServerIndex) []ed25519.PublicKey {
			if server == successor {
				return append(listIdentityKeys(server), listIdentityKeys(2)...)
			}
			return listIdentityKeys(server)
		},
	})
	f.requireNoError(err)
	return node
}

func offerIncarnation(node *Node, from coin.ServerIndex, incarnation replica.Incarnation) (isAdmitted bool) {
	node.HandlePeerMessages(from, [][]byte{wire.EncodePeerMessage(&wire.Heartbeat{HasIncarnation: true, Set: []replica.Incarnation{incarnation}})})
	_, isAdmitted = node.writer.members.GetLineage().Set.GetTrust(incarnation)
	return isAdmitted
}

func TestIncarnationsOfARetiredKeyDoNotUseTheSuccessorsQuota(t *testing.T) {
	t.Parallel()
	node, current := startNodeAfterSuccession(t), replica.Signer{Server: successor, KeyNumber: 2, Key: identityKeys[2]}
	for id := range uint64(300) {
		if !offerIncarnation(node, forgingServer, retiredSigner.Sign(replica.Incarnation{ID: id + 1})) {
			t.Fatalf("entry %d of the retired key was refused, expected every forwarded entry to be admitted", id)
		}
	}
	if !offerIncarnation(node, successor, current.Sign(replica.Incarnation{ID: 1, Number: 1})) {
		t.Error("the successor's ID was refused after 300 entries of the retired key, expected it to be admitted")
	}
}

// This is an expected failure, which journal/retired-key-incarnations.md describes.
func TestRetiredKeyChangesTheEpochWithoutAQuota(t *testing.T) {
	t.Parallel()
	const quota, entryCount = 256, 400
	node := startNodeAfterSuccession(t)
	countEpochChanges := func(signer replica.Signer) (changeCount int) {
		for id := range uint64(entryCount) {
			epoch := node.writer.members.GetEpoch()
			if offerIncarnation(node, forgingServer, signer.Sign(replica.Incarnation{ID: id + 1})); node.writer.members.GetEpoch() != epoch {
				changeCount++
			}
		}
		return changeCount
	}
	if ownCount, retiredCount := countEpochChanges(getSigner(forgingServer)), countEpochChanges(retiredSigner); ownCount != quota || retiredCount != entryCount {
		t.Errorf("a server changed the epoch %d times with its own key and %d times with a retired one, expected %d and the known excess of %d",
			ownCount, retiredCount, quota, entryCount)
	}
}
