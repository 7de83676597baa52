package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

var testAddresses = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}

// newSlowRedialer returns a redialer whose handshakes take roundTrip, and the servers' ends of its connections.
func newSlowRedialer(roundTrip time.Duration) (*redialer, <-chan net.Conn) {
	accepted := make(chan net.Conn, 100)
	return &redialer{connect: func(ctx context.Context, _ []netip.AddrPort) (net.Conn, error) {
		if !sleepContext(ctx, roundTrip) {
			return nil, ctx.Err()
		}
		client, server := net.Pipe()
		accepted <- server
		return client, nil
	}}, accepted
}

func TestDialOutlastsItsTimeoutOnALongRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 3800 * time.Millisecond, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			dialer, _ := newSlowRedialer(roundTrip)
			var result dialResult
			start := time.Now()
			for result.connection == nil && time.Since(start) < time.Minute {
				result = dialer.dialUntilTimeout(t.Context(), testAddresses, streamDialTimeout)
			}
			if elapsed := time.Since(start); elapsed != roundTrip || result.handshakeDuration != roundTrip {
				t.Errorf("result %+v after %v, expected a connection after %v", result, elapsed, roundTrip)
			}
			if actual := getReplyTimeout(roundTrip); actual <= 2*roundTrip || actual > 2*roundTrip+streamReplyTimeout {
				t.Errorf("reply timeout %v, expected just over two round trips of %v", actual, roundTrip)
			}
		})
	}
}

func TestOverdueConnectionIsClosedUnlessTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, accepted := newSlowRedialer(streamDialTimeout + time.Second)
		start := time.Now()
		result := dialer.dialUntilTimeout(t.Context(), testAddresses, streamDialTimeout)
		if !errors.Is(result.err, os.ErrDeadlineExceeded) {
			t.Fatalf("error %v, expected a timeout", result.err)
		}
		_, err := (<-accepted).Read(make([]byte, 1))
		if elapsed := time.Since(start); !errors.Is(err, io.EOF) || elapsed != maxDialDuration {
			t.Errorf("error %v after %v, expected EOF after %v", err, elapsed, maxDialDuration)
		}
	})
}
