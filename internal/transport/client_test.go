package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func bindListener(t testing.TB, address string, options ListenerOptions) *Listener {
	t.Helper()
	listener, err := Listen(address, options)
	if err != nil && strings.HasPrefix(address, "[") {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startListener(t testing.TB, address string, options ListenerOptions, handle func(*Listener, []wire.Packet)) *Listener {
	t.Helper()
	listener := bindListener(t, address, options)
	listener.Start(func(packets []wire.Packet) { handle(listener, packets) })
	return listener
}

func startEchoListener(t testing.TB, options ListenerOptions) *Listener {
	t.Helper()
	return startListener(t, "127.0.0.1:0", options, (*Listener).SendPackets)
}

func startClient(t testing.TB, address string, options ClientOptions) (*Client, <-chan wire.Envelope) {
	t.Helper()
	replies := make(chan wire.Envelope, 4096)
	client, err := NewClient([]string{address}, options, func(envelope wire.Envelope) {
		envelope.Frame = bytes.Clone(envelope.Frame)
		replies <- envelope
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client, replies
}

func buildFrame(clientID uint32, size int) []byte { return bytes.Repeat([]byte{byte(clientID)}, size) }

func buildPacket(clientID uint32, frameSize int) []byte {
	return wire.AppendEnvelope(nil, wire.Envelope{Client: clientID, Frame: buildFrame(clientID, frameSize)})
}

func TestClientRoundTrip(t *testing.T) {
	const packetCount = 50
	for name, test := range map[string]struct {
		listenHost, dialHost string
		frameSize            int
		useStream            bool
		expectedDatagrams    uint64
	}{
		"IPv4":             {"127.0.0.1", "127.0.0.1", 100, false, packetCount},
		"IPv6":             {"[::1]", "[::1]", 100, false, packetCount},
		"host name":        {"localhost", "localhost", 100, false, packetCount},
		"largest datagram": {"127.0.0.1", "127.0.0.1", wire.MaxDatagramSize - 8, false, packetCount},
		"above a datagram": {"127.0.0.1", "127.0.0.1", wire.MaxDatagramSize - 7, false, 0},
		"stream":           {"127.0.0.1", "127.0.0.1", 100, true, 0},
		"largest packet":   {"127.0.0.1", "127.0.0.1", wire.MaxPacketSize - 9, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			listener := startListener(t, test.listenHost+":0", ListenerOptions{}, (*Listener).SendPackets)
			_, port, _ := net.SplitHostPort(listener.GetAddress())
			client, replies := startClient(t, test.dialHost+":"+port, ClientOptions{SocketCount: 4})
			for clientID := range uint32(packetCount) {
				client.Send(0, buildPacket(clientID, test.frameSize), test.useStream)
			}
			answered := map[uint32]bool{}
			for len(answered) < packetCount {
				reply := receiveValue(t, replies)
				if answered[reply.Client] || !bytes.Equal(reply.Frame, buildFrame(reply.Client, test.frameSize)) {
					t.Fatalf("the reply to client %d is repeated or differs from its request", reply.Client)
				}
				answered[reply.Client] = true
			}
			if actual := listener.GetStats().DatagramsReceived; actual != test.expectedDatagrams {
				t.Errorf("%d datagrams, expected %d", actual, test.expectedDatagrams)
			}
		})
	}
}

func TestMergePacketsSharesDatagrams(t *testing.T) {
	const packetCount = 600
	listener := startEchoListener(t, ListenerOptions{})
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{MergePackets: true})
	for clientID := range uint32(packetCount) {
		client.Send(0, buildPacket(clientID, 100), false)
	}
	for range packetCount {
		if reply := receiveValue(t, replies); !bytes.Equal(reply.Frame, buildFrame(reply.Client, 100)) {
			t.Fatalf("the reply to client %d differs from its request", reply.Client)
		}
	}
	if actual := listener.GetStats().DatagramsReceived; actual > packetCount/2 {
		t.Errorf("%d datagrams for %d packets, expected at most half as many", actual, packetCount)
	}
}

func TestSendOnAnySocketMergesAllWalletsAndUsesEverySocket(t *testing.T) {
	const socketCount, roundCount, walletCount = 4, 20, 8
	var mutex sync.Mutex
	var envelopeCount, mixedCount int
	ports := map[uint16]bool{}
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(_ *Listener, packets []wire.Packet) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, packet := range packets {
			pinnedSockets := map[uint32]bool{}
			for envelope := range wire.ParseEnvelopes(packet.Data) {
				envelopeCount, pinnedSockets[envelope.Client%socketCount] = envelopeCount+1, true
				ports[packet.Endpoint.Address.Port()] = true
			}
			mixedCount += max(len(pinnedSockets)-1, 0)
		}
	})
	client, _ := startClient(t, listener.GetAddress(), ClientOptions{SocketCount: socketCount, MergePackets: true})
	for round := range roundCount {
		client.servers[0].path.recordDatagramReply() // The listener is silent, which would move the packets to TCP.
		for clientID := range uint32(walletCount) {
			client.SendOnAnySocket(0, buildPacket(clientID, 20), false)
		}
		waitUntil(t, "the packets arrive", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return envelopeCount >= (round+1)*walletCount
		})
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(ports) < socketCount || mixedCount == 0 {
		t.Errorf("%d ports and %d merges across sockets, expected %d and some", len(ports), mixedCount, socketCount)
	}
}

func TestCloseFlushesQueuedPackets(t *testing.T) {
	var receivedCount atomic.Int64
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(_ *Listener, packets []wire.Packet) {
		receivedCount.Add(int64(len(packets)))
	})
	client, _ := startClient(t, listener.GetAddress(), ClientOptions{})
	for clientID := range uint32(200) {
		client.Send(0, buildPacket(clientID, 10), clientID%2 == 0)
	}
	if err := client.Close(); err != nil {
		t.Fatal(err)
	}
	client.Send(0, buildPacket(0, 10), true)
	waitUntil(t, "200 packets arrive", func() bool { return receivedCount.Load() == 200 })
}

func TestClientRedialsAfterIdleTimeout(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{IdleTimeout: 200 * time.Millisecond})
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
	hasStreamGoroutine := func() bool {
		stacks := make([]byte, 1<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(reflect.TypeFor[clientStream]().Name()))
	}
	for range 2 {
		waitUntil(t, "a reply arrives", func() bool {
			client.Send(0, buildPacket(1, 10), true)
			return len(replies) > 0
		})
		waitUntil(t, "the idle stream closes", func() bool { return listener.GetStreamCount() == 0 })
		waitUntil(t, "its goroutines end", func() bool { return !hasStreamGoroutine() })
		for len(replies) > 0 {
			<-replies
		}
	}
}

func TestClientRefusesOversizedPacket(t *testing.T) {
	client, _ := startClient(t, startEchoListener(t, ListenerOptions{}).GetAddress(), ClientOptions{})
	client.Send(0, buildPacket(0, wire.MaxPacketSize), true)
	if actual := client.GetStats().Dropped; actual != 1 {
		t.Errorf("%d packets dropped, expected 1", actual)
	}
}

// Nothing leaves the queues while the server's name is being looked up.
func TestClientBoundsItsQueues(t *testing.T) {
	for name, test := range map[string]struct{ frameSize, queuedCount int }{
		"8,192 datagrams":    {100, 8192},
		"16 MiB on a stream": {128<<10 - 13, 128},
	} {
		t.Run(name, func(t *testing.T) {
			client, _ := startClient(t, "server.test:1", ClientOptions{})
			client.resolver.lookUp = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			for clientID := range uint32(test.queuedCount + 10) {
				client.Send(0, buildPacket(clientID, test.frameSize), false)
			}
			if actual := client.GetStats().Dropped; actual != 10 {
				t.Errorf("%d packets dropped, expected 10", actual)
			}
		})
	}
}

func TestLargePacketIsNotRepeatedBeforeItsReceipt(t *testing.T) {
	listener := bindListener(t, "127.0.0.1:0", ListenerOptions{})
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
	for _, clientID := range []uint32{1, 1, 2} {
		client.Send(0, buildPacket(clientID, 2000), true)
	}
	listener.Start(listener.SendPackets)
	actual := []uint32{receiveValue(t, replies).Client, receiveValue(t, replies).Client}
	client.Send(0, buildPacket(1, 2000), true)
	if actual = append(actual, receiveValue(t, replies).Client); !slices.Equal(actual, []uint32{1, 2, 1}) {
		t.Errorf("replies to clients %v, expected [1 2 1]", actual)
	}
}

func TestClientReportsRefusalUntilServerAnswers(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{})
	_ = listener.Close()
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
	client.Send(0, buildPacket(1, 10), true)
	waitUntil(t, "the refusal is reported", func() bool { return errors.Is(client.GetServerError(0, time.Time{}), syscall.ECONNREFUSED) })
	if _, err := client.GetLocalError(time.Time{}); err != nil {
		t.Errorf("local error %v, expected none for a refusal", err)
	}
	if err := client.GetServerError(0, time.Now().Add(time.Millisecond)); err != nil {
		t.Errorf("error %v after the refusal, expected none", err)
	}
	startListener(t, listener.GetAddress(), ListenerOptions{}, (*Listener).SendPackets)
	client.Send(0, buildPacket(1, 10), false)
	receiveValue(t, replies)
	if err := client.GetServerError(0, time.Time{}); err != nil {
		t.Errorf("error %v after a reply, expected none", err)
	}
}
