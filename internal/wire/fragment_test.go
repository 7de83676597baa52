package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestFragmentsFitDatagramsAndJoinInAnyOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var reassembly Reassembly
	for id := range uint32(200) {
		frame := make([]byte, []int{1 + random.IntN(MaxFragmentedSize), maxFragmentData, MaxFragmentedSize}[id%3])
		_, _ = source.Read(frame)
		fragments, missing := SplitFrame(id, frame), map[int]bool{}
		for index, fragment := range fragments {
			packet := AppendEnvelope(AppendEnvelope(nil, Envelope{Frame: BundleHeader{}.Encode()}), Envelope{Frame: fragment})
			if !IsFragment(fragment) || len(packet) > MaxDatagramSize {
				t.Fatalf("fragment %d of %d bytes is malformed, or its datagram has %d bytes", index, len(frame), len(packet))
			}
			missing[index] = true
		}
		// The remainder of an earlier frame must not count.
		reassembly.AddFragment(SplitFrame(id+1000, make([]byte, len(frame)))[0], MaxFragmentedSize)
		for len(missing) > 0 {
			index := random.IntN(len(fragments))
			delete(missing, index)
			joined := reassembly.AddFragment(fragments[index], len(frame))
			if len(missing) > 0 && joined != nil || len(missing) == 0 && !bytes.Equal(joined, frame) {
				t.Fatalf("with %d of %d fragments missing, the result has %d bytes", len(missing), len(fragments), len(joined))
			}
		}
	}
}

func TestReassemblyStoresNothingOfAnOversizedFrame(t *testing.T) {
	var reassembly Reassembly
	for _, fragment := range SplitFrame(1, make([]byte, 2*maxFragmentData)) {
		if joined := reassembly.AddFragment(fragment, maxFragmentData); joined != nil || reassembly.pieces != nil {
			t.Fatal("a fragment of a frame above the limit was stored")
		}
	}
}

func TestMalformedFragmentsAreRefused(t *testing.T) {
	for _, header := range [][]byte{{fragmentKind, 0, 0}, {fragmentKind, 2, 2}, {fragmentKind, 0, maxFragmentCount + 1}} {
		if IsFragment(append(header, 0, 0, 0, 0, 1)) {
			t.Errorf("the header %v counts as a fragment's", header)
		}
	}
}
