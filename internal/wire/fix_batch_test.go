package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/replica"
)

func TestRelayedFramesWithSharedSuffixesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var batch, previous []byte
		var expected []RelayedFrame
		for range 1 + random.IntN(8) {
			content := append([]byte{byte(random.IntN(3))}, previous[random.IntN(len(previous)+1):]...)
			content = append(bytes.Repeat([]byte{7}, random.IntN(2*maxSharedSuffixSize)), content...)
			frame := RelayedFrame{RelayedKind(random.IntN(5)), random.Uint32N(2), random.Uint32(), content}
			batch, previous, expected = AppendRelayedAfter(batch, frame, previous), content, append(expected, frame)
		}
		if actual := slices.Collect(ParseRelayed(batch)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("ParseRelayed(%x) = %v, expected %v", batch, actual, expected)
		}
		if actual := GetPeerClass(batch); actual != expected[0].Kind.GetClass() {
			t.Fatalf("GetPeerClass(%x) = %v, expected that of kind %d", batch, actual, expected[0].Kind)
		}
	}
}

func TestOversizedSharedSuffixEndsTheBatch(t *testing.T) {
	for previousSize, suffixSize := range map[int]byte{3: 4, 100: maxSharedSuffixSize + 1} {
		batch := AppendRelayed(nil, RelayedFrame{Frame: make([]byte, previousSize)})
		batch = append(batch, zeroGroupFlag|sharedSuffixFlag, 0, 0, 0, 0, suffixSize, 1, 9)
		if frames := slices.Collect(ParseRelayed(batch)); len(frames) != 1 {
			t.Errorf("a suffix of %d bytes after a frame of %d gave %d frames, expected 1",
				suffixSize, previousSize, len(frames))
		}
	}
}

func TestFixReplyEncoderMatchesAppend(t *testing.T) {
	var encoder FixReplyEncoder
	reply := Reply{Op: OpFix, Epoch: 1 << 60, Incarnations: 2, Stamp: 1 << 30, FleetSequence: 3}
	reply.Load.NeedsAdmission = true
	encoder.Reset(&Reply{Op: OpFix, Epoch: 1})
	encoder.Reset(&reply)
	for _, reply.Results = range [][]replica.Result{exampleResults, {replica.ResultPass}} {
		if actual, expected := encoder.Encode(reply.Results), reply.Append(nil); !bytes.Equal(actual, expected) {
			t.Errorf("Encode(%v) = %x, expected %x", reply.Results, actual, expected)
		}
	}
}

func TestAppendGapMatchesAppendUvarint(t *testing.T) {
	for shift := range 64 {
		for _, gap := range []uint64{1<<shift - 1, 1 << shift, 1<<shift + 1} {
			actual, expected := appendGap([]byte{1}, gap), binary.AppendUvarint([]byte{1}, gap)
			if !bytes.Equal(actual, expected) {
				t.Errorf("appendGap(%d) = %x, expected %x", gap, actual, expected)
			}
		}
	}
}

func TestLaterResultOfABatchTakes24Bytes(t *testing.T) {
	var batch, previous []byte
	for index := range 3 {
		session, _ := channel.NewTicketKeyedSession(&channel.Shares{}, channel.Nonce{byte(index)}, nil)
		reply := Reply{Op: OpFix, Epoch: 1 << 60, Incarnations: 2, Stamp: 1 << 30}
		reply.Results = make([]replica.Result, 1+index)
		signed := session.SealReply(channel.Nonce{}, reply.Append(nil))
		frame := RelayedFrame{Kind: RelayedPassedFixReply, Client: 1 << 31, Frame: signed}
		start := len(batch)
		batch, previous = AppendRelayedAfter(batch, frame, previous), frame.Frame
		if size := len(batch) - start; index > 0 && size > 24 {
			t.Errorf("result %d takes %d bytes, expected at most 24", index, size)
		}
	}
}
