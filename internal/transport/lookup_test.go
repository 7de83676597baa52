package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var testIPs = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}

// newSlowLookup returns a lookupFunc that answers with testIPs, each family after its delay.
func newSlowLookup(ipv4Delay, ipv6Delay time.Duration) lookupFunc {
	return func(ctx context.Context, network, _ string) ([]netip.Addr, error) {
		ips, delay := testIPs, max(ipv4Delay, ipv6Delay)
		switch network {
		case "ip4":
			ips, delay = testIPs[:1], ipv4Delay
		case "ip6":
			ips, delay = testIPs[1:], ipv6Delay
		}
		if !sleepContext(ctx, delay) {
			return nil, ctx.Err()
		}
		return slices.Clone(ips), nil
	}
}

func TestSlowAddressFamilyDoesNotDelayTheOther(t *testing.T) {
	const slowDelay = 10 * time.Second
	for index, lookUp := range []lookupFunc{newSlowLookup(0, slowDelay), newSlowLookup(slowDelay, 0)} {
		synctest.Test(t, func(t *testing.T) {
			advanceToClockOrigin()
			host, start := (&resolver{ctx: t.Context(), lookUp: lookUp}).newHostAddress("server.test:1"), time.Now()
			addresses, err := host.awaitAddresses(t.Context())
			if elapsed := time.Since(start); err != nil || elapsed != familyDelay || addresses[0].Addr() != testIPs[index] {
				t.Fatalf("%v with error %v after %v, expected %v after %v", addresses, err, elapsed, testIPs[index], familyDelay)
			}
			time.Sleep(slowDelay)
			if actual := host.listAddresses(); len(actual) != 2 {
				t.Errorf("addresses %v after the lookup, expected both families", actual)
			}
		})
	}
}

// newMockClient returns a Client without sockets for serverCount names.
func newMockClient(t *testing.T, serverCount int, lookUp lookupFunc) *Client {
	t.Helper()
	var addresses []string
	for index := range serverCount {
		addresses = append(addresses, fmt.Sprintf("server%d.test:1", index))
	}
	client, err := NewClient(addresses, ClientOptions{IsStreamOnly: true}, nil)
	if err != nil {
		t.Fatal(err)
	}
	client.resolver.lookUp = lookUp
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestSlowLookupIsALocalError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		advanceToClockOrigin()
		client := newMockClient(t, 1, newSlowLookup(5*time.Second, 5*time.Second))
		client.servers[0].host.reportSilence()
		for _, expectedCount := range []int{0, 1, 0} {
			count, err := client.GetLocalError(time.Time{})
			if count != expectedCount || err != nil && !strings.Contains(err.Error(), "lookup server0.test") {
				t.Errorf("%d servers with error %v, expected %d with the lookup's", count, err, expectedCount)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

// retransmitToSilentServers asks for all addresses of client once a second, as its unanswered datagrams do.
func retransmitToSilentServers(client *Client, duration time.Duration, isAnyAnswering bool) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		if isAnyAnswering {
			client.resolver.recordReply()
		}
		for index := range client.servers {
			client.servers[index].path.selectRoute()
			client.servers[index].host.reportSilence()
		}
	}
}

// One login in seven happens just before some name's backoff ends, which alone would pass. So the test has ten.
func TestAddressesOfACaptivePortalEndWithTheLogin(t *testing.T) {
	for range 10 {
		requireAddressesAfterLogin(t)
	}
}

func requireAddressesAfterLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		advanceToClockOrigin()
		var isLoggedIn atomic.Bool
		client := newMockClient(t, 25, func(context.Context, string, string) ([]netip.Addr, error) {
			if isLoggedIn.Load() {
				return testIPs[:1], nil
			}
			return []netip.Addr{netip.MustParseAddr("198.51.100.1")}, nil
		})
		retransmitToSilentServers(client, 20*time.Minute, false)
		isLoggedIn.Store(true)
		retransmitToSilentServers(client, time.Second, false)
		for index := range client.servers {
			if actual := client.servers[index].host.listAddresses()[0].Addr(); actual != testIPs[0] {
				t.Errorf("server %d has %v one retransmission after the login, expected %v", index, actual, testIPs[0])
			}
		}
	})
}

func TestLookupsOfSilentServersAreBounded(t *testing.T) {
	for name, test := range map[string]struct {
		isAnyAnswering, isRotating bool
		maxCount                   int64
	}{
		"another server answers": {true, false, 25 * 25},
		"no server answers":      {false, false, 25*25 + 3600},
		"answers rotate":         {true, true, 25 * 3600 / 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				advanceToClockOrigin()
				var lookupCount atomic.Int64
				client := newMockClient(t, 25, func(context.Context, string, string) ([]netip.Addr, error) {
					count := lookupCount.Add(1)
					if test.isRotating {
						return []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(count >> 8), byte(count)})}, nil
					}
					return testIPs[:1], nil
				})
				retransmitToSilentServers(client, time.Hour, test.isAnyAnswering)
				if actual := lookupCount.Load(); actual > test.maxCount {
					t.Errorf("%d lookups in an hour, expected at most %d", actual, test.maxCount)
				}
			})
		})
	}
}

func TestDialerAwaitsOnlyTheFirstLookupOfAName(t *testing.T) {
	const lookupDuration = 5 * time.Second
	for _, isFailing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			advanceToClockOrigin()
			dialer := &Dialer{LookUp: func(ctx context.Context, _, name string) ([]netip.Addr, error) {
				if !sleepContext(ctx, lookupDuration) || isFailing {
					return nil, &net.DNSError{Err: "i/o timeout", Name: name}
				}
				return testIPs[:1], nil
			}}
			for index, expected := range []time.Duration{lookupDuration, 0} {
				port, start := uint16(index+1), time.Now()
				addresses, err := dialer.Resolve(t.Context(), fmt.Sprint("server.test:", port))
				elapsed := time.Since(start)
				if elapsed != expected || (err != nil) != isFailing || err == nil && addresses[0].Port() != port {
					t.Errorf("%v with error %v after %v, expected port %d after %v", addresses, err, elapsed, port, expected)
				}
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestListenWithKnownAddressesNeedsNoLookup(t *testing.T) {
	options := ListenerOptions{KnownIPs: []netip.Addr{netip.MustParseAddr("127.0.0.1")}}
	listener := startListener(t, "server.invalid:0", options, (*Listener).SendPackets)
	requireEcho(t, dialTestStream(t, listener.GetAddress()))
}
