package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// maxSuccessionSize is twice the size of the largest valid succession.
const maxSuccessionSize = 8 << 10

// pinnedKeys is the identity key of each server, with the framed messages that prove them to a peer with an older fleet file.
type pinnedKeys struct {
	keys         []ed25519.PublicKey
	announcement []byte
}

func buildSuccessionPacket(text []byte) []byte {
	return append([]byte{controlMarker, kindSuccession}, text...)
}

// SetKeys replaces PeerConfig.Keys and PeerConfig.Successions, and closes the connection of every
// key that is no longer pinned. Each other connection carries successions before its next message.
func (p *Peers) SetKeys(keys []ed25519.PublicKey, successions [][]byte) {
	pinned := &pinnedKeys{keys: keys}
	for _, text := range successions {
		pinned.announcement = appendMessage(pinned.announcement, buildSuccessionPacket(text))
	}
	p.pinned.Store(pinned)
	for _, link := range p.links {
		link.mutex.Lock()
		//safeguard:false succession-retired-key-link-closed
		if connection := link.getControl(); connection != nil && !link.isPinned(connection) {
			link.closeConnections()
		}
		link.mutex.Unlock()
	}
}

func (l *peerLink) isPinned(connection *peerConnection) bool {
	return l.peers.findPeer(connection.state) == int(l.peer)
}

// takeSuccessions passes the successions among the messages of server from to handle, and returns the others.
func takeSuccessions(from coin.ServerIndex, messages [][]byte, handle func(coin.ServerIndex, []byte)) [][]byte {
	return slices.DeleteFunc(messages, func(message []byte) bool {
		isSuccession := handle != nil && isControlPacket(message, kindSuccession) && len(message) <= maxSuccessionSize
		if isSuccession {
			handle(from, message[controlHeaderSize:])
		}
		return isSuccession
	})
}

// FetchSuccession returns the unverified text of the succession with sequence from the wallet address of a server.
// timeout starts after the lookup of address.
func FetchSuccession(
	ctx context.Context, address string, sequence uint8, timeout time.Duration,
) (text []byte, err error) {
	addresses, err := new(Dialer).Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := dialAddresses(ctx, addresses)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if _, err := connection.Write(appendMessage(nil, []byte{controlMarker, kindSuccessionRequest, sequence})); err != nil {
		return nil, err
	}
	err = new(counters).readMessages(connection, idleReadSize, maxSuccessionSize, func(messages [][]byte, _ int) {
		if len(messages) > 0 && isControlPacket(messages[0], kindSuccession) {
			text = bytes.Clone(messages[0][controlHeaderSize:])
			cancel()
		}
	})
	if text == nil {
		return nil, fmt.Errorf("read succession %d from %s: %w", sequence, address, err)
	}
	return text, nil
}
