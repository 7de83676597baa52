package transport

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

// echoHandler returns each message to its relay, and refuses the message "end".
type echoHandler struct {
	connection *RelayConnection
	closeCount *atomic.Int32
}

func (h echoHandler) HandleMessages(messages [][]byte) error {
	for _, message := range messages {
		if string(message) == "end" {
			return errors.New("the certificate has ended")
		}
		h.connection.Send(message, true)
	}
	return nil
}

func (echoHandler) HandleRenewal([]byte) error { return nil }

func (echoHandler) HandleStop() {}

func (h echoHandler) Close() { h.closeCount.Add(1) }

// relayFixture is one server, which accepts the certificate "valid" of the key with index 9.
type relayFixture struct {
	server                              testPeer
	refusalCount, closeCount, echoCount atomic.Int32
	successionCount, serverLookupCount  atomic.Int32
}

func startRelayFixture(t *testing.T) *relayFixture {
	f := new(relayFixture)
	accept := func(key ed25519.PublicKey, certificate []byte, connection *RelayConnection) (RelayHandler, error) {
		if string(certificate) != "valid" || !key.Equal(buildSigningKey(9).Public()) {
			f.refusalCount.Add(1)
			return nil, errors.New("invalid certificate")
		}
		return echoHandler{connection, &f.closeCount}, nil
	}
	f.server = listenTestPeers(t, 2, PeerConfig{AcceptRelay: accept, Successions: [][]byte{[]byte("first")}})[0]
	f.server.start()
	return f
}

// startLinks starts a relay with the key of keyIndex, which expects the server to have that of serverKeyIndex.
func (f *relayFixture) startLinks(t *testing.T, keyIndex, serverKeyIndex int, certificate []byte) *ServerLinks {
	links, err := NewServerLinks(ServerLinkConfig{
		SigningKey: buildSigningKey(keyIndex), ServerCount: 1, GetCertificate: func() []byte { return certificate },
		GetServer: func(coin.ServerIndex) (string, ed25519.PublicKey) {
			f.serverLookupCount.Add(1)
			return f.server.config.Addresses[0], ed25519.PublicKey(buildSigningKey(serverKeyIndex)[ed25519.SeedSize:])
		},
		HandleSuccession: func(coin.ServerIndex, []byte) { f.successionCount.Add(1) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(links.Close)
	links.Start(func(coin.ServerIndex, [][]byte) { f.echoCount.Add(1) })
	return links
}

func (f *relayFixture) requireNoPeerTraffic(t *testing.T) {
	if connected := f.server.GetConnectedPeers(); connected != 0 || len(f.server.messages) > 0 {
		t.Errorf("the server has the peers %v and %d of their messages, expected none",
			connected, len(f.server.messages))
	}
}

func TestRelayLinkCarriesMessagesAndIsDialedAgain(t *testing.T) {
	f := startRelayFixture(t)
	links := f.startLinks(t, 9, 0, []byte("valid"))
	for connectionCount := range int32(2) {
		waitUntil(t, "a new connection has carried the succession and an echo", func() bool {
			links.Send(0, []byte("message"), true)
			return f.successionCount.Load() > connectionCount && f.echoCount.Load() > 0
		})
		links.Send(0, []byte("end"), true)
		waitUntil(t, "the handler is closed", func() bool { return f.closeCount.Load() > connectionCount })
	}
	f.requireNoPeerTraffic(t)
}

func TestRelayLinkNeedsACertificateAndThePinnedServerKey(t *testing.T) {
	for name, test := range map[string]struct {
		keyIndex, serverKeyIndex int
		certificate              []byte
		reachesAcceptor          bool
	}{
		"invalid certificate":   {9, 0, []byte("invalid"), true},
		"a peer's key":          {1, 0, []byte("valid"), true},
		"oversized certificate": {9, 0, bytes.Repeat([]byte("v"), maxRelayCertificateSize+1), false},
		"another server's key":  {9, 1, []byte("valid"), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRelayFixture(t)
			links := f.startLinks(t, test.keyIndex, test.serverKeyIndex, test.certificate)
			// Each attempt looks the server up twice.
			waitUntil(t, "the relay dials again", func() bool {
				links.Send(0, []byte("message"), true)
				return f.serverLookupCount.Load() > 4
			})
			if echoCount := f.echoCount.Load(); echoCount > 0 || f.refusalCount.Load() > 0 != test.reachesAcceptor {
				t.Errorf("%d echoes and %d refusals, expected no echo, and refusals: %t",
					echoCount, f.refusalCount.Load(), test.reachesAcceptor)
			}
			f.requireNoPeerTraffic(t)
		})
	}
}

func TestPublicServerRefersToNoLocalAddress(t *testing.T) {
	for _, test := range []struct {
		relay, server string
		expected      bool
	}{
		{"192.0.2.2", "192.0.2.1", true}, {"127.0.0.1", "127.0.0.1", true}, {"10.0.0.2", "10.0.0.1", true},
		{"127.0.0.1", "192.0.2.1", false}, {"127.0.0.1", "10.0.0.1", false}, {"10.0.0.2", "192.0.2.1", false},
		{"169.254.1.1", "10.0.0.1", false}, {"224.0.0.1", "127.0.0.1", false}, {"0.0.0.0", "127.0.0.1", false},
	} {
		relay, server := netip.MustParseAddrPort(test.relay+":7400"), netip.MustParseAddrPort(test.server+":7400")
		if actual := isPermittedRelay(relay, []netip.AddrPort{server}); actual != test.expected {
			t.Errorf("isPermittedRelay(%v, %v) is %t, expected %t", relay, server, actual, test.expected)
		}
	}
}
