package localfleet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/transport"
)

const (
	portsPerServer = 3
	portsPerFleet  = portsPerServer * fleet.ServerCount
	// blockSize includes the port of the reservation.
	blockSize            = portsPerFleet + 1
	firstPort, portLimit = 10000, 32000
	// ephemeralRangePath exists only on Linux. The other systems' ephemeral ports start at 49,152.
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// BuildLoopbackAddresses returns the addresses of 25 servers on the 75 ports from startPort.
func BuildLoopbackAddresses(startPort int) []fleet.Addresses {
	addresses := make([]fleet.Addresses, fleet.ServerCount)
	for server := range addresses {
		addresses[server] = fleet.BuildAddresses("127.0.0.1", startPort+server*portsPerServer)
	}
	return addresses
}

// reservations keeps the listeners of ReservePorts open.
var reservations sync.Map

// ReservePorts returns the first of 75 consecutive loopback ports that are free
// now. The process listens on the next port until it exits, which keeps other
// callers out of the block while its servers are down.
func ReservePorts() (startPort int, err error) {
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath)
	for _, startPort = range listStartPorts(string(ephemeralRange)) {
		var reservation net.Listener
		if reservation, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", startPort+portsPerFleet)); err != nil {
			continue
		}
		if err = probeAddresses(BuildLoopbackAddresses(startPort)); err == nil {
			reservations.Store(startPort, reservation)
			return startPort, nil
		}
		_ = reservation.Close()
	}
	return 0, fmt.Errorf("no %d consecutive free ports from %d to %d: %w", portsPerFleet, firstPort, portLimit, err)
}

// listStartPorts returns the first port of each block in random order. The blocks that overlap ephemeralRange,
// "FIRST LAST", come last: an outgoing connection can take such a port while its server is down.
func listStartPorts(ephemeralRange string) []int {
	var firstEphemeral, lastEphemeral int
	_, _ = fmt.Sscan(ephemeralRange, &firstEphemeral, &lastEphemeral) // An empty range overlaps no block.
	var disjoint, overlapping []int
	for _, block := range rand.Perm((portLimit - firstPort) / blockSize) {
		if startPort := firstPort + block*blockSize; startPort+blockSize <= firstEphemeral || startPort > lastEphemeral {
			disjoint = append(disjoint, startPort)
		} else {
			overlapping = append(overlapping, startPort)
		}
	}
	return append(disjoint, overlapping...)
}

// FindFreeAddresses returns loopback addresses for 25 servers, on ports from ReservePorts.
func FindFreeAddresses() ([]fleet.Addresses, error) {
	startPort, err := ReservePorts()
	if err != nil {
		return nil, err
	}
	return BuildLoopbackAddresses(startPort), nil
}

func probeAddresses(addresses []fleet.Addresses) error {
	for _, server := range addresses {
		for _, address := range []string{server.Address, server.PeerAddress, server.StatusAddress} {
			listener, err := transport.Listen(address, transport.ListenerOptions{})
			if err != nil {
				return err
			}
			_ = listener.Close()
		}
	}
	return nil
}
