package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// fragmentKind is a first byte that no channel frame and no BundleHeader has.
	fragmentKind = 0x80
	// fragmentHeaderSize covers the kind, the index, the count and the ID of the frame (4).
	fragmentHeaderSize = 7
	// maxFragmentData lets a fragment share a datagram with its BundleHeader.
	maxFragmentData = MaxDatagramSize - PacketHeaderSize - 2*MaxEnvelopeOverhead - BundleHeaderSize - fragmentHeaderSize
	// maxFragmentCount fragments hold a fix of MaxSmallRepairCoins coins.
	maxFragmentCount = 4
	// MaxFragmentedSize is the size of the largest frame that SplitFrame takes, in bytes.
	MaxFragmentedSize = maxFragmentCount * maxFragmentData
)

// SplitFrame returns the fragments of a fix, each of which is the one frame of a bundle in a datagram of its own.
// id tells frame from the other fixes for the same tickets.
func SplitFrame(id uint32, frame []byte) (fragments [][]byte) {
	count := (len(frame) + maxFragmentData - 1) / maxFragmentData
	for data := range slices.Chunk(frame, maxFragmentData) {
		header := append(make([]byte, 0, fragmentHeaderSize+len(data)), fragmentKind, byte(len(fragments)), byte(count))
		fragments = append(fragments, append(binary.LittleEndian.AppendUint32(header, id), data...))
	}
	return fragments
}

// IsFragment reports whether frame has the form of a result of SplitFrame.
func IsFragment(frame []byte) bool {
	return len(frame) > fragmentHeaderSize && len(frame) <= fragmentHeaderSize+maxFragmentData &&
		frame[0] == fragmentKind && frame[1] < frame[2] && frame[2] <= maxFragmentCount
}

// Reassembly joins the fragments of one frame, from any of its transmissions. The zero value is empty.
type Reassembly struct {
	id     uint32
	pieces [][]byte
}

// AddFragment copies fragment, for which IsFragment is true, and returns the frame once it is complete, or nil.
// A fragment of another frame discards the earlier ones. It ignores those of a frame above maxSize bytes.
func (r *Reassembly) AddFragment(fragment []byte, maxSize int) []byte {
	index, count, id := fragment[1], int(fragment[2]), binary.LittleEndian.Uint32(fragment[3:])
	if (count-1)*maxFragmentData >= maxSize {
		return nil
	}
	if id != r.id || count != len(r.pieces) {
		*r = Reassembly{id, make([][]byte, count)}
	}
	r.pieces[index] = bytes.Clone(fragment[fragmentHeaderSize:])
	if slices.ContainsFunc(r.pieces, func(piece []byte) bool { return piece == nil }) {
		return nil
	}
	frame := slices.Concat(r.pieces...)
	*r = Reassembly{}
	return frame
}
