package transport

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync"
)

// Dialer opens TCP connections for other protocols, and lets its caller keep lookups out of a server's timeout.
// Only the first lookup of a name is awaited. Later ones run in the background, one with each new connection,
// and at most one a second. The zero value is ready for use, and is safe for concurrent use.
type Dialer struct {
	// LookUp, if not nil, replaces the system's resolver. network is "ip", "ip4" or "ip6".
	LookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mutex sync.Mutex
	// hosts is indexed by name. Its ports are 0.
	hosts map[string]*hostAddress
}

// Resolve returns at least one IP address for address, a host:port, or the error of its last lookup.
func (d *Dialer) Resolve(ctx context.Context, address string) ([]netip.AddrPort, error) {
	return d.resolveAddress(ctx, address, false)
}

// DialContext connects to whichever IP address of address accepts first. It ignores network, which must be "tcp".
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	addresses, err := d.resolveAddress(ctx, address, true)
	if err != nil {
		return nil, err
	}
	return dialAddresses(ctx, addresses)
}

func (d *Dialer) resolveAddress(ctx context.Context, address string, needsRefresh bool) ([]netip.AddrPort, error) {
	name, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, err
	}
	host := d.getHost(name)
	known, err := host.refreshAddresses(needsRefresh)
	if len(known) == 0 && err == nil {
		known, err = host.awaitAddresses(ctx)
	}
	if len(known) == 0 {
		return nil, err
	}
	addresses := make([]netip.AddrPort, len(known))
	for index := range known {
		addresses[index] = netip.AddrPortFrom(known[index].Addr(), uint16(port))
	}
	return addresses, nil
}

func (d *Dialer) getHost(name string) *hostAddress {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hosts == nil {
		d.hosts = map[string]*hostAddress{}
	}
	if d.hosts[name] == nil {
		// A lookup outlives its caller, so that the next one has the result. The system's resolver bounds it.
		r := &resolver{ctx: context.Background(), lookUp: d.LookUp}
		if r.lookUp == nil {
			r.lookUp = LookUpHost
		}
		d.hosts[name] = r.newHostAddress(net.JoinHostPort(name, "0"))
	}
	return d.hosts[name]
}

// refreshAddresses returns the known addresses and the error of the last lookup. If there is
// no address or needsRefresh is set, it starts a lookup, unless one has ended within minLookupDelay.
func (h *hostAddress) refreshAddresses(needsRefresh bool) ([]netip.AddrPort, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	canLookUp := h.name != "" && h.lookupStartedAt == 0 && !isRecent(h.lookedUpAt, minLookupDelay)
	if canLookUp && (needsRefresh || len(h.addresses) == 0) {
		h.startLookup(false)
	}
	return h.addresses, h.err
}
