//go:build unix

package test

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/wire"
)

// otherRelease answers the datagrams of this wire version with reply.
type otherRelease struct{ reply []byte }

// startOtherRelease runs the current value of release at the address of a stopped server.
func (f *testFleet) startOtherRelease(server int, release *atomic.Pointer[otherRelease]) (stop func() error) {
	socket, err := net.ListenPacket("udp", f.Description.Servers[server].Address)
	requireNoError(f.t, err)
	go func() {
		packet := make([]byte, wire.MaxDatagramSize)
		for _, source, err := socket.ReadFrom(packet); err == nil; _, source, err = socket.ReadFrom(packet) {
			if packet[0] == wire.Version {
				_, _ = socket.WriteTo(release.Load().reply, source)
			}
		}
	}()
	return socket.Close
}

func TestWalletNamesAnotherWireVersion(t *testing.T) {
	f := acquireFleet(t)
	w := f.newWallet()
	w.mintCoins(1)
	w.closeWallet()
	f.killServers()
	// No address is bound twice: a process that a parallel test forks holds a closed socket until its exec.
	var release atomic.Pointer[otherRelease]
	release.Store(new(otherRelease))
	var stops []func() error
	for server := range f.Description.Servers {
		stops = append(stops, f.startOtherRelease(server, &release))
	}
	keepServers := func(count int) {
		for _, stop := range stops[count:] {
			requireNoError(t, stop())
		}
		stops = stops[:count]
	}
	defer keepServers(0)
	for _, test := range []struct {
		serverCount int
		reply       []byte
		expected    string
	}{
		{25, []byte{0, 2, 4}, "25 of 25 servers use wire version 4 and this wallet uses version 5, so those servers"},
		{13, []byte{0, 2, 6}, "13 of 25 servers use wire version 6 and this wallet uses version 5, so this wallet's"},
		{1, []byte{0, 2, 6}, "fewer than 13 servers were reachable"},
	} {
		keepServers(test.serverCount)
		release.Store(&otherRelease{test.reply})
		if output := f.runCommand(cli.ExitNoQuorum, w.buildArguments("check", "--timeout", refusalTimeout.String())...); !strings.Contains(output, test.expected) {
			t.Errorf("output = %q, expected %q", output, test.expected)
		}
	}
}

func TestServerAnswersTheRequestsOfALaterRelease(t *testing.T) {
	f := acquireFleet(t)
	owned := f.newWallet().mintCoins(1)[0]
	for expected, plaintext := range map[wire.Status][]byte{
		wire.StatusOK:          slices.Concat(new(buildCheck(owned.Coin)).Append(nil), []byte("new field")),
		wire.StatusUnsupported: {100, 1, 2, 3},
	} {
		session, frame := channel.NewKeyedSession(owned.Coin, owned.getNumber(0), drawNonce(), plaintext)
		socket, packet := f.dialServer(0), make([]byte, wire.MaxDatagramSize)
		_, writeErr := socket.Write(buildPacket(0, frame))
		deadlineErr := socket.SetDeadline(time.Now().Add(longTimeout))
		size, err := socket.Read(packet)
		requireNoError(t, errors.Join(writeErr, deadlineErr, err, socket.Close()))
		reply, err := session.OpenReply(nil, slices.Collect(wire.ParseEnvelopes(packet[:size]))[0].Frame)
		if err != nil || reply[0] != plaintext[0] || wire.Status(reply[1]) != expected {
			t.Errorf("reply %x with error %v, expected operation %d and status %d", reply, err, plaintext[0], expected)
		}
	}
}
