package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// The blocked class fills both kernel buffers and its queue.
func TestBlockedClassDelaysNoOther(t *testing.T) {
	for blocked := range wire.PeerClassCount {
		peers, arrivals := listenTestPeers(t, 2, PeerConfig{KeepaliveInterval: testTimeout}), make(chan string, 2)
		peers[0].start()
		peers[1].Start(func(_ coin.ServerIndex, messages [][]byte) {
			if len(messages[0]) > 100 {
				<-t.Context().Done()
				return
			}
			arrivals <- string(messages[0])
		})
		waitForLinks(t, peers)
		for message := make([]byte, 1<<20); peers[0].GetStats().Dropped == 0; {
			peers[0].Send(1, blocked, message, true)
		}
		for class := range wire.PeerClassCount {
			if class == blocked {
				continue
			}
			peers[0].Send(1, class, []byte(class.String()), true)
			if actual := receiveValue(t, arrivals); actual != class.String() {
				t.Errorf("received %q beside the blocked class %v, expected %q", actual, blocked, class)
			}
		}
	}
}

func TestLostClassIsRedialedAndLostControlEndsAll(t *testing.T) {
	peers := startTestPeers(t, 2, PeerConfig{})
	link := peers[0].links[1]
	control, bulk := link.getControl(), link.classes[wire.ClassBulk].current.Load()
	_ = bulk.raw.Close()
	waitUntil(t, "a bulk message arrives", func() bool {
		peers[0].Send(1, wire.ClassBulk, []byte("message"), true)
		return len(peers[1].messages) > 0
	})
	if link.getControl() != control {
		t.Error("the loss of the bulk connection replaced the control connection")
	}
	payment := link.classes[wire.ClassPayment].current.Load()
	_ = control.raw.Close()
	receiveValue(t, payment.raw.ctx.Done())
	waitForLinks(t, peers)
}

func TestClassConnectionMustReachTheProcessOfTheControlConnection(t *testing.T) {
	peers := startTestPeers(t, 2, PeerConfig{})
	link := peers[0].links[1]
	expected := link.classes[wire.ClassBulk].current.Load()
	for name, sender := range map[string]testPeer{"bulk": listenTestCopy(t, peers[1]), "unknown": peers[1]} {
		config := sender.tlsConfig.Clone()
		config.ServerName = name
		_, err := tls.Client(dialTestStream(t, peers[0].config.Addresses[0]), config).Read(make([]byte, prefixSize))
		if !errors.Is(err, io.EOF) || link.classes[wire.ClassBulk].current.Load() != expected {
			t.Errorf("class %q: read error %v, expected EOF and an unchanged bulk connection", name, err)
		}
	}
}

// The handshake and the silence after it each exceed their limits for a short round trip.
func TestLinkLimitsFollowALongRoundTrip(t *testing.T) {
	const roundTrip = 6 * time.Second
	peers := listenTestPeers(t, 2, PeerConfig{})
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		dialer := &Peers{config: peers[0].config, tlsConfig: peers[0].tlsConfig, ctx: t.Context()}
		dialer.SetKeys(dialer.config.Keys, nil)
		dialer.links = []*peerLink{newPeerLink(dialer, 0), newPeerLink(dialer, 1)}
		go func() {
			time.Sleep(roundTrip)
			_, _ = io.Copy(io.Discard, tls.Server(far, peers[1].tlsConfig))
		}()
		raw, link := newBufferedConnection(t.Context(), near), dialer.links[1]
		defer func() { _ = raw.Close() }()
		dialer.establishDialed(raw, wire.ClassControl, roundTrip)
		if link.getControl() == nil || link.getControl().getSettleTime() < 2*roundTrip {
			t.Fatal("expected a control connection that a simultaneous dial cannot replace for two round trips")
		}
		link.isUnreachable.Store(true) // No keepalive is queued.
		silence := time.Duration(0)
		for ; raw.ctx.Err() == nil; silence += defaultKeepaliveInterval {
			link.checkLiveness()
		}
		if silence <= 2*roundTrip || silence > 3*roundTrip {
			t.Errorf("the connection closed after a silence of %v, expected from two to three round trips", silence)
		}
	})
}
