package transport

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestSetKeysDropsTheRetiredKeyAndAnnouncesFirst(t *testing.T) {
	announcements := make(chan string, 16)
	peers := startTestPeers(t, 3, PeerConfig{
		KeepaliveInterval: time.Hour, // A keepalive would announce the succession early.
		HandleSuccession:  func(_ coin.ServerIndex, text []byte) { announcements <- string(text) },
	})
	retired, config := peers[0].links[2].classes[wire.ClassBulk].current.Load(), peers[2].config
	config.SigningKey, config.Keys, config.Addresses = buildSigningKey(9), slices.Clone(config.Keys), slices.Clone(config.Addresses)
	config.Keys[2] = ed25519.PublicKey(config.SigningKey[ed25519.SeedSize:])
	peers[0].SetKeys(config.Keys, [][]byte{[]byte("succession")})
	if _, err := retired.raw.Conn.Write(nil); err == nil {
		t.Fatal("the connection of the retired key is open")
	}
	waitUntil(t, "the retired key has no link", func() bool { return !peers[0].GetConnectedPeers().Has(2) })
	successor := listenTestPeer(t, config)
	successor.start()
	waitUntil(t, "the successor has a link", func() bool { return peers[0].GetConnectedPeers().Has(2) })
	for _, receiver := range []testPeer{peers[1], successor} {
		for class := range wire.PeerClassCount {
			peers[0].Send(receiver.config.Self, class, []byte("message"), true)
			receiveValue(t, receiver.messages)
			if len(announcements) != 1 || <-announcements != "succession" || len(peers[2].messages) > 0 {
				t.Fatalf("peer %d got a %v message without one succession before it, or the retired key got one",
					receiver.config.Self, class)
			}
		}
	}
}
