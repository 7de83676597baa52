package test

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/testenv"
)

// routerAddress reaches the loopback ports of the test's namespace through the router.
const routerAddress = "198.51.100.1"

// router is a NAT in a network namespace of its own. Wallets reach it through
// the interface lan, and it reaches the servers through wan.
type router struct {
	*testFleet
	// description is the fleet as seen from behind the router.
	description *fleet.Fleet
}

// runBehindRouter runs test in a private network namespace that has a fleet and a router.
func runBehindRouter(t *testing.T, test func(r *router)) {
	for _, program := range []string{"nft", "nsenter", "tc"} {
		testenv.RequireProgram(t, program)
	}
	testenv.RunFleetInNamespace(t, func() {
		testenv.RunShell(t, `
			mount -t tmpfs tmpfs /run
			ip netns add router
			ip link add wallets type veth peer lan netns router
			ip link add servers type veth peer wan netns router
			ip address add 198.51.100.2/24 dev wallets
			ip address add 203.0.113.2/24 dev servers
			ip -n router address add 198.51.100.1/24 dev lan
			ip -n router address add 203.0.113.1/24 dev wan
			for link in wallets servers; do ip link set $link gso_max_segs 1 up; done
			for link in lan wan; do ip -n router link set $link up; done
			echo 1 >/proc/sys/net/ipv4/conf/servers/route_localnet
			nft 'add table nat
				add chain nat destination { type nat hook prerouting priority dstnat; }
				add rule nat destination iifname servers dnat to 127.0.0.1'`)
		testenv.RunShell(t, buildNATTimeoutScript(3600))
		r := &router{testFleet: acquireFleet(t)}
		r.runShell(`
			echo 1 >/proc/sys/net/ipv4/ip_forward
			nft 'add table nat
				add chain nat destination { type nat hook prerouting priority dstnat; }
				add rule nat destination iifname lan dnat to 203.0.113.2
				add chain nat source { type nat hook postrouting priority srcnat; }
				add rule nat source masquerade
				add table filter
				add chain filter forward { type filter hook forward priority filter; }
				add chain filter input { type filter hook input priority filter; }
				add rule filter input iifname wan meta l4proto udp counter drop'`)
		servers := slices.Clone(r.Description.Servers)
		for index := range servers {
			_, port, _ := net.SplitHostPort(servers[index].Address)
			servers[index].Address = net.JoinHostPort(routerAddress, port)
		}
		var err error
		r.description, err = fleet.New(r.Description.MintKey, servers)
		requireNoError(t, err)
		test(r)
	})
}

func buildNATTimeoutScript(seconds int) string {
	return fmt.Sprintf("cd /proc/sys/net/netfilter; echo %d | tee nf_conntrack_udp_timeout nf_conntrack_udp_timeout_stream", seconds)
}

// runShell runs script on the router.
func (r *router) runShell(script string) string {
	r.t.Helper()
	return testenv.RunShell(r.t, "nsenter --net=/run/netns/router sh -e <<'END'\n"+script+"\nEND")
}

// readCounter returns the number that follows label in the output of script.
func (r *router) readCounter(script, label string) int {
	r.t.Helper()
	output := r.runShell(script)
	match := regexp.MustCompile(label + ` (\d+)`).FindStringSubmatch(output)
	if match == nil {
		r.t.Fatalf("%s: no %q in the output:\n%s", script, label, output)
	}
	count, err := strconv.Atoi(match[1])
	requireNoError(r.t, err)
	return count
}

// limitRate limits each direction to megabitRate, with a drop-tail queue of 64 KiB.
func (r *router) limitRate(megabitRate int) {
	r.t.Helper()
	r.runShell(fmt.Sprintf("for link in lan wan; do tc qdisc add dev $link root tbf rate %dmbit burst 4k limit 64k; done", megabitRate))
}

// countUnmappedDatagrams returns how many datagrams from servers have found no NAT mapping.
func (r *router) countUnmappedDatagrams() int {
	r.t.Helper()
	return r.readCounter("nft list chain filter input", "packets")
}

// countFilteredPackets returns the first counter that the test has added to the forward chain.
func (r *router) countFilteredPackets() int {
	r.t.Helper()
	return r.readCounter("nft list chain filter forward", "packets")
}
