package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// relayProtocolFormat is the ALPN name of a separate relay's link. It differs from a peer's,
	// so the handshake fixes the role of a connection.
	relayProtocolFormat = "lodestone-relay-%d/%x"
	// maxRelayCertificateSize bounds the first message of a relay, in bytes.
	maxRelayCertificateSize = 2 << 10
	// relayQueueLimit bounds the queued bytes of one relay connection.
	relayQueueLimit = 2 * wire.MaxPeerMessageSize
	// relayIdleTimeout closes a relay connection that delivers no byte. Both ends ping several times a second.
	relayIdleTimeout = 10 * time.Second
)

var errRelayStopped = errors.New("the relay has stopped")

// RelayConnection is one end of the TLS connection between a separate relay and a server.
type RelayConnection struct {
	raw    *bufferedConnection
	secure *tls.Conn
	queue  *writeQueue
	stats  *counters
	// closed is closed when serve returns.
	closed chan struct{}
}

func newRelayConnection(raw *bufferedConnection, secure *tls.Conn, stats *counters) *RelayConnection {
	return &RelayConnection{raw, secure, newWriteQueue(relayQueueLimit, new(atomic.Int64)), stats, make(chan struct{})}
}

// Send copies message into the queue and never blocks. It drops the message if the queue is full.
// Unless urgent, the message waits for the write of the next urgent one.
func (c *RelayConnection) Send(message []byte, urgent bool) {
	if len(message) > wire.MaxPeerMessageSize || c.queue.push(message) == 0 {
		c.stats.dropped.Add(1)
	}
	if urgent {
		signal(c.queue.wakeup)
	}
}

// Close ends the connection without blocking.
func (c *RelayConnection) Close() { _ = c.raw.Close() }

// serve carries messages until the connection ends. getPrefix returns framed messages that precede the next write.
func (c *RelayConnection) serve(getPrefix func() []byte, handle func(messages [][]byte)) (readError error) {
	defer close(c.closed)
	defer context.AfterFunc(c.raw.ctx, c.Close)()
	write := writerFunc(func(batch []byte) error {
		if prefix := getPrefix(); len(prefix) > 0 {
			batch = slices.Concat(prefix, batch)
		}
		return c.raw.writeBatch(c.secure, batch)
	})
	idleTimer := time.AfterFunc(relayIdleTimeout, c.Close)
	defer idleTimer.Stop()
	c.stats.runStream(c.raw.ctx, c.raw, c.queue, write, func() {
		readError = c.stats.readMessages(c.secure, retainedBufferSize, wire.MaxPeerMessageSize,
			func(messages [][]byte, _ int) {
				idleTimer.Reset(relayIdleTimeout)
				handle(messages)
			})
	})
	return readError
}

// RelayHandler is a server's side of one relay's connection. Calls never overlap.
type RelayHandler interface {
	// HandleMessages must not retain messages. An error closes the connection.
	HandleMessages(messages [][]byte) error
	// HandleRenewal is HandleMessages for an unverified certificate that replaces the connection's.
	HandleRenewal(certificate []byte) error
	// HandleStop means that the relay stops on its operator's request. The connection then closes.
	HandleStop()
	// Close follows the end of the connection.
	Close()
}

// RelayAcceptor verifies the certificate of a relay that has proved key. An error closes connection.
type RelayAcceptor func(key ed25519.PublicKey, certificate []byte, connection *RelayConnection) (RelayHandler, error)

func (p *Peers) getRelayProtocol() string {
	return fmt.Sprintf(relayProtocolFormat, wire.Version, p.config.Fleet)
}

// logRelayVersion logs protocol if it is that of a relay with another wire version.
// Anyone can send it, so each version is logged once.
func (p *Peers) logRelayVersion(protocol string) {
	var version uint8
	_, err := fmt.Sscanf(protocol, relayProtocolFormat, &version, new([]byte))
	if err == nil && version != wire.Version && version <= maxWireVersion &&
		p.loggedRelayVersions.Or(1<<version)&(1<<version) == 0 {
		p.config.Logger.Warn("a relay uses another wire version, and is not served",
			"relay_wire_version", version, "wire_version", wire.Version)
	}
}

// acceptRelay reads the certificate that follows the handshake of secure, and serves the relay if that is valid.
// The caller closes raw after an error, or when the handshake times out.
func (p *Peers) acceptRelay(raw *bufferedConnection, secure *tls.Conn) error {
	key, isEd25519 := secure.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return errors.New("the relay's key is not an Ed25519 key")
	}
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(secure, prefix[:]); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(prefix[:])
	if size > maxRelayCertificateSize {
		return fmt.Errorf("certificate of %d bytes, expected at most %d", size, maxRelayCertificateSize)
	}
	certificate := make([]byte, size)
	if _, err := io.ReadFull(secure, certificate); err != nil {
		return err
	}
	connection := newRelayConnection(raw, secure, &p.counters)
	handler, err := p.config.AcceptRelay(key, certificate, connection)
	if err == nil {
		p.goroutines.Go(func() { p.serveRelay(connection, handler) })
	}
	return err
}

// serveRelay sends the relay each succession before any later message, as a peer link does.
func (p *Peers) serveRelay(connection *RelayConnection, handler RelayHandler) {
	defer handler.Close()
	var announced *pinnedKeys
	getPrefix := func() []byte {
		if pinned := p.pinned.Load(); pinned != announced {
			announced = pinned
			return pinned.announcement
		}
		return nil
	}
	var refusal error
	err := connection.serve(getPrefix, func(messages [][]byte) {
		if refusal == nil {
			refusal = dispatchRelayMessages(handler, messages)
		}
		if refusal != nil {
			connection.Close()
		}
	})
	if refusal != nil {
		err = refusal
	}
	if p.ctx.Err() == nil {
		p.config.Logger.Info("relay disconnected", "address", connection.raw.RemoteAddr().String(), "error", err)
	}
}

// dispatchRelayMessages passes the control packets among messages to handler, and then the others.
func dispatchRelayMessages(handler RelayHandler, messages [][]byte) error {
	others := messages[:0]
	for _, message := range messages {
		switch {
		case isControlPacket(message, kindRelayStop):
			handler.HandleStop()
			return errRelayStopped
		case isControlPacket(message, kindRelayCertificate) && len(message) <= controlHeaderSize+maxRelayCertificateSize:
			if err := handler.HandleRenewal(message[controlHeaderSize:]); err != nil {
				return err
			}
		default:
			others = append(others, message)
		}
	}
	return handler.HandleMessages(others)
}
