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
	// While no host answers, one of them is looked up every canaryInterval despite its backoff.
	// That host's own last lookup must be minCanaryAge old, so that several take turns.
	canaryInterval = time.Second
	minCanaryAge   = 3 * canaryInterval
	// slowLookupAge is the age from which a host's first lookup is reported as an error while it runs.
	slowLookupAge = time.Second
	// maxAddressesPerFamily bounds the IPv4 addresses, and the IPv6 addresses, that are kept for one host.
	maxAddressesPerFamily = 2
)

// resolver is what the hostAddress values of one Client or Peers share.
type resolver struct {
	// ctx ends the lookups.
	ctx    context.Context
	lookUp lookupFunc
	// onLookup, if not nil, runs after each result of a lookup. hasMoved means that it replaced all of a host's addresses.
	onLookup func(hasMoved bool)
	// changeCount counts the lookups that gave a host its first address or moved it. One
	// shows that DNS may answer differently now, and ends the backoff of the silent hosts.
	changeCount atomic.Int64
	// usesCanary means that the owner calls recordReply, so that the silence of all hosts is known.
	usesCanary bool
	// repliedAt and canaryStartedAt are monotonicTime values, or 0.
	repliedAt, canaryStartedAt atomic.Int64
}

// recordReply notes that some host has answered.
func (r *resolver) recordReply() { r.repliedAt.Store(int64(readClock())) }

// claimCanary reports whether a lookup may ignore its backoff. When no host answers, the likely cause is
// this machine's network, such as a captive portal, and one lookup suffices to notice its end.
func (r *resolver) claimCanary() bool {
	startedAt := r.canaryStartedAt.Load()
	return r.usesCanary && !isRecent(monotonicTime(r.repliedAt.Load()), refreshSilence) &&
		!isRecent(monotonicTime(startedAt), canaryInterval) && r.canaryStartedAt.CompareAndSwap(startedAt, int64(readClock()))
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
	// lookupStartedAt is 0 unless a lookup is running.
	lookupStartedAt monotonicTime
	// lookupDone is not nil during a lookup for a host without an address, and is closed at its first result.
	lookupDone       chan struct{}
	lookedUpAt       monotonicTime
	delay            time.Duration
	knownChangeCount int64
}

func (r *resolver) newHostAddress(text string) *hostAddress {
	h := &hostAddress{resolver: r, text: text}
	if literal, err := netip.ParseAddrPort(text); err == nil {
		h.addresses = []netip.AddrPort{unmapAddress(literal)}
		return h
	}
	name, portText, err := net.SplitHostPort(text)
	if err == nil && name == "" {
		err = &net.AddrError{Err: "missing host", Addr: text}
	}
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
	h.startLookupIfDue(isSilent)
	switch {
	case len(h.addresses) > 0:
		return h.addresses, nil, nil
	case h.lookupDone != nil:
		return nil, h.lookupDone, nil
	default:
		return nil, nil, h.err
	}
}

// awaitAddresses is getAddresses that waits for the lookup of a host without an address.
func (h *hostAddress) awaitAddresses(ctx context.Context) ([]netip.AddrPort, error) {
	for {
		addresses, lookupDone, err := h.getAddresses(false)
		if lookupDone == nil {
			return addresses, err
		}
		select {
		case <-lookupDone:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// reportSilence starts a lookup if one is due for a host that does not answer.
func (h *hostAddress) reportSilence() { _, _, _ = h.getAddresses(true) }

// getSlowLookupError returns an error if the host has had to wait for an address for slowLookupAge, and still does.
func (h *hostAddress) getSlowLookupError() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lookupDone == nil || isRecent(h.lookupStartedAt, slowLookupAge) {
		return nil
	}
	return &net.DNSError{Err: "the name server has not answered yet", Name: h.name, IsTimeout: true}
}

func (h *hostAddress) startLookupIfDue(isSilent bool) {
	if h.name == "" || h.lookupStartedAt != 0 {
		return
	}
	switch age := readClock() - h.lookedUpAt; {
	case !isSilent && len(h.addresses) > 0:
		if age >= refreshInterval {
			h.startLookup(false)
		}
	case h.resolver.changeCount.Load() != h.knownChangeCount:
		h.startLookup(age < minRefreshDelay)
	case age >= h.delay || age >= minCanaryAge && h.resolver.claimCanary():
		h.startLookup(false)
	}
}

// startLookup requires h.mutex. followsChange means that another host's change has made it due early.
func (h *hostAddress) startLookup(followsChange bool) {
	h.lookupStartedAt, h.knownChangeCount = readClock(), h.resolver.changeCount.Load()
	var onPartialResult func([]netip.Addr)
	if len(h.addresses) == 0 {
		h.lookupDone, onPartialResult = make(chan struct{}), h.applyPartialResult
	}
	go func() {
		ips, err := lookUpFamilies(h.resolver.ctx, h.resolver.lookUp, h.name, onPartialResult)
		h.applyResult(ips, err, followsChange)
	}()
}

// applyPartialResult adds the addresses of one family while the lookup continues.
func (h *hostAddress) applyPartialResult(ips []netip.Addr) {
	h.mutex.Lock()
	for _, address := range h.addresses {
		ips = append(ips, address.Addr())
	}
	h.storeAddresses(ips, false)
	h.publishResult(false)
}

func (h *hostAddress) applyResult(ips []netip.Addr, err error, followsChange bool) {
	h.mutex.Lock()
	h.err = err
	// A move that follows a change is not counted, or names with rotating answers would trigger each other for ever.
	hasMoved := err == nil && !followsChange && len(h.addresses) > 0 &&
		!slices.ContainsFunc(h.addresses, func(address netip.AddrPort) bool { return slices.Contains(ips, address.Addr()) })
	if err == nil {
		h.storeAddresses(ips, hasMoved)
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
	h.lookedUpAt, h.lookupStartedAt = now, 0
	h.publishResult(hasMoved)
}

func (h *hostAddress) storeAddresses(ips []netip.Addr, hasMoved bool) {
	if len(h.addresses) == 0 {
		h.delay = 0
	}
	if len(h.addresses) == 0 || hasMoved {
		h.knownChangeCount = h.resolver.changeCount.Add(1)
	}
	h.setAddresses(ips)
}

// publishResult releases h.mutex, and wakes those that wait for the lookup.
func (h *hostAddress) publishResult(hasMoved bool) {
	lookupDone := h.lookupDone
	h.lookupDone = nil
	h.mutex.Unlock()
	if h.resolver.onLookup != nil {
		h.resolver.onLookup(hasMoved)
	}
	if lookupDone != nil {
		close(lookupDone)
	}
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
