package wire

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
)

var exampleEnvelopes = []Envelope{{Client: 0x04030201, Server: 24, Frame: []byte{0xaa, 0xbb}}, {Client: 5, Frame: []byte{0xcc}}}

func buildPacket(envelopes []Envelope) []byte {
	var packet []byte
	for _, envelope := range envelopes {
		packet = AppendEnvelope(packet, envelope)
	}
	return packet
}

func TestPacketMatchesGoldenVector(t *testing.T) {
	const expected = "05" + "01020304" + "18" + "02aabb" + "05000000" + "00" + "01cc"
	if actual := hex.EncodeToString(buildPacket(exampleEnvelopes)); actual != expected {
		t.Errorf("packet = %s, expected %s", actual, expected)
	}
}

func TestEnvelopeOverheadCoversTheLargestFrame(t *testing.T) {
	packet := AppendEnvelope(nil, Envelope{Frame: make([]byte, MaxPacketSize)})
	if overhead := len(packet) - PacketHeaderSize - MaxPacketSize; overhead > MaxEnvelopeOverhead {
		t.Errorf("overhead = %d, expected at most %d", overhead, MaxEnvelopeOverhead)
	}
}

func TestParseEnvelopesStopsAtMalformedInput(t *testing.T) {
	packet := buildPacket(exampleEnvelopes)
	for name, test := range map[string]struct {
		packet   []byte
		expected []Envelope
	}{
		"complete":      {packet, exampleEnvelopes},
		"truncated":     {packet[:len(packet)-1], exampleEnvelopes[:1]},
		"other version": {append([]byte{Version + 1}, packet[1:]...), nil},
		"empty":         {nil, nil},
	} {
		if actual := slices.Collect(ParseEnvelopes(test.packet)); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: envelopes = %v, expected %v", name, actual, test.expected)
		}
	}
}

func FuzzParseEnvelopes(f *testing.F) {
	f.Add(buildPacket(exampleEnvelopes))
	f.Fuzz(func(t *testing.T, packet []byte) {
		envelopes := slices.Collect(ParseEnvelopes(packet))
		rebuilt := buildPacket(envelopes)
		if parsed := slices.Collect(ParseEnvelopes(rebuilt)); len(rebuilt) > len(packet) || !reflect.DeepEqual(parsed, envelopes) {
			t.Errorf("round trip through %x = %v, expected %v", rebuilt, parsed, envelopes)
		}
	})
}
