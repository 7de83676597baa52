package wire

import (
	"net/netip"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// MaxRelaysPerServer bounds the separate relays of one operator.
	MaxRelaysPerServer = 8
	// RelayPingInterval is the longest time between two messages in each direction of a separate relay's link,
	// and RelayTimeout the silence after which the other end counts as lost.
	RelayPingInterval, RelayTimeout = 250 * time.Millisecond, 5 * RelayPingInterval
	// RelayLinkTime is how long after a server's start a relay may need to link to it.
	RelayLinkTime = 2 * time.Second
	// RelaySessionLifetime is how long a relay accepts the session of a Referral.
	RelaySessionLifetime = time.Hour
)

// The first bytes of the messages that only a separate relay's link carries. ParsePeerMessage refuses them.
const (
	kindRelayStatus = 0x40 + iota
	kindRelayView
)

// RelayStatus is what a separate relay tells each server about itself.
type RelayStatus struct {
	// ID is random for each process, and not 0.
	ID uint32
	// IsReady means that the relay has a current view, and links to a quorum.
	IsReady bool
	// The other fields are zero except to the relay's own server. SessionKey is its channel.RelayKey.
	SessionKey [32]byte
	// ViewProcess and ViewVersion identify the latest RelayView that the relay has.
	ViewProcess, ViewVersion uint64
	Linked                   quorum.Set
	Subscribers              uint32
}

// RelayView is the public part of a server's picture of the fleet, for its own relays. It holds no key.
type RelayView struct {
	// Version grows within one process of the server.
	Version       uint64
	Epoch         quorum.Epoch
	Live, Serving quorum.Set
	Processes     [coin.MaxServers]uint64
	Incarnations  [coin.MaxServers]uint32
	Set           []replica.Incarnation
	Clock         time.Duration
	FleetSequence uint8
}

// Referral sends a wallet's primary subscription to a separate relay of the answering server.
type Referral struct {
	// Relay is the RelayStatus.ID.
	Relay uint32
	IP    [16]byte
	Port  uint16
	// Token and Secret are the channel.RelayToken and channel.RelaySecret of the session.
	Token  [20]byte
	Secret [32]byte
}

// GetAddress returns the relay's UDP address.
func (r *Referral) GetAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(r.IP).Unmap(), r.Port)
}

// ParseMessageFromRelay is ParsePeerMessage for what a server accepts from a separate relay:
// a Ping, an IssueRequest or a RelayStatus.
func ParseMessageFromRelay(data []byte) (PeerMessage, error) {
	return parseLinkMessage(data, kindIssueRequest, new(RelayStatus))
}

// ParseMessageToRelay is ParsePeerMessage for what a separate relay accepts from a server:
// a Ping, an IssueReply or a RelayView.
func ParseMessageToRelay(data []byte) (PeerMessage, error) {
	return parseLinkMessage(data, kindIssueReply, new(RelayView))
}

// parseLinkMessage decodes a Ping, a peer message of peerKind, or a message into own.
func parseLinkMessage(data []byte, peerKind uint8, own PeerMessage) (PeerMessage, error) {
	switch {
	case len(data) == 0:
		return nil, ErrMalformed
	case data[0] == kindPing || data[0] == peerKind:
		return ParsePeerMessage(data)
	case data[0] != own.getKind():
		return nil, ErrUnknownKind
	}
	decoder := codec{data: data[1:], decoding: true}
	own.code(&decoder)
	return own, decoder.finish()
}

func (*RelayStatus) getKind() uint8 { return kindRelayStatus }
func (*RelayView) getKind() uint8   { return kindRelayView }

func (m *RelayStatus) code(c *codec) {
	codeFixed(c, &m.ID, 4)
	c.codeFlags(&m.IsReady)
	c.codeBytes(m.SessionKey[:])
	codeFixed(c, &m.ViewProcess, 8)
	codeVarint(c, &m.ViewVersion)
	codeVarint(c, &m.Linked)
	codeVarint(c, &m.Subscribers)
}

func (m *RelayView) code(c *codec) {
	codeVarint(c, &m.Version)
	codeFixed(c, &m.Epoch, 8)
	codeVarint(c, &m.Live)
	codeVarint(c, &m.Serving)
	for server := range coin.MaxServers {
		codeFixed(c, &m.Processes[server], 8)
		codeVarint(c, &m.Incarnations[server])
	}
	c.codeSet(&m.Set)
	c.codeMilliseconds(&m.Clock)
	codeFixed(c, &m.FleetSequence, 1)
}

func (r *Referral) code(c *codec) {
	codeFixed(c, &r.Relay, 4)
	c.codeBytes(r.IP[:])
	codeFixed(c, &r.Port, 2)
	c.codeBytes(r.Token[:])
	c.codeBytes(r.Secret[:])
}
