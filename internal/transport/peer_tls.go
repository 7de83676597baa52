package transport

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/wire"
)

// peerProtocolFormat is the ALPN name of a link, with the wire version and the fleet ID.
const peerProtocolFormat = "lodestone-peer-%d/%x"

var errUnknownPeer = errors.New("the peer's key is not pinned in the fleet file")

// buildLinkTLSConfig returns the configuration of an end with key, whose VerifyConnection the caller must set.
// The certificate only carries the key: the handshake proves possession of it, so no name or date is checked.
func buildLinkTLSConfig(key ed25519.PrivateKey, protocol string) (*tls.Config, error) {
	template := new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		NextProtos:                  []string{protocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the key.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// buildTLSConfig returns the configuration for both ends of a link, in which findPeer must know the other's key.
func (p *Peers) buildTLSConfig() (*tls.Config, error) {
	protocol := fmt.Sprintf(peerProtocolFormat, wire.Version, p.config.Fleet)
	tlsConfig, err := buildLinkTLSConfig(p.config.SigningKey, protocol)
	if err != nil {
		return nil, err
	}
	// A relay's key is verified against the certificate that follows the handshake.
	relayConfig := tlsConfig.Clone()
	relayConfig.NextProtos = []string{p.getRelayProtocol()}
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if p.findPeer(state) < 0 {
			return errUnknownPeer
		}
		return nil
	}
	// Negotiating no protocol lets the handshake authenticate a peer of another release, which checkProtocol then refuses.
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if p.config.AcceptRelay != nil && slices.Equal(hello.SupportedProtos, relayConfig.NextProtos) {
			return relayConfig, nil
		}
		connection, ok := hello.Conn.(*bufferedConnection)
		if !ok || len(hello.SupportedProtos) == 0 || slices.Contains(hello.SupportedProtos, tlsConfig.NextProtos[0]) {
			return tlsConfig, nil
		}
		p.logRelayVersion(hello.SupportedProtos[0])
		accepting := tlsConfig.Clone()
		accepting.NextProtos, connection.refusedProtocol = nil, hello.SupportedProtos[0]
		return accepting, nil
	}
	return tlsConfig, nil
}

// checkProtocol reports whether the peer's protocol, which may be empty, has this server's wire version and fleet. It logs each new mismatch.
func (l *peerLink) checkProtocol(protocol string) bool {
	isExpected := protocol == l.peers.tlsConfig.NextProtos[0]
	if protocol != "" && l.protocol.Swap(protocol) != protocol && !isExpected {
		var version int
		var fleetID []byte
		if _, _ = fmt.Sscanf(protocol, peerProtocolFormat, &version, &fleetID); version == wire.Version {
			l.peers.config.Logger.Error("a peer has the fleet file of another fleet", "peer", l.peer, "peer_fleet", fmt.Sprintf("%x", fleetID))
		} else {
			l.peers.config.Logger.Error("a peer uses another wire version; upgrade the older server", "peer", l.peer, "peer_wire_version", version, "wire_version", wire.Version)
		}
	}
	return isExpected
}

// findPeer returns the index of the other server whose key state presents, or -1.
func (p *Peers) findPeer(state tls.ConnectionState) int {
	index := slices.IndexFunc(p.pinned.Load().keys, func(key ed25519.PublicKey) bool { return key.Equal(state.PeerCertificates[0].PublicKey) })
	if index == int(p.config.Self) {
		return -1
	}
	return index
}

// systemCallSize is the most bytes in one read or write of a peer link.
const systemCallSize = 256 << 10

// bufferedConnection lies under a tls.Conn, so that several TLS records share one system call.
type bufferedConnection struct {
	net.Conn
	// ctx ends when the connection is closed, or must be.
	ctx    context.Context
	cancel context.CancelFunc
	reader *bufio.Reader
	// silentIntervals counts the keepalive intervals since the last byte. A whole TLS record can take longer on a slow link.
	silentIntervals atomic.Int32
	// refusedProtocol is the ALPN name that the dialing end offered instead of this server's.
	refusedProtocol string

	// mutex orders writeBatch with the alerts that TLS writes while it reads.
	mutex      sync.Mutex
	writer     *bufio.Writer
	isBatching bool
}

func newBufferedConnection(ctx context.Context, connection net.Conn) *bufferedConnection {
	ctx, cancel := context.WithCancel(ctx)
	return &bufferedConnection{
		Conn: connection, ctx: ctx, cancel: cancel,
		reader: bufio.NewReaderSize(connection, systemCallSize),
		writer: bufio.NewWriterSize(connection, systemCallSize),
	}
}

func (c *bufferedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	defer c.silentIntervals.Store(0)
	return c.reader.Read(buffer)
}

func (c *bufferedConnection) Write(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBatching {
		return c.writer.Write(buffer)
	}
	return c.Conn.Write(buffer)
}

// writeBatch writes batch through secure, which must lie on c.
func (c *bufferedConnection) writeBatch(secure *tls.Conn, batch []byte) error {
	c.mutex.Lock()
	c.isBatching = true
	c.mutex.Unlock()
	_, err := secure.Write(batch)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBatching = false
	return errors.Join(err, c.writer.Flush())
}
