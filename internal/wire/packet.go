// Package wire defines the packets, wallet messages and peer messages of the
// protocol, with their encodings and limits.
//
// A later release extends a message without a new Version by appending fields or by using
// a free flag bit: a decoder ignores both. A new field's zero bytes must mean the same as its
// absence, because padding is zero. A new operation or peer message is [ErrUnknownKind] here.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/netip"

	"example.com/lodestone/internal/protocol/coin"
)

// Protocol constants.
const (
	// Version is the first byte of every packet.
	Version = 5
	// MaxDatagramSize is the largest packet sent over UDP, in bytes.
	MaxDatagramSize = 1232
	// MaxPacketSize is the largest packet sent over TCP, in bytes.
	MaxPacketSize = 256 << 10
	// MaxPeerMessageSize is the largest message on a peer link, in bytes.
	MaxPeerMessageSize = 8 << 20
	// PacketHeaderSize is the number of bytes before a packet's first envelope.
	PacketHeaderSize = 1
	// MaxEnvelopeOverhead is the most that an envelope adds to its frame, in bytes.
	MaxEnvelopeOverhead = 8
	// MinEnvelopeOverhead is what an envelope adds to a frame of under 128 bytes.
	MinEnvelopeOverhead = envelopeHeaderSize + 1
	// MaxAmplification is how many times the bytes of a request a server may send to an address that is not proven.
	MaxAmplification = 3

	envelopeHeaderSize = 5
)

// ErrMalformed reports bytes that are not a valid encoding.
var ErrMalformed = errors.New("malformed message")

// ErrUnknownKind reports an operation or a peer message that only a later release defines.
var ErrUnknownKind = fmt.Errorf("%w: unknown kind", ErrMalformed)

// Endpoint is where a wallet's packet came from and where its reply goes.
type Endpoint struct {
	Address netip.AddrPort
	// LocalAddress is the IP address that a datagram was sent to, and so the source
	// of its reply. It is zero if the server is bound to one specific address.
	LocalAddress netip.Addr
	// Stream identifies a TCP connection. It is 0 for UDP.
	Stream uint64
}

// Packet is one UDP datagram, or one length-prefixed message on a wallet's TCP
// connection: the Version byte, then one or more envelopes.
type Packet struct {
	Endpoint Endpoint
	Data     []byte
}

// Envelope addresses one channel frame.
type Envelope struct {
	// Client distinguishes wallets that share a socket. A reply repeats it.
	Client uint32
	// Server is the destination of a request and the origin of a reply. A server
	// relays a request whose Server is a peer.
	Server coin.ServerIndex
	Frame  []byte
}

// AppendEnvelope appends envelope to packet, which it starts if it is empty.
func AppendEnvelope(packet []byte, envelope Envelope) []byte {
	if len(packet) == 0 {
		packet = append(packet, Version)
	}
	packet = binary.LittleEndian.AppendUint32(packet, envelope.Client)
	packet = append(packet, byte(envelope.Server))
	packet = binary.AppendUvarint(packet, uint64(len(envelope.Frame)))
	return append(packet, envelope.Frame...)
}

// ParseEnvelopes yields the envelopes of packet up to the first malformed one.
// The frames alias packet.
func ParseEnvelopes(packet []byte) iter.Seq[Envelope] {
	return func(yield func(Envelope) bool) {
		if len(packet) == 0 || packet[0] != Version {
			return
		}
		for rest := packet[PacketHeaderSize:]; ; {
			header, frame, next, ok := cutFrame(rest, envelopeHeaderSize)
			if !ok || !yield(Envelope{binary.LittleEndian.Uint32(header), coin.ServerIndex(header[4]), frame}) {
				return
			}
			rest = next
		}
	}
}
