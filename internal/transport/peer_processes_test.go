package transport

import (
	"crypto/tls"
	"io"
	"maps"
	"net"
	"slices"
	"testing"
	"time"
)

// listenTestCopy returns another process with the identity of original, at an address that no peer knows.
func listenTestCopy(t *testing.T, original testPeer) testPeer {
	config := original.config
	config.Addresses = slices.Clone(config.Addresses)
	return listenTestPeer(t, config)
}

func TestConcurrentProcessesAreDuplicatesAndRestartsAreNot(t *testing.T) {
	peers := startTestPeers(t, 3, PeerConfig{})
	for range 3 {
		_ = peers[1].Close()
		peers[1] = listenTestCopy(t, peers[1])
		peers[1].start()
		waitForLinks(t, peers)
	}
	if actual := peers[0].GetDuplicateHosts(); len(actual) != 0 {
		t.Fatalf("duplicates after restarts are %v, expected none", actual)
	}
	listenTestCopy(t, peers[1]).start()
	for _, observer := range []testPeer{peers[0], peers[2]} {
		waitUntil(t, "server 1 is reported as a duplicate", func() bool {
			return maps.EqualFunc(observer.GetDuplicateHosts(), map[int][]string{1: {"127.0.0.1", "127.0.0.1"}}, slices.Equal)
		})
	}
}

// delayedFlightConnection keeps in delayed what is written after the first read.
type delayedFlightConnection struct {
	net.Conn
	hasRead bool
	delayed []byte
}

func (c *delayedFlightConnection) Read(buffer []byte) (int, error) {
	c.hasRead = true
	return c.Conn.Read(buffer)
}

func (c *delayedFlightConnection) Write(data []byte) (int, error) {
	if !c.hasRead {
		return c.Conn.Write(data)
	}
	c.delayed = append(c.delayed, data...)
	return len(data), nil
}

// The last flight of the old process's handshake arrives after the new process has connected.
func TestDelayedHandshakeOfAnExitedProcessIsNoDuplicate(t *testing.T) {
	peers := startTestPeers(t, 2, PeerConfig{})
	link := peers[0].links[1]
	_ = peers[1].Close()
	raw, err := net.Dial("tcp", peers[0].config.Addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	connection := &delayedFlightConnection{Conn: raw}
	secure := tls.Client(connection, peers[1].tlsConfig)
	if err := secure.Handshake(); err != nil {
		t.Fatal(err)
	}
	peers[1] = listenTestCopy(t, peers[1])
	peers[1].start()
	waitForLinks(t, peers)
	time.Sleep(link.getControl().getSettleTime())
	if _, err := raw.Write(connection.delayed); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(secure, make([]byte, prefixSize)); err != nil {
		t.Fatalf("the delayed handshake did not replace the connection: %v", err)
	}
	_ = raw.Close()
	waitUntil(t, "the new process has reconnected", func() bool {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		current := link.getControl()
		return current != nil && current.raw.RemoteAddr().String() != raw.LocalAddr().String()
	})
	if actual := peers[0].GetDuplicateHosts(); len(actual) != 0 {
		t.Errorf("duplicates are %v, expected none", actual)
	}
}

func TestSetAddressesRedirectsDials(t *testing.T) {
	peers := listenTestPeers(t, 2, PeerConfig{})
	moved := []testPeer{listenTestCopy(t, peers[0]), listenTestCopy(t, peers[1])}
	for index, peer := range peers {
		_ = peer.Close()
		moved[index].start()
	}
	moved[0].SetAddresses(moved[1].config.Addresses)
	waitForLinks(t, moved)
}
