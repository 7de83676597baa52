package transport

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

// setFirewall replaces the nft rules for the packets of the namespace.
func setFirewall(t *testing.T, rules ...string) {
	t.Helper()
	testenv.RequireProgram(t, "nft")
	testenv.RunShell(t, "nft 'flush ruleset; table inet t { chain c { type filter hook input priority 0; "+strings.Join(rules, "; ")+"\n}; }'")
}

// Once GetSlowStreams is empty, an operation's timeout is no longer extended.
func TestStarvedConnectionIsReplacedWhileTheLinkCountsAsSlow(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		listener := startEchoListener(t, ListenerOptions{})
		client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
		exchangePacket(t, client, replies, 1, true)
		// Only the existing connection has no mark.
		setFirewall(t, "tcp flags & syn != 0 ct mark set 1", "meta l4proto tcp ct mark != 1 drop")
		client.slowProgressAt.Store(int64(readClock()))
		client.Send(0, buildPacket(2, 2000), true)
		waitUntil(t, "packet 2 is answered", func() bool { return receiveValue(t, replies).Client == 2 })
		if age := readClock() - time.Duration(client.slowProgressAt.Load()); age < staleStreamSilence || age >= saturationMemory {
			t.Errorf("the reply came %v after the last slow progress, expected from %v to %v", age, staleStreamSilence, saturationMemory)
		}
	})
}

func TestWalletConnectionDoesNotUseBBR(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		testenv.RequireProgram(t, "ss")
		listener := startEchoListener(t, ListenerOptions{})
		client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
		exchangePacket(t, client, replies, 1, true)
		// Only a system whose default is BBR can fail.
		if socket := testenv.RunShell(t, "ss --tcp --info dst "+listener.GetAddress()); !strings.Contains(socket, "cubic") && !strings.Contains(socket, "reno") {
			t.Errorf("the connection is %s, expected cubic or reno", socket)
		}
	})
}
