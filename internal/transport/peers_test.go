package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

type peerMessage struct {
	from coin.ServerIndex
	data []byte
}

type testPeer struct {
	*Peers
	messages chan peerMessage
}

func buildSigningKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize))
}

// listenTestPeer binds a free port and stores it in config.Addresses.
func listenTestPeer(t testing.TB, config PeerConfig) testPeer {
	t.Helper()
	peers, err := ListenPeers("127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	config.Addresses[config.Self] = peers.listeners[0].Addr().String()
	t.Cleanup(func() { _ = peers.Close() })
	return testPeer{peers, make(chan peerMessage, 1<<14)}
}

func listenTestPeers(t testing.TB, count int, config PeerConfig) []testPeer {
	t.Helper()
	config.Addresses, config.Keys = make([]string, count), make([]ed25519.PublicKey, count)
	peers := make([]testPeer, count)
	for index := range peers {
		config.Self, config.SigningKey = coin.ServerIndex(index), buildSigningKey(index)
		config.Keys[index] = ed25519.PublicKey(config.SigningKey[ed25519.SeedSize:])
		peers[index] = listenTestPeer(t, config)
	}
	for _, peer := range peers {
		peer.SetAddresses(config.Addresses)
	}
	return peers
}

func (p testPeer) start() {
	p.Start(func(from coin.ServerIndex, messages [][]byte) {
		for _, message := range messages {
			p.messages <- peerMessage{from, bytes.Clone(message)}
		}
	})
}

func (p testPeer) countConnections() (count int) {
	for _, link := range p.links {
		for class := range link.classes {
			if connection := link.classes[class].current.Load(); connection != nil && connection.raw.ctx.Err() == nil {
				count++
			}
		}
	}
	return count
}

func waitForLinks(t testing.TB, peers []testPeer) {
	t.Helper()
	for _, peer := range peers {
		waitUntil(t, "every link is connected", func() bool {
			return peer.countConnections() == (len(peers)-1)*int(wire.PeerClassCount)
		})
	}
}

func startTestPeers(t testing.TB, count int, config PeerConfig) []testPeer {
	t.Helper()
	peers := listenTestPeers(t, count, config)
	for _, peer := range peers {
		peer.start()
	}
	waitForLinks(t, peers)
	time.Sleep(minSettleTime / 2) // Lets the redundant handshake of each pair end.
	return peers
}

func TestPeersDeliverInOrder(t *testing.T) {
	const peerCount, messageCount = 5, 1000
	peers := startTestPeers(t, peerCount, PeerConfig{})
	for sequence := range uint32(messageCount) {
		for _, sender := range peers {
			for receiver := range coin.ServerIndex(peerCount) {
				message := binary.LittleEndian.AppendUint32(nil, sequence)
				sender.Send(receiver, wire.ClassControl, message, sequence%300 == 0)
			}
		}
	}
	for _, receiver := range peers {
		var expected [peerCount]uint32
		for range (peerCount - 1) * messageCount {
			message := receiveValue(t, receiver.messages)
			if actual := binary.LittleEndian.Uint32(message.data); actual != expected[message.from] {
				t.Fatalf("message %d from peer %d, expected %d", actual, message.from, expected[message.from])
			}
			expected[message.from]++
		}
	}
}

func TestPeersCarryLargestMessage(t *testing.T) {
	peers := startTestPeers(t, 2, PeerConfig{})
	largest := bytes.Repeat([]byte("12345678"), wire.MaxPeerMessageSize/8)
	peers[1].Send(0, wire.ClassControl, append(largest, 0), true)
	peers[1].Send(0, wire.ClassControl, largest, true)
	if actual := receiveValue(t, peers[0].messages).data; !bytes.Equal(actual, largest) {
		t.Errorf("received %d bytes, expected the message of %d", len(actual), len(largest))
	}
}

func TestUrgentMessageEndsLinger(t *testing.T) {
	peers := startTestPeers(t, 2, PeerConfig{Linger: time.Hour, KeepaliveInterval: time.Hour})
	peers[0].Send(1, wire.ClassControl, []byte("first"), false)
	time.Sleep(50 * time.Millisecond)
	peers[0].Send(1, wire.ClassControl, []byte("second"), true)
	receiveValue(t, peers[1].messages)
	receiveValue(t, peers[1].messages)
	waitUntil(t, "both messages are counted as one write", func() bool { return peers[0].GetStats().StreamWrites == 1 })
}

// The survivor keeps the old address, so only the restarted server's own dial can connect them.
func TestRestartedPeerDialsFromNewAddress(t *testing.T) {
	for restarted := range 2 {
		peers := startTestPeers(t, 2, PeerConfig{})
		survivor, config := peers[1-restarted], peers[restarted].config
		_ = peers[restarted].Close()
		waitUntil(t, "the link is down", func() bool { return survivor.GetConnectedPeers() == 0 })
		survivor.Send(config.Self, wire.ClassControl, []byte("stale"), true)
		config.Addresses = append([]string(nil), config.Addresses...)
		peers[restarted] = listenTestPeer(t, config)
		peers[restarted].start()
		waitForLinks(t, peers)
		survivor.Send(config.Self, wire.ClassControl, []byte("new"), true)
		if actual := receiveValue(t, peers[restarted].messages).data; string(actual) != "new" {
			t.Errorf("received %q, expected only the message sent after the restart", actual)
		}
	}
}

func TestStalledPeerBlocksNothingAndIsDisconnected(t *testing.T) {
	peers := listenTestPeers(t, 3, PeerConfig{KeepaliveInterval: 250 * time.Millisecond})
	peers[0].start()
	peers[1].start()
	// Server 2 completes one handshake and then neither reads nor writes.
	if err := tls.Client(dialTestStream(t, peers[0].config.Addresses[0]), peers[2].tlsConfig).Handshake(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "both links are connected", func() bool { return peers[0].GetConnectedPeers().Len() == 2 })
	message := make([]byte, 1<<20)
	for range 100 {
		peers[0].Send(2, wire.ClassControl, message, true)
	}
	if dropped, queued := peers[0].GetStats().Dropped, peers[0].GetQueuedBytes(); dropped == 0 || queued > 48<<20 {
		t.Errorf("%d messages dropped and %d bytes queued, expected drops and at most 48 MiB", dropped, queued)
	}
	waitUntil(t, "server 1 receives a message", func() bool {
		peers[0].Send(1, wire.ClassControl, []byte("message"), true)
		return len(peers[1].messages) > 0
	})
	waitUntil(t, "the silent link closes", func() bool { return !peers[0].GetConnectedPeers().Has(2) })
}

// chunkedConnection writes 100 bytes at a time, and calls afterChunk, if set, after each write.
type chunkedConnection struct {
	net.Conn
	afterChunk func()
}

func (c *chunkedConnection) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 100) {
		if _, err := c.Conn.Write(chunk); err != nil {
			return 0, err
		}
		if c.afterChunk != nil {
			c.afterChunk()
		}
	}
	return len(data), nil
}

func TestLinkStaysOpenWhileATLSRecordArrives(t *testing.T) {
	peers := listenTestPeers(t, 2, PeerConfig{KeepaliveInterval: time.Hour})
	_ = peers[1].Close()
	peers[0].start()
	near, far := net.Pipe()
	defer func() { _ = far.Close() }()
	go peers[0].establishAccepted(near)
	chunked := &chunkedConnection{Conn: far}
	secure := tls.Client(chunked, peers[1].tlsConfig)
	go func() { _, _ = io.Copy(io.Discard, secure) }()
	waitUntil(t, "the link is connected", func() bool { return peers[0].GetConnectedPeers().Has(1) })
	chunked.afterChunk = peers[0].links[1].checkLiveness
	message := bytes.Repeat([]byte("1"), 10_000)
	if _, err := secure.Write(appendMessage(nil, message)); err != nil {
		t.Fatalf("the link closed although each keepalive interval carried bytes: %v", err)
	}
	if actual := receiveValue(t, peers[0].messages).data; !bytes.Equal(actual, message) {
		t.Errorf("received %d bytes, expected the message of %d", len(actual), len(message))
	}
}

func TestPeersBoundUnauthenticatedConnections(t *testing.T) {
	peers := listenTestPeers(t, 2, PeerConfig{})
	peers[0].start()
	for range 256 {
		dialTestStream(t, peers[0].config.Addresses[0])
	}
	if err := tls.Client(dialTestStream(t, peers[0].config.Addresses[0]), peers[1].tlsConfig).Handshake(); err == nil {
		t.Error("a handshake succeeded beside 256 unfinished ones, expected a closed connection")
	}
	// The link still forms, because server 0 dials too.
	peers[1].start()
	waitForLinks(t, peers)
}

func TestPeersRefuseOtherKeysAndFleets(t *testing.T) {
	peers := listenTestPeers(t, 2, PeerConfig{})
	peers[0].start()
	for name, test := range map[string]struct {
		keyIndex   int
		fleet      coin.FleetID
		isAccepted bool
	}{"pinned key": {1, coin.FleetID{}, true}, "unknown key": {9, coin.FleetID{}, false}, "own key": {0, coin.FleetID{}, false}, "other fleet": {1, coin.FleetID{1}, false}} {
		config := peers[1].config
		config.SigningKey, config.Fleet = buildSigningKey(test.keyIndex), test.fleet
		dialer := &Peers{config: config}
		dialer.SetKeys(config.Keys, nil)
		tlsConfig, err := dialer.buildTLSConfig()
		if err != nil {
			t.Fatal(err)
		}
		_, err = tls.Client(dialTestStream(t, config.Addresses[0]), tlsConfig).Read(make([]byte, prefixSize))
		if (err == nil) != test.isAccepted {
			t.Errorf("%s: read error %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}
