package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/wire"
)

// The tests count datagrams, and servers of other tests push to the ports of closed wallets.
// replaceFile mounts a file with content over path, within the namespace.
func replaceFile(t *testing.T, path, content string) {
	t.Helper()
	source := filepath.Join(t.TempDir(), "file")
	if err := errors.Join(os.WriteFile(source, []byte(content), 0o600), syscall.Mount(source, path, "", syscall.MS_BIND, "")); err != nil {
		t.Fatal(err)
	}
}

// exchangePacket retransmits a packet until its echo arrives.
func exchangePacket(t *testing.T, client *Client, replies <-chan wire.Envelope, clientID uint32, useStream bool) {
	t.Helper()
	waitUntil(t, fmt.Sprint("packet ", clientID, " is answered"), func() bool {
		client.Send(0, buildPacket(clientID, 10), useStream)
		for timeout := time.After(200 * time.Millisecond); ; {
			select {
			case reply := <-replies:
				if reply.Client == clientID {
					return true
				}
			case <-timeout:
				return false
			}
		}
	})
}

func TestWalletWithOneAddressFamilyReachesDualStackServer(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RequireProgram(t, "nft")
		replaceFile(t, "/etc/hosts", "192.0.2.1 server.test\n2001:db8::1 server.test\n")
		testenv.RunShell(t, "ip address add 192.0.2.1/32 dev lo; ip address add 2001:db8::1/128 dev lo nodad")
		startListener(t, "server.test:7000", ListenerOptions{}, (*Listener).SendPackets)
		const dropFamily = "nft 'flush ruleset; add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c meta nfproto %s drop'"
		for _, script := range []string{
			fmt.Sprintf(dropFamily, "ipv4"), fmt.Sprintf(dropFamily, "ipv6"),
			"nft flush chain inet t c; ip address del 192.0.2.1/32 dev lo",
		} {
			testenv.RunShell(t, script)
			for _, useStream := range []bool{true, false} {
				if !useStream {
					testenv.RunShell(t, "nft add rule inet t c meta l4proto tcp drop")
				}
				client, replies := startClient(t, "server.test:7000", ClientOptions{})
				exchangePacket(t, client, replies, 1, useStream)
				// The client now knows the working address, so one transmission is enough.
				client.Send(0, buildPacket(2, 10), false)
				waitUntil(t, "packet 2 is answered", func() bool { return receiveValue(t, replies).Client == 2 })
			}
		}
	})
}

func TestListenerServesAnAddressThatArrivesLater(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		replaceFile(t, "/etc/hosts", "192.0.2.1 server.test\n192.0.2.2 server.test\n2001:db8::1 server.test\n")
		testenv.RunShell(t, "ip address add 192.0.2.2/32 dev lo")
		listener := startListener(t, "server.test:7000", ListenerOptions{}, (*Listener).SendPackets)
		if actual := fmt.Sprint(listener.FindUnservedIPs()); actual != "[192.0.2.1 2001:db8::1]" {
			t.Errorf("unserved addresses are %s, expected the two missing ones", actual)
		}
		testenv.RunShell(t, "ip address add 192.0.2.1/32 dev lo; ip address add 2001:db8::1/128 dev lo nodad")
		waitUntil(t, "every address is served", func() bool { return len(listener.FindUnservedIPs()) == 0 })
		for _, address := range []string{"192.0.2.1:7000", "192.0.2.2:7000", "[2001:db8::1]:7000"} {
			requireEcho(t, dialTestStream(t, address))
			socket, err := net.Dial("udp", address)
			if err != nil {
				t.Fatal(err)
			}
			_ = socket.SetDeadline(time.Now().Add(testTimeout))
			requireEcho(t, socket)
			_ = socket.Close()
		}
	})
}

// A connected socket, like a NAT, accepts a reply only from the address that it asked.
func TestWildcardListenerRepliesFromTheRequestedAddress(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RunShell(t, "ip address add 2001:db8::1/128 dev lo nodad; ip address add 2001:db8::2/128 dev lo nodad")
		startListener(t, "0.0.0.0:7000", ListenerOptions{}, (*Listener).SendPackets)
		startListener(t, "[::]:7001", ListenerOptions{}, (*Listener).SendPackets)
		// Go binds a dual-stack socket for both of those, unless the kernel lacks IPv6.
		socket, err := listenUDP("udp4", &net.UDPAddr{Port: 7002}, new(counters))
		if err != nil || socket.reportLocalAddresses() != nil {
			t.Fatalf("IPv4 socket: %v", err)
		}
		defer socket.Close()
		go socket.receive(1, socket.send)
		for _, address := range []string{
			"127.0.0.2:7000", "127.0.0.3:7000", "[2001:db8::1]:7000", "127.0.0.2:7001", "[2001:db8::1]:7001", "[2001:db8::2]:7001", "127.0.0.2:7002",
		} {
			source := net.IPv4(127, 0, 0, 1)
			if strings.HasPrefix(address, "[") {
				source = net.IPv6loopback
			}
			connection, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: source}}).Dial("udp", address)
			if err != nil {
				t.Fatal(err)
			}
			_ = connection.SetDeadline(time.Now().Add(testTimeout))
			requireEcho(t, connection)
			_ = connection.Close()
		}
	})
}

func TestClientUsesStreamWhileDatagramsAreBlocked(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RequireProgram(t, "nft")
		listener := startEchoListener(t, ListenerOptions{})
		client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
		testenv.RunShell(t, "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c meta l4proto udp drop'")
		exchangePacket(t, client, replies, 1, false)
		client.Send(0, buildPacket(2, 10), false)
		waitUntil(t, "packet 2 is answered", func() bool { return receiveValue(t, replies).Client == 2 })
		if actual := listener.GetStats().DatagramsReceived; actual != 0 {
			t.Fatalf("%d datagrams passed the firewall", actual)
		}
		testenv.RunShell(t, "nft flush ruleset")
		waitUntil(t, "a packet travels without TCP", func() bool {
			before := listener.GetStats().MessagesReceived
			exchangePacket(t, client, replies, 3, false)
			return listener.GetStats().MessagesReceived == before && listener.GetStats().DatagramsReceived > 1
		})
	})
}

func TestSourceWithTheMostStreamsIsEvicted(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{MaxStreams: 50})
	var subscribers []net.Conn
	for host := range byte(10) {
		subscribers = append(subscribers, dialTestStreamFrom(t, net.IPv4(127, 0, 1, host+1), listener.GetAddress()))
		requireEcho(t, subscribers[host])
	}
	for range 300 {
		requireEcho(t, dialTestStream(t, listener.GetAddress()))
	}
	if evicted := listener.GetStats().EvictedStreams; evicted != 260 {
		t.Errorf("%d evictions, expected 260", evicted)
	}
	for _, subscriber := range subscribers {
		requireEcho(t, subscriber)
	}
}

func TestStreamsLeaveDescriptorsFree(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		for _, test := range []struct{ limit, expected int }{{3000, 1976}, {1024, 512}} {
			setDescriptorLimit(t, test.limit)
			if actual := startEchoListener(t, ListenerOptions{}).options.MaxStreams; actual != test.expected {
				t.Errorf("%d streams with %d descriptors, expected %d", actual, test.limit, test.expected)
			}
		}
	})
}

func setDescriptorLimit(t *testing.T, count int) {
	t.Helper()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(count), Max: uint64(count)}); err != nil {
		t.Fatal(err)
	}
}

// startFailingDNSServer makes every lookup in the namespace get SERVFAIL, and returns the count of queries.
func startFailingDNSServer(t *testing.T) *atomic.Int64 {
	replaceFile(t, "/etc/resolv.conf", "nameserver 127.0.0.1\nsearch .\n")
	socket, err := net.ListenPacket("udp", "127.0.0.1:53")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	queryCount := new(atomic.Int64)
	go func() {
		buffer := make([]byte, 1500)
		for size, source, err := socket.ReadFrom(buffer); err == nil; size, source, err = socket.ReadFrom(buffer) {
			var message dnsmessage.Message
			_ = message.Unpack(buffer[:size])
			message.Response, message.RCode = true, dnsmessage.RCodeServerFailure
			reply, _ := message.Pack()
			queryCount.Add(1)
			_, _ = socket.WriteTo(reply, source)
		}
	}()
	return queryCount
}

func TestClientReportsLocalErrors(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		requireLocalError := func(client *Client, useStream bool, expected string) {
			t.Helper()
			waitUntil(t, "the local error is "+expected, func() bool {
				client.Send(0, buildPacket(1, 10), useStream)
				serverCount, err := client.GetLocalError(time.Time{})
				return serverCount == 1 && strings.Contains(err.Error(), expected)
			})
		}
		queryCount := startFailingDNSServer(t)
		client, _ := startClient(t, "server.test:7000", ClientOptions{})
		requireLocalError(client, false, "lookup server.test")
		queriesPerLookup, start := queryCount.Load(), time.Now()
		for range 500 {
			client.Send(0, buildPacket(1, 10), false)
			client.Send(0, buildPacket(1, 10), true)
			time.Sleep(time.Millisecond)
		}
		if actual := queryCount.Load(); actual == 0 || actual > queriesPerLookup*int64(2+time.Since(start)/time.Second) {
			t.Errorf("%d DNS queries in %s, with %d for each lookup", actual, time.Since(start), queriesPerLookup)
		}

		client, _ = startClient(t, "192.0.2.1:7000", ClientOptions{})
		requireLocalError(client, false, "network is unreachable")

		client, _ = startClient(t, startEchoListener(t, ListenerOptions{}).GetAddress(), ClientOptions{})
		// Removing the test's temporary directory needs descriptors again.
		var limit syscall.Rlimit
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
		defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) }()
		_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: limit.Max})
		requireLocalError(client, true, "too many open files")
	})
}

func TestListenOnAnyPortSkipsPortsThatUDPUses(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		const firstPort, portCount = 40000, 16
		testenv.RunShell(t, fmt.Sprintf("echo %d %d >/proc/sys/net/ipv4/ip_local_port_range", firstPort, firstPort+portCount-1))
		// Linux gives listeners odd ports, so this takes half of those.
		for port := firstPort + 1; port < firstPort+portCount; port += 4 {
			socket, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
		}
		for range 100 {
			listener, err := Listen("127.0.0.1:0", ListenerOptions{})
			if err != nil {
				t.Fatal(err)
			}
			_ = listener.Close()
		}
	})
}
