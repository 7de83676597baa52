package server

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// constantReader repeats one byte.
type constantReader struct{ value byte }

func (r *constantReader) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte{r.value}, len(buffer))), nil
}

// A nonce that was read ahead, or drawn from a seeded generator, would repeat in a resumed memory image.
func TestServerReadsEachNonceWhenItReplies(t *testing.T) {
	t.Parallel()
	const server = 1
	f, random := newRepairFleet(t, 1), &constantReader{}
	driver := f.drivers[server]
	driver.random.reader = random
	for _, op := range []wire.Op{wire.OpTicket, wire.OpCheck, wire.OpTicket, wire.OpCheck} {
		random.value++
		packet, _ := f.appendRequest(nil, server, f.buildRequest(op, []coin.ID{repairKeyCoin}, server))
		// The frame that gets no sealed reply leaves a nonce unused.
		_, unknownKeyFrame := channel.NewKeyedSession(1, coin.AuthenticityNumber{}, channel.Nonce{}, []byte{0})
		driver.node.HandlePackets(append(buildDatagram(server, unknownKeyFrame), wire.Packet{Data: packet}))
		f.requireNoError(driver.node.Flush())
		nonce := bytes.Repeat([]byte{random.value}, len(channel.Nonce{}))
		if !slices.ContainsFunc(driver.packets, func(packet wire.Packet) bool { return bytes.Contains(packet.Data, nonce) }) {
			t.Errorf("no reply to %v has the nonce %x that Config.Random gives now", op, nonce)
		}
	}
}

// recordingReader keeps what it has read from reader.
type recordingReader struct {
	reader io.Reader
	data   []byte
}

func (r *recordingReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.data = append(r.data, buffer[:count]...)
	return count, err
}

func TestWalletReadsEachNonceWhenItSends(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 1, time.Millisecond)
	random := &recordingReader{reader: f.random}
	f.random = random
	w, nonces := f.openWallet(f.listSavedEntries(0)), map[channel.Nonce]bool{}
	w.onSend = func(packet []byte) {
		for envelope := range wire.ParseEnvelopes(packet) {
			header, _ := channel.ParseHeader(envelope.Frame)
			if nonces[header.Nonce] = true; !bytes.Contains(random.data, header.Nonce[:]) {
				t.Fatalf("nonce %x was not read from Config.Random during this operation", header.Nonce)
			}
		}
	}
	for range 2 {
		random.data = nil
		w.Check(nil, 0, func([]client.CoinStatus, error) {})
	}
	if len(nonces) != 2*coin.MaxServers {
		t.Errorf("two checks used %d distinct nonces, expected %d", len(nonces), 2*coin.MaxServers)
	}
}
