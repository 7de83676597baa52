package simulator

import (
	"bytes"
	"encoding/json"
	"reflect"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/wire"
)

// relayLiar changes the output of one separate relay. Any number of relays may lie, beside the faulty server.
type relayLiar struct {
	world     *world
	falsifier falsifier
	// earlierMessage and earlierPacket are what it replays.
	earlierMessage, earlierPacket []byte
}

func newRelayLiar(r *relayProcess) *relayLiar {
	return &relayLiar{world: r.world, falsifier: falsifier{r.world.random, map[reflect.Type][]reflect.Value{}}}
}

// flipBit returns a copy of data with one bit changed.
func (l *relayLiar) flipBit(data []byte) []byte {
	changed := bytes.Clone(data)
	changed[l.world.random.IntN(len(changed))] ^= 1 << l.world.random.IntN(8)
	return changed
}

// falsifyMessage returns what the relay sends instead of message, which is parsed unless it is a batch of fixes.
// The relay's status mostly stays true, or the servers would take it to be lost.
func (l *relayLiar) falsifyMessage(message []byte, parsed wire.PeerMessage) [][]byte {
	w, earlier := l.world, l.earlierMessage
	if _, isStatus := parsed.(*wire.RelayStatus); isStatus && !w.drawPercent(2) {
		return [][]byte{message}
	}
	if _, isPing := parsed.(*wire.Ping); !isPing {
		l.earlierMessage = message
	}
	w.coverage[pathRelayLied]++
	switch choice := w.random.IntN(5); {
	case choice == 0 && parsed != nil:
		l.falsifier.mutate(parsed)
		return [][]byte{wire.EncodePeerMessage(parsed)}
	case choice <= 1:
		return [][]byte{l.flipBit(message)}
	case choice == 2 && earlier != nil:
		return [][]byte{earlier, message}
	case choice == 3:
		// The relay poses as its server.
		if forged := newPeerMessage(w.random.IntN(wire.PeerKindCount)); forged != nil {
			l.falsifier.invent(reflect.ValueOf(forged).Elem())
			return [][]byte{wire.EncodePeerMessage(forged), message}
		}
	}
	return [][]byte{message}
}

// falsifyPacket returns what the relay sends instead of packet. falsifyReply changes what the relay has sealed itself.
func (l *relayLiar) falsifyPacket(packet []byte) []byte {
	w, earlier := l.world, l.earlierPacket
	for envelope := range wire.ParseEnvelopes(packet) {
		if len(envelope.Frame) < channel.MinReplyOverhead {
			continue
		}
		if _, isOfTarget := w.checker.replyOrigins[replyID(envelope.Frame)]; !isOfTarget {
			w.checker.replyOrigins[replyID(envelope.Frame)] = replyOrigin{liar: l}
		}
	}
	l.earlierPacket = packet
	switch choice := w.random.IntN(8); {
	case choice == 0:
		return l.flipBit(packet)
	case choice == 1 && earlier != nil:
		return earlier
	}
	return packet
}

// falsifyReply changes three in four of the notices and ticket replies that a wallet has opened.
func (l *relayLiar) falsifyReply(reply *wire.Reply) {
	changed, _ := wire.ParseReply(reply.Append(nil))
	l.falsifier.addExamples(new(changed))
	if reply.Notice == nil && reply.Collect == nil || l.world.drawPercent(25) {
		return
	}
	changed, _ = wire.ParseReply(reply.Append(nil))
	if changed.Notice != nil {
		l.falsifier.mutate(changed.Notice)
		l.falsifier.inventPushedTickets(changed.Notice)
	} else {
		l.falsifier.mutate(changed.Collect)
	}
	for _, field := range []any{&changed.Epoch, &changed.Incarnations, &changed.Stamp} {
		if l.world.drawPercent(20) {
			l.falsifier.mutate(field)
		}
	}
	if parsed, err := wire.ParseReply(changed.Append(nil)); err == nil {
		l.world.logf("a relay falsifies that reply: %v %v", jsonValue{parsed.Notice}, jsonValue{parsed.Collect})
		*reply = parsed
	}
}

// jsonValue prints what a value's nested pointers refer to. Their addresses would differ between two runs of a seed.
type jsonValue struct{ value any }

func (v jsonValue) String() string {
	text, err := json.Marshal(v.value)
	if err != nil {
		return err.Error()
	}
	return string(text)
}
