package relaytable

import (
	"net/netip"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/wire"
)

// ChooseRelay returns one of this server's ready relays in the address family of wallet, or nil.
// Equal values of subscriber get the same one while the relays do not change.
func (t *Table) ChooseRelay(wallet netip.Addr, subscriber uint32, now time.Duration) *Link {
	candidates := make([]*Link, 0, wire.MaxRelaysPerServer)
	for index := range t.links[t.self] {
		link := t.links[t.self][index].Load()
		if link == nil || link.Address.Addr().Is4() != wallet.Unmap().Is4() {
			continue
		}
		if status, isLive := link.getStatus(now); isLive && status.IsReady {
			candidates = append(candidates, link)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[subscriber%uint32(len(candidates))]
}

// BuildReferral returns the referral to the relay of l for the session with token.
func (l *Link) BuildReferral(token channel.RelayToken, fleetSequence uint8) *wire.Referral {
	status, _ := l.getStatus(0)
	key := channel.RelayKey(status.SessionKey)
	return &wire.Referral{
		Relay: status.ID, IP: l.Address.Addr().As16(), Port: l.Address.Port(),
		Token: token, Secret: key.DeriveSecret(&token, fleetSequence),
	}
}
