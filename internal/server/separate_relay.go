package server

import (
	"time"

	"example.com/lodestone/internal/server/relaytable"
)

// RelayLink is the link of one separate relay to a Node.
type RelayLink struct {
	node *Node
	link *relaytable.Link
}

// AddRelay returns the link for connection, whose certificate the driver has verified.
// It fails if the operator has too many relays.
func (n *Node) AddRelay(connection relaytable.Connection) (*RelayLink, error) {
	link, err := n.relays.AddLink(connection)
	if err != nil {
		return nil, err
	}
	return &RelayLink{n, link}, nil
}

// HandleMessages handles messages that arrived on the connection. It does not retain them.
func (l *RelayLink) HandleMessages(messages [][]byte) {
	l.node.frontend.HandleRelayMessages(l.link, messages)
}

// SetExpiry follows a renewal of the certificate, which the driver has verified.
func (l *RelayLink) SetExpiry(expiry time.Time) { l.node.relays.SetExpiry(l.link, expiry) }

// Close follows the end of the connection.
func (l *RelayLink) Close() { l.node.relays.RemoveLink(l.link) }
