package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// mockResolver answers every lookup with ips, or with SERVFAIL if ips is empty.
type mockResolver struct {
	resolver
	ips         []netip.Addr
	lookupCount int
}

func runWithMockResolver(t *testing.T, test func(*testing.T, *mockResolver)) {
	synctest.Test(t, func(t *testing.T) {
		advanceToClockOrigin()
		r := &mockResolver{ips: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}
		r.ctx, r.lookUp = t.Context(), func(_ context.Context, _, name string) ([]netip.Addr, error) {
			if r.lookupCount++; len(r.ips) == 0 {
				return nil, &net.DNSError{Err: "server misbehaving", Name: name}
			}
			return r.ips, nil
		}
		test(t, r)
	})
}

// useHost asks for the addresses of host once a second for duration, and returns the last answer.
func useHost(host *hostAddress, duration time.Duration, isSilent bool) (addresses []netip.AddrPort, err error) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		_, _, _ = host.getAddresses(isSilent)
		synctest.Wait()
		addresses, _, err = host.getAddresses(isSilent)
	}
	return addresses, err
}

func TestLookupsInADay(t *testing.T) {
	for name, test := range map[string]struct {
		isSilent, isFailing bool
		minCount, maxCount  int
	}{
		"server answers": {false, false, 4, 4},
		"server is down": {true, false, 280, 400},
		"SERVFAIL":       {false, true, 1400, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockResolver(t, func(t *testing.T, r *mockResolver) {
				if test.isFailing {
					r.ips = nil
				}
				if _, err := useHost(r.newHostAddress("server.test:1"), 24*time.Hour, test.isSilent); (err != nil) != test.isFailing {
					t.Errorf("error %v, expected failure to be %t", err, test.isFailing)
				}
				if r.lookupCount < test.minCount || r.lookupCount > test.maxCount {
					t.Errorf("%d lookups, expected %d to %d", r.lookupCount, test.minCount, test.maxCount)
				}
			})
		})
	}
}

func TestAddressSurvivesDNSFailureAndFollowsAMove(t *testing.T) {
	runWithMockResolver(t, func(t *testing.T, r *mockResolver) {
		host := r.newHostAddress("server.test:1")
		requireAddress := func(duration time.Duration, expected string) {
			t.Helper()
			if actual, err := useHost(host, duration, true); !slices.Equal(actual, []netip.AddrPort{netip.MustParseAddrPort(expected)}) {
				t.Fatalf("addresses %v with error %v, expected %s", actual, err, expected)
			}
		}
		requireAddress(time.Second, "192.0.2.1:1")
		r.ips = nil
		requireAddress(7*time.Hour, "192.0.2.1:1")
		r.ips = []netip.Addr{netip.MustParseAddr("192.0.2.2")}
		requireAddress(maxRefreshDelay+time.Second, "192.0.2.2:1")
	})
}

func TestOneSuccessEndsTheBackoffOfOtherHosts(t *testing.T) {
	runWithMockResolver(t, func(t *testing.T, r *mockResolver) {
		ips, host := r.ips, r.newHostAddress("first.test:1")
		for r.ips = nil; r.lookupCount < 10; {
			_, _ = useHost(host, time.Second, false)
		}
		r.ips = ips
		_, _ = useHost(r.newHostAddress("second.test:1"), time.Second, false)
		if _, err := useHost(host, time.Second, false); err != nil {
			t.Errorf("error %v, expected an address", err)
		}
	})
}
