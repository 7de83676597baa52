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
		Self: 0, Size: f.size, Driver: f.drivers[0], Store: f.openEmptyStore(0), ChannelKey: f.channelKey, IdentityKey: identityKeys[0],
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

// offerFromTwoPeers makes node merge incarnation without a check of its signature.
func offerFromTwoPeers(t *testing.T, node *Node, incarnation replica.Incarnation) {
	t.Helper()
	offerIncarnation(node, forgingServer, incarnation)
	if !offerIncarnation(node, successor, incarnation) {
		t.Fatalf("entry %d of two peers was refused, expected it to be merged", incarnation.ID)
	}
}

func TestRetiredKeyChangesNothingOnceItsSuccessorHasAnID(t *testing.T) {
	t.Parallel()
	informed, other := startNodeAfterSuccession(t), startNodeAfterSuccession(t)
	if !offerIncarnation(informed, forgingServer, retiredSigner.Sign(replica.Incarnation{ID: 1})) {
		t.Fatal("an entry of the retired key was refused before the successor's first ID")
	}
	current := replica.Signer{Server: successor, KeyNumber: 2, Key: identityKeys[2]}
	for _, node := range []*Node{informed, other} {
		offerIncarnation(node, successor, current.Sign(replica.Incarnation{ID: 1000, Number: 1}))
	}
	for id := range uint64(400) {
		if offerIncarnation(informed, forgingServer, retiredSigner.Sign(replica.Incarnation{ID: id + 2})) {
			t.Fatalf("entry %d of the retired key was admitted from one peer", id+2)
		}
	}
	offerFromTwoPeers(t, informed, retiredSigner.Sign(replica.Incarnation{ID: 500}))
	if actual, expected := informed.writer.members.GetEpoch(), other.writer.members.GetEpoch(); actual != expected {
		t.Errorf("the only holder of two retired entries has epoch %x, expected its peer's %x", actual, expected)
	}
}

// Two disks of a rehearsal can bring an entry under a key that the fleet never had.
func TestUnknownKeyOfTwoPeersHidesNoRecovery(t *testing.T) {
	t.Parallel()
	node := startNodeAfterSuccession(t)
	unknown := replica.Signer{Server: successor, KeyNumber: 3, Key: identityKeys[0]}
	offerFromTwoPeers(t, node, unknown.Sign(replica.Incarnation{ID: 1, Number: 1}))
	epoch := node.writer.members.GetEpoch()
	current := replica.Signer{Server: successor, KeyNumber: 2, Key: identityKeys[2]}
	offerIncarnation(node, successor, current.Sign(replica.Incarnation{ID: 2, Number: 2}))
	if node.writer.members.GetEpoch() == epoch {
		t.Error("a recovery under the current key left the epoch unchanged")
	}
}
