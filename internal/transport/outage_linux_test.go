package transport

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/wire"
)

// setFirewall replaces the nft rules for the packets of the namespace.
func setFirewall(t *testing.T, rules ...string) {
	t.Helper()
	testenv.RequireProgram(t, "nft")
	testenv.RunShell(t, "nft 'flush ruleset; table inet t { chain c { type filter hook input priority 0; "+strings.Join(rules, "; ")+"\n}; }'")
}

// Once GetSlowStreams is empty, an operation's timeout is no longer extended.
func TestStarvedConnectionIsReplacedWhileTheLinkCountsAsSlow(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		listener := startEchoListener(t, ListenerOptions{})
		client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
		exchangePacket(t, client, replies, 1, true)
		// Only the existing connection has no mark.
		setFirewall(t, "tcp flags & syn != 0 ct mark set 1", "meta l4proto tcp ct mark != 1 drop")
		client.slowProgressAt.Store(int64(readClock()))
		client.Send(0, buildPacket(2, 2000), true)
		waitUntil(t, "packet 2 is answered", func() bool { return receiveValue(t, replies).Client == 2 })
		if age := readClock() - time.Duration(client.slowProgressAt.Load()); age < staleStreamSilence || age >= saturationMemory {
			t.Errorf("the reply came %v after the last slow progress, expected from %v to %v", age, staleStreamSilence, saturationMemory)
		}
	})
}

func TestWalletConnectionDoesNotUseBBR(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RequireProgram(t, "ss")
		listener := startEchoListener(t, ListenerOptions{})
		client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
		exchangePacket(t, client, replies, 1, true)
		// Only a system whose default is BBR can fail.
		if socket := testenv.RunShell(t, "ss --tcp --info dst "+listener.GetAddress()); !strings.Contains(socket, "cubic") && !strings.Contains(socket, "reno") {
			t.Errorf("the connection is %s, expected cubic or reno", socket)
		}
	})
}

// Windows, and Linux before 6.5, repeat a SYN after 1, 3 and 7 s.
func TestDialIsRepeatedSoonAfterItsThirdSYN(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RunShell(t, "cd /proc/sys/net/ipv4; test ! -e tcp_syn_linear_timeouts || echo 0 >tcp_syn_linear_timeouts")
		setFirewall(t, "tcp flags == syn numgen inc mod 100 < 3 drop")
		client, replies := startClient(t, startEchoListener(t, ListenerOptions{}).GetAddress(), ClientOptions{})
		start := time.Now()
		exchangePacket(t, client, replies, 1, true)
		if elapsed := time.Since(start); elapsed < 3*time.Second || elapsed >= 5*time.Second {
			t.Errorf("the reply came after %v, expected from 3 to 5 s", elapsed)
		}
	})
}

func TestDeadConnectionEndsThePreferenceForTCP(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		client, replies := startClient(t, startEchoListener(t, ListenerOptions{}).GetAddress(), ClientOptions{})
		setFirewall(t, "meta l4proto udp drop")
		exchangePacket(t, client, replies, 1, false)
		path := &client.servers[0].path
		path.mutex.Lock()
		if path.pingDueAt = readClock() + maxPingInterval; !path.prefersStream {
			t.Error("the client does not prefer TCP")
		}
		path.mutex.Unlock()
		setFirewall(t, "meta l4proto tcp drop")
		start := time.Now()
		exchangePacket(t, client, replies, 2, false)
		if elapsed := time.Since(start); elapsed >= streamDialTimeout {
			t.Errorf("the reply came after %v, expected it before the dial's timeout of %v", elapsed, streamDialTimeout)
		}
	})
}

// openAnsweredStream returns a Client and the server's end of a connection on which it has had one reply.
func openAnsweredStream(t *testing.T) (*Client, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	client, replies := startClient(t, listener.Addr().String(), ClientOptions{})
	client.Send(0, buildPacket(1, 10), true)
	connection, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 100)
	size, _ := connection.Read(buffer)
	_, _ = connection.Write(buffer[:size])
	receiveValue(t, replies)
	return client, connection
}

func TestWaitForALiveStreamEndsAfterItsServerLosesPower(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RequireProgram(t, "ss")
		client, connection := openAnsweredStream(t)
		socket := testenv.RunShell(t, "ss --tcp --options dst "+connection.LocalAddr().String())
		if !strings.Contains(socket, "ESTAB") || strings.Contains(socket, "keepalive") {
			t.Errorf("the idle connection is %s, expected it open without keepalive", socket)
		}
		setFirewall(t, "meta l4proto tcp drop")
		_, _ = connection.SetLinger(0), connection.Close()
		setFirewall(t)
		if client.GetLiveStreams() == 0 {
			t.Fatal("the reset passed the firewall")
		}
		waitUntil(t, "the stream is not live", func() bool { return client.GetLiveStreams() == 0 })
	})
}

// With a round trip above staleStreamSilence, a request can be checked before an earlier keepalive is answered.
func TestKeepaliveAheadOfARequestIsNoRetransmission(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RunShell(t, "ip route replace table local local 127.0.0.1 dev lo rto_min 60s")
		dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}}
		connection, err := dialer.Dial("tcp", startEchoListener(t, ListenerOptions{}).GetAddress())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		setFirewall(t, "meta l4proto tcp drop")
		waitUntil(t, "a keepalive is unanswered", func() bool { return isRetransmitting(connection) })
		if _, err := connection.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		if isRetransmitting(connection) {
			t.Error("isRetransmitting is true before the request's retransmission timeout, expected false")
		}
	})
}

// The server's FIN stays lost, and its orphaned socket answers keepalives.
func TestWaitForALiveStreamEndsAfterItsServerExitsInAPartition(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		client, connection := openAnsweredStream(t)
		setFirewall(t, "meta l4proto tcp drop")
		_ = connection.Close()
		stream := client.shards[0].streams[0]
		waitUntil(t, "a keepalive is unanswered", func() bool {
			client.GetLiveStreams()
			stream.mutex.Lock()
			defer stream.mutex.Unlock()
			return hasUnansweredKeepalive(stream.connection)
		})
		time.Sleep(2 * probeCheckInterval)
		setFirewall(t, "tcp flags & fin != 0 drop")
		waitUntil(t, "the stream is not live", func() bool { return client.GetLiveStreams() == 0 })
	})
}

func TestServersWithoutAnARPReplyBlockNoDatagramToAnother(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		// One neighbor then holds a whole send buffer, of any size, for a minute.
		testenv.RunShell(t, `ip link add uplink type veth peer name switch; ip link set uplink up; ip link set switch up
			ip address add 192.0.2.1/24 dev uplink
			ip ntable change name arp_cache dev uplink queue 100000 retrans 20000`)
		setFirewall(t, "meta l4proto tcp drop")
		replies, addresses := make(chan wire.Envelope, 4096), []string{"", "192.0.2.2:7000"}
		addresses[0] = startEchoListener(t, ListenerOptions{}).GetAddress()
		client, err := NewClient(addresses, ClientOptions{}, func(envelope wire.Envelope) { replies <- envelope })
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		waitUntil(t, "the send buffer overflows", func() bool {
			for range 100 {
				client.Send(1, buildPacket(1, 1000), false)
			}
			failure := client.servers[1].failure.Load()
			return failure != nil && errors.Is(failure.err, syscall.EAGAIN)
		})
		for range 100 {
			client.Send(1, buildPacket(1, 1000), false)
		}
		exchangePacket(t, client, replies, 2, false)
	})
}
