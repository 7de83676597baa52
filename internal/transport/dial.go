package transport

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// dialStagger is the head start of one address of a host over the next (RFC 8305).
const dialStagger = 250 * time.Millisecond

// dialStream connects to whichever address of h accepts first. If none does, it
// returns the error of the preferred one and has the name looked up again.
func (h *hostAddress) dialStream(ctx context.Context, timeout time.Duration) (net.Conn, error) {
	addresses, lookupDone, err := h.getAddresses(false)
	for lookupDone != nil {
		select {
		case <-lookupDone:
			addresses, lookupDone, err = h.getAddresses(false)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if len(addresses) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := dialAddresses(ctx, addresses)
	if err != nil {
		_, _, _ = h.getAddresses(true)
		return nil, err
	}
	h.preferAddress(getAddrPort(connection.RemoteAddr()))
	return connection, nil
}

// dialAddresses dials addresses[0], and the others once that has failed or taken dialStagger.
func dialAddresses(ctx context.Context, addresses []netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if len(addresses) == 1 {
		return dialer.DialContext(ctx, "tcp", addresses[0].String())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, dialStagger)
	defer endHeadStart()
	fallbacks := make(chan net.Conn)
	go func() {
		<-headStart.Done()
		fallback, err := dialAddresses(ctx, addresses[1:])
		if err == nil {
			cancel()
		}
		fallbacks <- fallback
	}()
	connection, err := dialer.DialContext(ctx, "tcp", addresses[0].String())
	if err == nil {
		cancel()
	}
	endHeadStart()
	switch fallback := <-fallbacks; {
	case fallback == nil:
	case err == nil:
		_ = fallback.Close()
	default:
		return fallback, nil
	}
	return connection, err
}
