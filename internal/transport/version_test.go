package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestListenerAnswersAnotherVersionWithItsOwn(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{})
	datagrams, err := net.Dial("udp", listener.GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer datagrams.Close()
	_ = datagrams.SetDeadline(time.Now().Add(testTimeout))
	request, reply := []byte{wire.Version + 1, 7, 7}, []byte{0, 2, wire.Version}
	for connection, exchange := range map[net.Conn][2][]byte{
		datagrams: {request, reply}, dialTestStream(t, listener.GetAddress()): {appendMessage(nil, request), appendMessage(nil, reply)},
	} {
		_, _ = connection.Write(exchange[0])
		actual := make([]byte, len(exchange[1]))
		if _, err := io.ReadFull(connection, actual); err != nil || !bytes.Equal(actual, exchange[1]) {
			t.Errorf("reply %x with error %v, expected %x", actual, err, exchange[1])
		}
	}
	if stats := listener.GetStats(); stats.OtherVersionPackets != 2 || stats.OtherVersion != wire.Version+1 {
		t.Errorf("stats %+v, expected 2 packets of version %d", stats, wire.Version+1)
	}
}

func TestVersionHintDoesNotStopAClient(t *testing.T) {
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(listener *Listener, packets []wire.Packet) {
		if bytes.Equal(packets[0].Data, buildPacket(1, 10)) {
			packets[0].Data = []byte{controlMarker, kindPong, 9}
		}
		listener.SendPackets(packets)
	})
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{IsStreamOnly: true})
	start := time.Now()
	client.Send(0, buildPacket(1, 10), true)
	waitUntil(t, "the hint is recorded", func() bool { version, count := client.GetOtherVersion(start); return version == 9 && count == 1 })
	client.Send(0, buildPacket(2, 10), true)
	receiveValue(t, replies)
	if version, count := client.GetOtherVersion(start); count != 0 {
		t.Errorf("%d servers have version %d after a reply, expected none", count, version)
	}
}

func TestPeerOfAnotherVersionIsNamedAndRefused(t *testing.T) {
	lines := make(chan string, 16)
	logger := slog.New(slog.NewTextHandler(writerFunc(func(line []byte) error { lines <- string(line); return nil }), nil))
	peers := listenTestPeers(t, 2, PeerConfig{})
	peers[0].config.Logger, peers[1].tlsConfig.NextProtos = logger, []string{"lodestone-peer-2/00"}
	peers[0].start()
	peers[1].start()
	if line := receiveValue(t, lines); !strings.Contains(line, "peer=1 peer_wire_version=2") || peers[0].GetConnectedPeers() != 0 {
		t.Errorf("log line %q with connected peers %b, expected version 2 of peer 1 and no link", line, peers[0].GetConnectedPeers())
	}
}
