package server

import (
	"encoding/binary"
	"io"
	"time"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
)

// publishView shows the current epoch, phase and peers to the components that take no lock.
// It follows each change of them, after the log entry that the change needs.
func (n *Node) publishView() {
	self, previous, members := n.config.Self, n.view.Load(), &n.peers.members
	members.Live, members.Serving, members.Processes[self] = n.peers.live.With(self), n.peers.serving, n.process
	if n.phase == PhaseServing {
		members.Serving, members.Incarnations[self] = members.Serving.With(self), n.countIncarnations()
	}
	if previous.Members != *members || previous.Epoch != n.epoch {
		n.view.Store(&membership.View{Version: previous.Version + 1, Epoch: n.epoch, Set: n.lineage.Set, Members: *members})
	}
}

// storeStamp logs the stamp if it and the table have changed since it was last logged. Every later
// change then has at least that stamp, so it is the horizon of any disk whose log ends after it.
func (n *Node) storeStamp(now time.Duration) {
	if stamp := n.clock.GetStamp(now); stamp != n.storedStamp && n.store.Position() != n.stampPosition {
		n.store.PutStamp(uint32(stamp))
		n.storedStamp, n.stampPosition = stamp, n.store.Position()
	}
}

// getHorizon returns the stamp from which this disk may lack changes. A server that has served in this
// process recovers only if its memory was rolled back, by an unknown amount.
func (n *Node) getHorizon() replica.Stamp {
	if n.hasServed {
		return 0
	}
	return n.storedStamp
}

// randomSource reads secret random values from Config.Random.
type randomSource struct{ reader io.Reader }

func (r randomSource) fill(buffer []byte) {
	if _, err := io.ReadFull(r.reader, buffer); err != nil {
		panic(err) // crypto/rand.Reader never fails.
	}
}

// Uint64 implements rand.Source.
func (r randomSource) Uint64() uint64 {
	var buffer [8]byte
	r.fill(buffer[:])
	return binary.LittleEndian.Uint64(buffer[:])
}
