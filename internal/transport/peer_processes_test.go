package transport

import (
	"maps"
	"slices"
	"testing"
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
