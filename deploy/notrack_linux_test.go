package deploy_test

import (
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/testenv"
)

// statefulFirewall accepts the wallet port, and drops every other new flow.
const statefulFirewall = `nft 'table inet firewall { chain input { type filter hook input priority 0; policy drop;
	ct state established,related accept; udp dport 7400 accept; meta l4proto ipv6-icmp accept; }; }'`

// walletNetwork links the server's namespace to that of the wallets.
const walletNetwork = `mount -t tmpfs tmpfs /run; ip netns add wallets
	ip link add uplink type veth peer name uplink netns wallets
	configure() {
		ip $2 address add 192.0.2.$1/24 dev uplink; ip $2 address add 2001:db8::$1/64 dev uplink nodad
		ip $2 link set uplink up
	}
	configure 1; configure 2 "-n wallets"`

// dialFromWallets returns a UDP socket in the namespace of the wallets.
func dialFromWallets(t *testing.T, address string) net.Conn {
	namespace, err := os.Open("/run/netns/wallets")
	requireNoError(t, err)
	defer namespace.Close()
	var connection net.Conn
	var dialing sync.WaitGroup
	dialing.Go(func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			connection, err = net.Dial("udp", address)
		}
	})
	dialing.Wait()
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func countTrackedFlows(t *testing.T) int {
	count, err := strconv.Atoi(strings.TrimSpace(readFile(t, "/proc/sys/net/netfilter/nf_conntrack_count")))
	requireNoError(t, err)
	return count
}

// exchangeDatagrams sends server one datagram from each of walletCount new ports of host, and receives its reply.
func exchangeDatagrams(t *testing.T, server net.PacketConn, host string, walletCount int) {
	for buffer := make([]byte, 1); walletCount > 0; walletCount-- {
		wallet := dialFromWallets(t, net.JoinHostPort(host, "7400"))
		requireNoError(t, wallet.SetDeadline(time.Now().Add(scriptTimeout)))
		_, err := wallet.Write(buffer)
		requireNoError(t, err)
		_, source, err := server.ReadFrom(buffer)
		requireNoError(t, err)
		_, err = server.WriteTo(buffer, source)
		requireNoError(t, err)
		_, err = wallet.Read(buffer)
		requireNoError(t, err)
	}
}

func TestNotrackRuleKeepsWalletsOutOfTheFirewallTable(t *testing.T) {
	const walletCount = 50
	testenv.RequireProgram(t, "nft")
	testenv.RunInNamespace(t, func() {
		testenv.RunShell(t, statefulFirewall+"\n"+walletNetwork)
		server, err := net.ListenPacket("udp", ":7400")
		requireNoError(t, err)
		defer server.Close()
		requireNoError(t, server.SetDeadline(time.Now().Add(scriptTimeout)))
		for _, step := range []struct {
			script        string
			expectedCount int
		}{{"nft -f notrack.nft; nft -f notrack.nft", 0}, {"nft delete table inet lodestone", 2 * walletCount}} {
			testenv.RunShell(t, step.script)
			exchangeDatagrams(t, server, "192.0.2.1", walletCount)
			exchangeDatagrams(t, server, "2001:db8::1", walletCount)
			if actual := countTrackedFlows(t); actual != step.expectedCount {
				t.Errorf("after %q the table has %d flows, expected %d", step.script, actual, step.expectedCount)
			}
		}
	})
}
