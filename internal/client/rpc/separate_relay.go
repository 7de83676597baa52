package rpc

import (
	"net/netip"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// A wallet returns to the server between minSessionTime and that plus sessionJitter after a referral,
	// well before the relay would refuse the session.
	minSessionTime, sessionJitter = wire.RelaySessionLifetime * 3 / 4, wire.RelaySessionLifetime / 6
	// referralPause is how long a wallet accepts no referral after a relay has failed it.
	referralPause = 5 * time.Minute
)

// relaySession is a wallet's session with a separate relay, which stands in for the gateway of server:
// it gets that server's polls, requests for tickets, fixes for those tickets and declined notices.
type relaySession struct {
	address netip.AddrPort
	// binding is that of server at the referral.
	binding *channel.Binding
	// endsAt is the end of the session or, if hasFailed, of referralPause.
	endsAt    time.Duration
	token     channel.RelayToken
	secret    channel.RelaySecret
	id        uint32
	server    coin.ServerIndex
	hasFailed bool
}

// findRelay returns the session that stands in for server, or nil.
func (c *Caller) findRelay(server coin.ServerIndex) *relaySession {
	s := c.relay
	if s == nil || s.server != server || s.hasFailed || !c.isSmall() ||
		s.binding != c.Engine.Config.Fleet.GetBinding(server) {
		return nil
	}
	return s
}

// isSmall reports whether all repairs of the wallet fit datagrams. A separate relay serves nothing else.
func (c *Caller) isSmall() bool {
	return !c.Engine.Config.IsHost && c.Engine.Ledger.CountHoldings() <= wire.MaxSmallRepairCoins
}

// GetRelayID returns the ID of the separate relay that stands in for server, or 0.
func (c *Caller) GetRelayID(server coin.ServerIndex) uint32 {
	if s := c.findRelay(server); s != nil {
		return s.id
	}
	return 0
}

// AcceptsReferral reports whether the wallet can start a session with a separate relay.
func (c *Caller) AcceptsReferral() bool {
	_, canSend := c.Engine.Config.Driver.(engine.RelayDriver)
	return canSend && c.relay == nil && c.isSmall()
}

// FollowReferral starts the session of referral, which answers a poll of server. AcceptsReferral must be true.
func (c *Caller) FollowReferral(server coin.ServerIndex, referral *wire.Referral) {
	c.relay = &relaySession{
		address: referral.GetAddress(), binding: c.Engine.Config.Fleet.GetBinding(server),
		endsAt: c.Engine.Now() + minSessionTime + c.Engine.DrawDuration(sessionJitter),
		token:  referral.Token, secret: referral.Secret, id: max(referral.Relay, 1), server: server,
	}
}

// LeaveRelay ends the session with a relay that is lost or does not serve the wallet, and starts referralPause.
// It reports whether there was one for server.
func (c *Caller) LeaveRelay(server coin.ServerIndex) bool {
	if c.findRelay(server) == nil {
		return false
	}
	c.relay = &relaySession{hasFailed: true, endsAt: c.Engine.Now() + referralPause}
	return true
}

// ExpireRelay ends a referralPause that is over, and a session that is old or does not stand in for primary,
// or any session if needsRenewal. It reports whether a session has ended.
func (c *Caller) ExpireRelay(primary coin.ServerIndex, needsRenewal bool) (hasEnded bool) {
	s := c.relay
	if s == nil || c.Engine.Now() < s.endsAt && (s.hasFailed || !needsRenewal && c.findRelay(primary) != nil) {
		return false
	}
	c.relay = nil
	return !s.hasFailed
}

// IsForRelay reports whether k is sealed for a separate relay.
func (k *Call) IsForRelay() bool { return k.relay != nil }

// hasLeftRelay reports whether k was sealed for a session that has ended.
func (c *Caller) hasLeftRelay(k *Call) bool {
	return k.relay != nil && k.relay != c.findRelay(k.Server)
}

// findBundleRelay returns the session that gets the bundles of via, or nil if they go to a server.
func (c *Caller) findBundleRelay(via Path) *relaySession {
	if via.Header.Repair == 0 && via.Header.Declined == 0 {
		return nil
	}
	return c.findRelay(via.Relay)
}

// sendPacket sends packet to the relay of session, or to server if session is nil.
func (c *Caller) sendPacket(server coin.ServerIndex, session *relaySession, packet []byte, useStream bool) {
	if driver, canSend := c.Engine.Config.Driver.(engine.RelayDriver); canSend && session != nil {
		driver.SendToRelay(server, session.address, packet)
	} else {
		c.Engine.Config.Driver.Send(server, packet, useStream)
	}
}
