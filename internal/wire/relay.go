package wire

import (
	"encoding/binary"
	"iter"
)

// RelayedKind says which way a RelayedFrame travels.
type RelayedKind uint8

// The kinds of relayed frames.
const (
	RelayedRequest RelayedKind = iota
	RelayedReply
	// RelayedPulledFix is a fix within the target's allowance. Its Group and Client are the halves of CollectReply.Repair.
	RelayedPulledFix
	RelayedPulledFixReply
	// RelayedPassedFixReply is such a reply that refuses no coin, so the relay need not hurry.
	RelayedPassedFixReply
)

// RelayedFrame is a wallet's frame on a peer link.
type RelayedFrame struct {
	Kind RelayedKind
	// Group names the wallet's packet at the relay.
	Group  uint32
	Client uint32
	Frame  []byte
}

// relayedHeaderSize is the number of bytes before the length of a RelayedFrame.
const relayedHeaderSize = 9

// AppendRelayed appends frame to the peer message batch, which it starts if it is empty.
func AppendRelayed(batch []byte, frame RelayedFrame) []byte {
	if len(batch) == 0 {
		batch = append(batch, kindRelayed)
	}
	batch = binary.LittleEndian.AppendUint32(append(batch, byte(frame.Kind)), frame.Group)
	batch = binary.LittleEndian.AppendUint32(batch, frame.Client)
	return append(binary.AppendUvarint(batch, uint64(len(frame.Frame))), frame.Frame...)
}

// IsRelayed reports whether message is a batch for ParseRelayed, and not one for ParsePeerMessage.
func IsRelayed(message []byte) bool { return len(message) > 0 && message[0] == kindRelayed }

// ParseRelayed yields the frames of batch up to the first malformed one. They alias batch.
func ParseRelayed(batch []byte) iter.Seq[RelayedFrame] {
	return func(yield func(RelayedFrame) bool) {
		for rest := batch[1:]; ; {
			header, frame, next, ok := cutFrame(rest, relayedHeaderSize)
			if !ok || !yield(RelayedFrame{RelayedKind(header[0]), binary.LittleEndian.Uint32(header[1:]), binary.LittleEndian.Uint32(header[5:]), frame}) {
				return
			}
			rest = next
		}
	}
}

// cutFrame splits data into a header of headerSize bytes, a length-prefixed frame and the rest.
func cutFrame(data []byte, headerSize int) (header, frame, rest []byte, ok bool) {
	if len(data) <= headerSize {
		return nil, nil, nil, false
	}
	frameSize, prefixSize := binary.Uvarint(data[headerSize:])
	if prefixSize <= 0 || frameSize > uint64(len(data)-headerSize-prefixSize) {
		return nil, nil, nil, false
	}
	end := headerSize + prefixSize + int(frameSize)
	return data[:headerSize], data[headerSize+prefixSize : end : end], data[end:], true
}

// BundleHeader is an unencrypted frame for a relay. It starts a bundle: the
// following envelopes of the same client, whose replies the relay merges.
type BundleHeader struct {
	// Declined is a RepairNotice.ID that the wallet does not use, or 0.
	Declined uint32
	// Repair, if not 0, Collection and SentAt are those of the CollectReply whose fix is the bundle's one frame.
	Repair     uint64
	Collection uint32
	SentAt     uint16
}

const (
	// bundleHeaderKind is a first byte that no channel frame has.
	bundleHeaderKind = 0
	// BundleHeaderSize is the size of an encoded BundleHeader, in bytes.
	BundleHeaderSize = 19
)

func (h *BundleHeader) code(c *codec) {
	codeFixed(c, &h.Declined, 4)
	codeFixed(c, &h.Repair, 8)
	codeFixed(c, &h.Collection, 4)
	codeFixed(c, &h.SentAt, 2)
}

// Encode returns h as a frame.
func (h BundleHeader) Encode() []byte {
	encoder := codec{data: append(make([]byte, 0, BundleHeaderSize), bundleHeaderKind)}
	h.code(&encoder)
	return encoder.data
}

// ParseBundleHeader returns false if frame is not a BundleHeader.
func ParseBundleHeader(frame []byte) (header BundleHeader, ok bool) {
	if len(frame) < BundleHeaderSize || frame[0] != bundleHeaderKind {
		return header, false
	}
	decoder := codec{data: frame[1:], decoding: true}
	header.code(&decoder)
	return header, decoder.finish() == nil
}
