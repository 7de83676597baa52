package gateway

import (
	"net/netip"
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

func TestRecordKeepsEachKindOfEndpoint(t *testing.T) {
	for _, endpoint := range []wire.Endpoint{
		{Address: netip.MustParseAddrPort("192.0.2.1:7")},
		{Address: netip.MustParseAddrPort("[::ffff:192.0.2.1]:8"), LocalAddress: netip.MustParseAddr("192.0.2.2")},
		{Address: netip.MustParseAddrPort("[2001:db8::1]:65535"), LocalAddress: netip.MustParseAddr("2001:db8::2")},
	} {
		expected := subscription{
			sender: 1, subscriber: 2, sequence: 3, partner: 24, partnerProcess: 1 << 63, path: route.PushPath{
				Endpoint: endpoint, Client: 4,
			},
		}
		expected.session, _ = channel.NewKeyedSession(1, coin.AuthenticityNumber{5}, channel.Nonce{6}, nil)
		if parsed, ok := parseRecord(appendRecord(nil, &expected)); !ok || parsed != expected {
			t.Errorf("the record of %v did not parse to the same subscription", endpoint)
		}
		expected.partnerProcess, expected.partnerRelay = 0, 1<<31
		if parsed, ok := parseRecord(appendRecord(nil, &expected)); !ok || parsed != expected {
			t.Errorf("the record of %v with a relay did not parse to the same subscription", endpoint)
		}
	}
}

// BenchmarkRestoreRecords restores the fullest journal of a server with 160,000 subscriptions: two copies of 56 s.
func BenchmarkRestoreRecords(b *testing.B) {
	var records []byte
	for index := range 2 * 56 * 6600 {
		records = appendRecord(records, &subscription{sender: sender(index % 160_000)})
	}
	for b.Loop() {
		if count := New(Config{Size: fleetSize}).RestoreRecords(records, 0); count != 160_000 {
			b.Fatalf("restored %d subscriptions, expected 160000", count)
		}
	}
}
