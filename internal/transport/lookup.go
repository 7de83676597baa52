package transport

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// familyDelay is how long a lookup of both address families runs before each is also looked up alone.
const familyDelay = 250 * time.Millisecond

// lookupFunc returns at least one address of host, or an error. network is "ip", "ip4" or "ip6".
type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// LookUpHost returns at least one address of host in network, in the system's order of preference, or an error.
func LookUpHost(ctx context.Context, network, host string) ([]netip.Addr, error) {
	ips, err := net.DefaultResolver.LookupNetIP(ctx, network, host)
	for index, ip := range ips {
		ips[index] = ip.Unmap()
	}
	return ips, err
}

// lookUpFamilies returns the addresses of host in both families. The system waits for both answers, and some name
// servers never give one of them. So if onPartialResult is not nil, it receives each family that is known earlier.
func lookUpFamilies(
	ctx context.Context, lookUp lookupFunc, host string, onPartialResult func([]netip.Addr),
) ([]netip.Addr, error) {
	if onPartialResult == nil {
		return lookUp(ctx, "ip", host)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		network string
		ips     []netip.Addr
		err     error
	}
	results := make(chan result, 3)
	runLookup := func(network string) {
		ips, err := lookUp(ctx, network, host)
		results <- result{network, ips, err}
	}
	go runLookup("ip")
	for delay := time.After(familyDelay); ; {
		select {
		case <-delay:
			go runLookup("ip4")
			go runLookup("ip6")
		case received := <-results:
			if received.network == "ip" {
				return received.ips, received.err
			}
			if received.err == nil {
				onPartialResult(received.ips)
			}
		}
	}
}
