package transport

import (
	"encoding/binary"

	"example.com/lodestone/internal/wire"
)

// A control packet starts with controlMarker in place of the wire version, and
// never reaches a handler. Its second byte is its kind.
const (
	controlMarker = 0
	// A server answers a ping datagram, which may be padded, and any packet of another
	// wire version with a pong. That has the server's version, and keeps its format in all later ones.
	kindPing = 1
	kindPong = 2
	// A receipt has the number of large packets that the server has read from a stream, as a uvarint.
	kindReceipt = 3
	// A wallet asks on a stream for the succession with a one-byte sequence number. The answer has its
	// text, or none if the server lacks it. A peer link carries such answers unasked.
	kindSuccessionRequest = 4
	kindSuccession        = 5
	// On its link to a server, a separate relay sends each renewed certificate, and announces an orderly stop.
	kindRelayCertificate = 6
	kindRelayStop        = 7

	controlHeaderSize = 2
)

var pongPacket = []byte{controlMarker, kindPong, wire.Version}

func isControlPacket(packet []byte, kind byte) bool {
	return len(packet) >= controlHeaderSize && packet[0] == controlMarker && packet[1] == kind
}

// isLargePacket reports whether receipts count packet.
func isLargePacket(packet []byte) bool { return len(packet) > wire.MaxDatagramSize }

func buildPing(size int) []byte {
	return append([]byte{controlMarker, kindPing}, make([]byte, max(size, len(pongPacket))-controlHeaderSize)...)
}

// parsePong returns the wire version of a pong's sender.
func parsePong(packet []byte) (version byte, ok bool) {
	if len(packet) < len(pongPacket) {
		return 0, false
	}
	return packet[controlHeaderSize], isControlPacket(packet, kindPong)
}

func buildReceipt(largePacketCount uint64) []byte {
	return binary.AppendUvarint([]byte{controlMarker, kindReceipt}, largePacketCount)
}

func parseReceipt(packet []byte) (largePacketCount uint64, ok bool) {
	if !isControlPacket(packet, kindReceipt) {
		return 0, false
	}
	largePacketCount, size := binary.Uvarint(packet[controlHeaderSize:])
	return largePacketCount, size > 0
}
