package daemon

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"example.com/lodestone/fleet"
)

func TestDisconnectedRelayStaysUntilItIsRevokedOrReplaced(t *testing.T) {
	var relays ownRelays
	connect := func(key byte, port uint16, now time.Duration) {
		relay := fleet.Relay{Key: ed25519.PublicKey{key}, Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
		relays.recordContact(&fleet.RelayCertificate{Relay: relay}, now)
	}
	requireCount := func(step string, revokedKey byte, now time.Duration, expected int) {
		t.Helper()
		relays.updateRevocations(func(key ed25519.PublicKey) bool { return key[0] == revokedKey }, now)
		if actual := relays.describeDisconnected(nil); len(actual) != expected {
			t.Fatalf("%s: the disconnected relays are %+v, expected %d", step, actual, expected)
		}
	}
	connect(1, 1, 0)
	requireCount("an hour later", 0, time.Hour, 1)
	connect(1, 2, time.Hour)
	connect(2, 2, time.Hour)
	requireCount("a move and a new key", 0, time.Hour, 1)
	requireCount("a revocation", 2, 2*time.Hour, 1)
	connect(2, 2, 3*time.Hour)
	requireCount("the revoked relay runs", 2, 3*time.Hour, 1)
	requireCount("the revoked relay has stopped", 2, 4*time.Hour, 0)
}
