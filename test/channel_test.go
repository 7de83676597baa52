//go:build unix

package test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/wallet"
)

// recordCoinHistory mints a coin, pays it, repairs it and pays it back. It
// returns every frame of both wallets, and the coin's three ownerships in order.
func (f *testFleet) recordCoinHistory() ([]message, []ownership) {
	f.t.Helper()
	first, firstProxy := f.newProxiedWallet()
	second, secondProxy := f.newProxiedWallet()
	history := first.mintCoins(1)
	second.receiveWithoutServer(secondProxy, first.sendCoins(1), 5)
	history = append(history, second.repairCoins()...)
	first.receivePayment(second.sendCoins(1), wallet.OutcomeSaved)
	history = append(history, first.repairCoins()...)

	isAny := func(message) bool { return true }
	messages := slices.Concat(firstProxy.findMessages(isAny), secondProxy.findMessages(isAny))
	for _, op := range []wire.Op{wire.OpVote, wire.OpPoll, wire.OpCollect, wire.OpFix} {
		if !slices.ContainsFunc(messages, func(m message) bool { return m.reply.Op == op }) {
			f.t.Fatalf("the recording has no %s exchange", op)
		}
	}
	return messages, history
}

func TestNoSecretOnTheWireOrInALog(t *testing.T) {
	f := acquireFleet(t)
	messages, history := f.recordCoinHistory()
	var frames, plaintexts, logs []byte
	for _, m := range messages {
		frames, plaintexts = append(frames, m.frame...), m.request.Append(plaintexts)
	}
	for server := range fleet.ServerCount {
		log, err := os.ReadFile(f.GetLogPath(server))
		requireNoError(t, err)
		logs = append(logs, log...)
	}
	for _, o := range history {
		for server := range fleet.ServerCount {
			number := o.getNumber(server)
			// This shows that the search would find the AN in an unencrypted frame.
			if !bytes.Contains(plaintexts, number[:]) {
				t.Errorf("no decrypted request has the AN of %+v for server %d", o.Version, server)
			}
			token, requestKey, replyKey := number.DeriveToken(), number.DeriveRequestKey(), number.DeriveReplyKey()
			for name, secret := range map[string][]byte{
				"seed": o.seed[:], "AN": number[:], "spend token": token[:], "request key": requestKey[:], "reply key": replyKey[:],
			} {
				if bytes.Contains(frames, secret[:8]) || bytes.Contains(logs, hex.AppendEncode(nil, secret[:8])) {
					t.Errorf("a frame or log has the %s of %+v for server %d", name, o.Version, server)
				}
			}
		}
	}
}

func TestReplaysChangeNothing(t *testing.T) {
	f := acquireFleet(t)
	messages, history := f.recordCoinHistory()
	current := history[len(history)-1]
	getStatuses := func() (reports [fleet.ServerCount]quorum.Report) {
		for server := range reports {
			reports[server] = f.getReport(server, current.Coin)
		}
		return reports
	}
	before := getStatuses()

	// A server can no longer open a frame under a spent coin's key, so each request is also sealed anew.
	for _, m := range slices.Backward(messages) {
		if m.isReply {
			continue
		}
		if m.request.Op == wire.OpPoll && m.request.Poll.IsKeepalive {
			// It gets no reply.
			connection := f.dialServer(m.server)
			_, err := connection.Write(buildPacket(m.server, m.frame))
			requireNoError(t, errors.Join(err, connection.Close()))
			continue
		}
		if _, err := f.exchangeFrame(m.server, m.session, m.frame); err != nil && !errors.Is(err, channel.ErrUnknownKey) {
			t.Fatalf("replay of %s to server %d: %v", m.request.Op, m.server, err)
		}
		f.sendRequest(m.server, m.request)
	}
	if after := getStatuses(); after != before {
		t.Errorf("reports after the replays = %+v, expected %+v", after, before)
	}
	f.waitUntilPassing(listServersExcept(), current)
}

// countReplyBytes sends each packet to server from its own socket, calls afterSending, and returns how many bytes came back to each.
func (f *testFleet) countReplyBytes(server int, packets map[string][]byte, afterSending func()) map[string]int {
	f.t.Helper()
	var mutex sync.Mutex
	var exchanges sync.WaitGroup
	var connections []net.Conn
	byteCounts := map[string]int{}
	for name, packet := range packets {
		connection := f.dialServer(server)
		_, err := connection.Write(packet)
		requireNoError(f.t, err)
		connections = append(connections, connection)
		exchanges.Go(func() {
			defer connection.Close()
			buffer := make([]byte, 1<<16)
			for size, err := connection.Read(buffer); err == nil; size, err = connection.Read(buffer) {
				mutex.Lock()
				byteCounts[name] += size
				mutex.Unlock()
			}
		})
	}
	afterSending()
	for _, connection := range connections {
		requireNoError(f.t, connection.SetReadDeadline(time.Now().Add(refusalTimeout)))
	}
	exchanges.Wait()
	return byteCounts
}

func TestUnauthenticatedPacketGetsNoLargerReply(t *testing.T) {
	const server = 2
	f := acquireFleet(t)
	owned := f.newWallet().mintCoins(1)[0]
	poll := wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{}}
	_, wrongKeyFrame := channel.NewKeyedSession(owned.Coin, coin.AuthenticityNumber{1}, drawNonce(), poll.Append(nil))
	_, unknownCoinFrame := channel.NewKeyedSession(1<<31, coin.AuthenticityNumber{}, drawNonce(), poll.Append(nil))
	_, otherServerFrame := f.sealRequest(server+1, poll)
	var relayedPacket []byte
	for destination := range coin.ServerIndex(fleet.ServerCount) {
		relayedPacket = wire.AppendEnvelope(relayedPacket, wire.Envelope{Server: destination, Frame: wrongKeyFrame})
	}
	packets := map[string][]byte{
		"version only":              {wire.Version},
		"text":                      []byte("GET / HTTP/1.1\r\n\r\n"),
		"empty frame":               buildPacket(server, nil),
		"truncated frame":           buildPacket(server, wrongKeyFrame[:20]),
		"wrong key":                 buildPacket(server, wrongKeyFrame),
		"unminted key coin":         buildPacket(server, unknownCoinFrame),
		"other server's public key": buildPacket(server, otherServerFrame),
		"server 200":                buildPacket(200, wrongKeyFrame),
		"relayed to all servers":    relayedPacket,
	}
	// Anyone can seal a request to the public key, so such a request is unauthenticated too.
	versions := make([]coin.Version, 500)
	for index := range versions {
		versions[index] = coin.Version{Coin: coin.ID(index), Generation: 100}
	}
	for _, coins := range [][]coin.Version{{owned.Version}, versions[:8], versions} {
		for op := wire.OpPoll; op < wire.OpCount; op++ {
			proofs := slices.Repeat([]wire.Proof{{}}, len(coins))
			if op == wire.OpFix {
				proofs = slices.Repeat(owned.buildProofs(server), len(coins))
			}
			_, frame := f.sealRequest(server, wire.Request{Op: op, Coins: coins, Ballots: make([]wire.Ballot, len(coins)), Proofs: proofs, Poll: &wire.Poll{}, Scan: &wire.ScanRequest{Count: 1},
				FreeIDs: wire.FreeIDsRequest{Count: wire.MaxFreeIDs}})
			if packet := buildPacket(server, frame); len(packet) <= wire.MaxDatagramSize {
				packets[fmt.Sprintf("public-key %s of %d coins", op, len(coins))] = packet
			}
		}
	}
	byteCounts := f.countReplyBytes(server, packets, func() {})
	for name, packet := range packets {
		if byteCounts[name] > len(packet) {
			t.Errorf("%s: %d bytes were answered with %d", name, len(packet), byteCounts[name])
		}
	}
	if byteCounts["wrong key"] == 0 {
		t.Error("a frame under a wrong key got no hint")
	}
	f.waitUntilPassing(listServersExcept(), owned)
}

// A server cannot tell these requests from replays with a forged source address, since the socket never answers.
func TestKeyedDatagramGetsAtMostThreeTimesItsSize(t *testing.T) {
	const relay, target = 2, 9
	f := acquireFleet(t)
	coins := f.newWallet().mintCoins(wire.MaxDatagramReports)
	owned := coins[0]
	var versions []coin.Version
	for _, o := range coins {
		versions = append(versions, o.Version)
	}
	check := wire.Request{Op: wire.OpCheck, Coins: versions}
	handled := [fleet.ServerCount]uint32(slices.Repeat([]uint32{100}, fleet.ServerCount))
	packets := map[string][]byte{}
	for name, request := range map[string]wire.Request{
		"poll that asks for notices": {Op: wire.OpPoll, Poll: &wire.Poll{Subscriber: 1, Sequence: 1, Pending: allServers, Handled: handled}},
		"poll that lists recoveries": {Op: wire.OpPoll, Poll: &wire.Poll{Subscriber: 2, Sequence: 1, Pending: allServers}},
		"check of 1 coin":            buildCheck(owned.Coin),
		"check of 18 coins":          check,
		"collection of all tickets":  {Op: wire.OpCollect, Coins: versions[:1]},
		"ticket request":             {Op: wire.OpTicket, Coins: versions[:1], Proofs: []wire.Proof{{Number: owned.getNumber(relay)}}},
	} {
		_, frame := owned.sealRequest(relay, request)
		packets[name] = buildPacket(relay, frame)
	}
	for destination := range 3 {
		_, frame := owned.sealRequest(destination, check)
		packets["checks relayed to 3 servers"] = wire.AppendEnvelope(packets["checks relayed to 3 servers"], wire.Envelope{Server: coin.ServerIndex(destination), Frame: frame})
	}
	// A notice is pushed only if no answer to a poll carries it, so a recovery follows this poll.
	_, frame := coins[1].sealRequest(relay, wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{Subscriber: 3, Sequence: 1, Handled: handled}})
	packets["poll that awaits a push"] = buildPacket(relay, frame)
	pushCount := f.getStatus(relay).Gateway.NoticesPushed
	byteCounts := f.countReplyBytes(relay, packets, func() {
		f.restartServer(target, prepareWipe(f, target))
		f.waitForStatus(relay, "a pushed notice", func(status server.Status) bool { return status.Gateway.NoticesPushed > pushCount })
	})
	for name, packet := range packets {
		if len(packet) > wire.MaxDatagramSize || byteCounts[name] > 3*len(packet) {
			t.Errorf("%s: %d bytes were answered with %d", name, len(packet), byteCounts[name])
		}
	}
	if byteCounts["poll that asks for notices"] == 0 {
		t.Errorf("reply sizes are %v, expected an answer to the poll", byteCounts)
	}
}
