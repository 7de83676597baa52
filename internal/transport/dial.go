package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// dialStagger is the head start of one address of a host over the next (RFC 8305).
	dialStagger = 250 * time.Millisecond
	// maxDialDuration bounds a dial attempt, and so the round trip of a TCP connection.
	maxDialDuration = 20 * time.Second
)

// dialResult is the outcome of a dial attempt. Its zero value means that the attempt has expired.
type dialResult struct {
	connection net.Conn
	err        error
	// handshakeDuration is an upper bound of the connection's round trip.
	handshakeDuration time.Duration
}

// dialAttempt is one call of dialAddresses. It closes a connection that is not taken within maxDialDuration.
type dialAttempt struct {
	results chan dialResult
	cancel  context.CancelFunc
}

// redialer dials one host repeatedly. Its zero value is ready for use. It is not safe for concurrent use.
//
// A short timeout brings a returning server a SYN soon, but alone it would never let a long round trip complete.
// So one attempt that has timed out continues beside the later ones.
type redialer struct {
	overdue dialAttempt
	// connect replaces dialAddresses in tests.
	connect func(context.Context, []netip.AddrPort) (net.Conn, error)
}

// dialHost connects to whichever address of host accepts first. timeout starts after the lookup.
// If none accepts, it returns the error of the preferred one and has the name looked up again.
func (d *redialer) dialHost(ctx context.Context, host *hostAddress, timeout time.Duration) dialResult {
	addresses, err := host.awaitAddresses(ctx)
	if err != nil {
		return dialResult{err: err}
	}
	result := d.dialUntilTimeout(ctx, addresses, timeout)
	if result.err != nil {
		host.reportSilence()
	} else {
		host.preferAddress(getAddrPort(result.connection.RemoteAddr()))
	}
	return result
}

func (d *redialer) dialUntilTimeout(ctx context.Context, addresses []netip.AddrPort, timeout time.Duration) dialResult {
	current, expiry := d.startAttempt(ctx, addresses), time.After(timeout)
	for {
		select {
		case result, isOpen := <-current.results:
			if !isOpen {
				return dialResult{err: context.Canceled}
			}
			d.replaceOverdue(dialAttempt{})
			return result
		case result := <-d.overdue.results:
			d.replaceOverdue(dialAttempt{})
			if result.connection != nil {
				current.cancel()
				return result
			}
		case <-expiry:
			if d.overdue.results == nil {
				d.replaceOverdue(current)
			} else {
				current.cancel()
			}
			address := net.TCPAddrFromAddrPort(addresses[0])
			return dialResult{err: &net.OpError{Op: "dial", Net: "tcp", Addr: address, Err: os.ErrDeadlineExceeded}}
		}
	}
}

func (d *redialer) replaceOverdue(attempt dialAttempt) {
	if d.overdue.cancel != nil {
		d.overdue.cancel()
	}
	d.overdue = attempt
}

func (d *redialer) startAttempt(ctx context.Context, addresses []netip.AddrPort) dialAttempt {
	ctx, cancel := context.WithTimeout(ctx, maxDialDuration)
	attempt, connect := dialAttempt{make(chan dialResult), cancel}, d.connect
	if connect == nil {
		connect = dialAddresses
	}
	go func() {
		defer close(attempt.results)
		defer cancel()
		startedAt := time.Now()
		connection, err := connect(ctx, addresses)
		select {
		case attempt.results <- dialResult{connection, err, time.Since(startedAt)}:
		case <-ctx.Done():
			if err == nil {
				_ = connection.Close()
			}
		}
	}()
	return attempt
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
