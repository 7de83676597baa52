package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// refreshInterval is how long the addresses of a host that answers are used without a lookup.
	refreshInterval = 6 * time.Hour
	// Lookups of a host without an address back off from minLookupDelay to maxLookupDelay.
	minLookupDelay = time.Second
	maxLookupDelay = time.Minute
	// Lookups of a host that does not answer at its addresses back off from minRefreshDelay to maxRefreshDelay.
	minRefreshDelay = 15 * time.Second
	maxRefreshDelay = 5 * time.Minute
	// maxAddressesPerFamily bounds the IPv4 addresses, and the IPv6 addresses, that are kept for one host.
	maxAddressesPerFamily = 2
)

// resolver is what the hostAddress values of one Client or Peers share.
type resolver struct {
	// ctx ends the lookups.
	ctx    context.Context
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)
	// onLookup, if not nil, runs after each lookup.
	onLookup func()
	// successCount counts the lookups that gave a host its first address. One shows
	// that DNS works again, and ends the backoff of the hosts that have none.
	successCount atomic.Int64
}

// lookUpHost returns at least one address, in the system's order of preference, or an error.
func lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for index, ip := range ips {
		ips[index] = ip.Unmap()
	}
	return ips, err
}

// hostAddress is a host:port with its IP addresses. It looks a name up only
// when the addresses are asked for, and keeps the last ones through any DNS failure.
type hostAddress struct {
	resolver *resolver
	text     string
	// name is empty for an IP literal.
	name string
	port uint16

	mutex sync.Mutex
	// addresses is replaced, never modified. The one that answered last is first.
	addresses []netip.AddrPort
	// err is the error of the last lookup.
	err error
	// lookupDone is not nil during a lookup, and is closed after it.
	lookupDone        chan struct{}
	lookedUpAt        monotonicTime
	delay             time.Duration
	knownSuccessCount int64
}

func (r *resolver) newHostAddress(text string) *hostAddress {
	h := &hostAddress{resolver: r, text: text}
	if literal, err := netip.ParseAddrPort(text); err == nil {
		h.addresses = []netip.AddrPort{unmapAddress(literal)}
		return h
	}
	name, portText, err := net.SplitHostPort(text)
	if h.err = err; err == nil {
		var port uint64
		if port, h.err = strconv.ParseUint(portText, 10, 16); h.err == nil {
			h.name, h.port = name, uint16(port)
		}
	}
	return h
}

// getAddresses returns the known addresses, and starts a lookup if one is due.
// isSilent says that the host has stopped answering at them. Without an address
// it returns either a channel that is closed after the running lookup, or an error.
func (h *hostAddress) getAddresses(isSilent bool) (addresses []netip.AddrPort, lookupDone <-chan struct{}, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.name != "" && h.lookupDone == nil && h.isLookupDue(isSilent) {
		h.lookupDone, h.knownSuccessCount = make(chan struct{}), h.resolver.successCount.Load()
		go h.runLookup()
	}
	switch {
	case len(h.addresses) > 0:
		return h.addresses, nil, nil
	case h.lookupDone != nil:
		return nil, h.lookupDone, nil
	default:
		return nil, nil, h.err
	}
}

func (h *hostAddress) isLookupDue(isSilent bool) bool {
	age := readClock() - h.lookedUpAt
	if len(h.addresses) == 0 {
		return age >= h.delay || h.resolver.successCount.Load() != h.knownSuccessCount
	}
	return age >= refreshInterval || isSilent && age >= h.delay
}

func (h *hostAddress) runLookup() {
	ips, err := h.resolver.lookUp(h.resolver.ctx, h.name)
	h.mutex.Lock()
	if h.err = err; err == nil {
		if len(h.addresses) == 0 {
			h.resolver.successCount.Add(1)
			h.delay = 0
		}
		h.setAddresses(ips)
	}
	minDelay, maxDelay := minRefreshDelay, maxRefreshDelay
	if len(h.addresses) == 0 {
		minDelay, maxDelay = minLookupDelay, maxLookupDelay
	}
	now := readClock()
	if now-h.lookedUpAt > 2*maxDelay {
		h.delay = 0
	}
	h.delay = min(max(2*h.delay, minDelay), maxDelay)
	h.delay -= rand.N(h.delay / 4)
	lookupDone := h.lookupDone
	h.lookedUpAt, h.lookupDone = now, nil
	h.mutex.Unlock()
	if h.resolver.onLookup != nil {
		h.resolver.onLookup()
	}
	close(lookupDone)
}

// setAddresses keeps the preferred address first if ips still has it.
func (h *hostAddress) setAddresses(ips []netip.Addr) {
	if len(h.addresses) > 0 && slices.Contains(ips, h.addresses[0].Addr()) {
		ips = append([]netip.Addr{h.addresses[0].Addr()}, ips...)
	}
	var addresses []netip.AddrPort
	familyCounts := map[bool]int{}
	for _, ip := range ips {
		if address := netip.AddrPortFrom(ip, h.port); familyCounts[ip.Is4()] < maxAddressesPerFamily && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
			familyCounts[ip.Is4()]++
		}
	}
	h.addresses = addresses
}

// listAddresses returns the known addresses without starting a lookup.
func (h *hostAddress) listAddresses() []netip.AddrPort {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.addresses
}

// preferAddress moves address, which has just answered, to the front.
func (h *hostAddress) preferAddress(address netip.AddrPort) {
	if h.name == "" {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(h.addresses, address); index > 0 {
		h.addresses = slices.Concat([]netip.AddrPort{address}, h.addresses[:index], h.addresses[index+1:])
	}
}
