package wire

import (
	"encoding/binary"
	"iter"
	"slices"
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

// A RelayedFrame is encoded as kind (1) | group (4) | client (4) | suffix size (1) | length (varint) | frame.
// The high bits of the kind say which of the optional fields follow.
const (
	// zeroGroupFlag omits a Group of 0, which every fix for pushed tickets has.
	zeroGroupFlag = 0x40
	// sharedSuffixFlag means that the frame continues with the end of the batch's previous frame.
	sharedSuffixFlag = 0x80
	relayedKindMask  = 0x3f
	// maxSharedSuffixSize bounds the bytes that a decoder adds to a frame.
	maxSharedSuffixSize = 32
)

// AppendRelayed appends frame to the peer message batch, which it starts if it is empty.
func AppendRelayed(batch []byte, frame RelayedFrame) []byte {
	return AppendRelayedAfter(batch, frame, nil)
}

// AppendRelayedAfter is AppendRelayed that omits the suffix that frame shares with
// previous, which is nil or the last Frame of batch. The signed results of fixes share half their bytes.
func AppendRelayedAfter(batch []byte, frame RelayedFrame, previous []byte) []byte {
	if len(batch) == 0 {
		batch, previous = append(batch, kindRelayed), nil
	}
	start, content := len(batch), frame.Frame
	batch = append(batch, byte(frame.Kind))
	if frame.Group == 0 {
		batch[start] |= zeroGroupFlag
	} else {
		batch = binary.LittleEndian.AppendUint32(batch, frame.Group)
	}
	batch = binary.LittleEndian.AppendUint32(batch, frame.Client)
	if suffixSize := measureSharedSuffix(content, previous); suffixSize > 1 {
		batch[start] |= sharedSuffixFlag
		batch, content = append(batch, byte(suffixSize)), content[:len(content)-suffixSize]
	}
	return append(binary.AppendUvarint(batch, uint64(len(content))), content...)
}

func measureSharedSuffix(first, second []byte) (size int) {
	limit := min(len(first), len(second), maxSharedSuffixSize)
	for size < limit && first[len(first)-1-size] == second[len(second)-1-size] {
		size++
	}
	return size
}

// IsRelayed reports whether message is a batch for ParseRelayed, and not one for ParsePeerMessage.
func IsRelayed(message []byte) bool { return len(message) > 0 && message[0] == kindRelayed }

// ParseRelayed yields the frames of batch up to the first malformed one. They may alias batch.
func ParseRelayed(batch []byte) iter.Seq[RelayedFrame] {
	return func(yield func(RelayedFrame) bool) {
		var frame RelayedFrame
		var ok bool
		for rest := batch[1:]; len(rest) > 0; {
			frame, rest, ok = cutRelayed(rest, frame.Frame)
			if !ok || !yield(frame) {
				return
			}
		}
	}
}

// cutRelayed decodes the frame at the start of the non-empty data, which follows the frame previous.
func cutRelayed(data, previous []byte) (frame RelayedFrame, rest []byte, ok bool) {
	hasGroup, hasSuffix, clientStart := data[0]&zeroGroupFlag == 0, data[0]&sharedSuffixFlag != 0, 1
	if hasGroup {
		clientStart += 4
	}
	headerSize := clientStart + 4
	if hasSuffix {
		headerSize++
	}
	header, content, rest, ok := cutFrame(data, headerSize)
	if !ok {
		return frame, nil, false
	}
	frame.Kind, frame.Frame = RelayedKind(header[0]&relayedKindMask), content
	frame.Client = binary.LittleEndian.Uint32(header[clientStart:])
	if hasGroup {
		frame.Group = binary.LittleEndian.Uint32(header[1:])
	}
	if hasSuffix {
		suffixSize := int(header[headerSize-1])
		if suffixSize > min(len(previous), maxSharedSuffixSize) {
			return frame, nil, false
		}
		frame.Frame = slices.Concat(content, previous[len(previous)-suffixSize:])
	}
	return frame, rest, true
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
