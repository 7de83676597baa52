//go:build unix

package test

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

const (
	// Honest wallets repair on wipedServer, and a misbehaving one that needs only one server uses loadedServer.
	wipedServer, loadedServer = 7, 5

	allServers quorum.Set = 1<<fleet.ServerCount - 1
)

// misbehavior is the traffic of one faulty wallet.
type misbehavior struct {
	// coinCount is how many coins the wallet owns.
	coinCount int
	// start sends the traffic until l stops.
	start func(l *load)
	// countEffects reads a counter of loadedServer that the traffic raises by at least minEffectCount.
	countEffects   func(server.Status) uint64
	minEffectCount uint64
}

func countRequests(op wire.Op) func(server.Status) uint64 {
	return func(s server.Status) uint64 { return s.Counters.Requests[op] }
}

var misbehaviors = map[string]misbehavior{
	"notice requests without a coin": {0, (*load).requestNoticesWithoutCoins, countRequests(wire.OpPoll), 50},
	"unused notices for 1100 coins":  {1100, (*load).acceptNoticesWithoutFixes, countRequests(wire.OpCollect), 200},
	"10000 datagrams a second":       {1, (*load).floodDatagrams, func(s server.Status) uint64 { return s.Counters.RelayedFrames }, 2000},
	"60 unread connections":          {1024, (*load).requestWithoutReading, countRequests(wire.OpCheck), 600},
	"checks of future generations":   {1024, (*load).checkFutureGenerations, countRequests(wire.OpCheck), 50},
}

// load is one run of a misbehavior.
type load struct {
	*testFleet
	coins   []ownership
	ctx     context.Context
	senders sync.WaitGroup
}

// prepareMisbehavior mints the coins of m. It returns a function that starts m and
// waits until it has taken effect, and in turn returns the function that stops it.
func (f *testFleet) prepareMisbehavior(m misbehavior) (start func() (stop func())) {
	// The fleet's next user restarts the servers, which ends the wallet's subscriptions and queries.
	f.t.Cleanup(func() { requireNoError(f.t, f.Kill()) })
	var coins []ownership
	if m.coinCount > 0 {
		w := f.newWallet()
		w.saveNewCoins(m.coinCount)
		coins = w.runRepair()
	}
	return func() func() {
		ctx, cancel := context.WithCancel(f.t.Context())
		l := &load{testFleet: f, coins: coins, ctx: ctx}
		stop := func() {
			cancel()
			l.senders.Wait()
		}
		f.t.Cleanup(stop)
		minCount := m.countEffects(f.getStatus(loadedServer)) + m.minEffectCount
		m.start(l)
		f.waitForStatus(loadedServer, "the effect of the misbehavior", func(s server.Status) bool { return m.countEffects(s) >= minCount })
		return stop
	}
}

// repeatAtRate calls send up to rate times a second until l stops, and then calls release.
func (l *load) repeatAtRate(rate int, release func() error, send func(index int)) {
	const interval = 10 * time.Millisecond
	l.senders.Go(func() {
		defer release() //nolint:errcheck // It closes a socket of the test.
		for index, ticks := 0, time.Tick(interval); l.ctx.Err() == nil; <-ticks {
			for range rate / int(time.Second/interval) {
				send(index)
				index++
			}
		}
	})
}

func (l *load) openClient(handle func(wire.Envelope)) *transport.Client {
	client, err := transport.NewClient(l.Description.GetAddresses(), transport.ClientOptions{}, handle)
	requireNoError(l.t, err)
	return client
}

func buildNoticeRequest(sequence int) wire.Request {
	return wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{Sequence: uint32(sequence + 1), Pending: 1 << wipedServer, IsLarge: true}}
}

func (l *load) requestNoticesWithoutCoins() {
	client := l.openClient(func(wire.Envelope) {})
	var packets [fleet.ServerCount][]byte
	for index := range packets {
		_, frame := l.sealRequest(index, buildNoticeRequest(0))
		packets[index] = buildPacket(index, frame)
	}
	l.repeatAtRate(1000, client.Close, func(index int) {
		client.Send(coin.ServerIndex(index%fleet.ServerCount), packets[index%fleet.ServerCount], false)
	})
}

// acceptNoticesWithoutFixes subscribes to every server under each coin, again
// and again, and uses each notice to request tickets over wire.MaxSmallRepairCoins coins.
func (l *load) acceptNoticesWithoutFixes() {
	var sessions sync.Map
	var client *transport.Client
	var versions []coin.Version
	for _, o := range l.coins[:wire.MaxSmallRepairCoins] {
		versions = append(versions, o.Version)
	}
	client = l.openClient(func(envelope wire.Envelope) {
		id, _ := channel.ParseRequestID(envelope.Frame)
		stored, _ := sessions.Load(id)
		session, _ := stored.(channel.Session)
		plaintext, _ := session.OpenReply(nil, envelope.Frame)
		if reply, err := wire.ParseReply(plaintext); err == nil && reply.Notice != nil {
			for _, notice := range reply.Notice.Repairs {
				request := wire.Request{Op: wire.OpCollect, Target: notice.Target, Coins: versions, Collect: wire.Collect{Notice: notice.ID, Holders: allServers}}
				_, frame := l.coins[int(notice.ID)%len(l.coins)].sealRequest(int(envelope.Server), request)
				client.Send(envelope.Server, buildPacket(int(envelope.Server), frame), false)
			}
		}
	})
	firstSequence := int(time.Since(processStartTime) / time.Microsecond / 100)
	l.repeatAtRate(5000, client.Close, func(index int) {
		server, keyCoin := index%fleet.ServerCount, l.coins[index/fleet.ServerCount%len(l.coins)]
		session, frame := keyCoin.sealRequest(server, buildNoticeRequest(firstSequence+index))
		header, _ := channel.ParseHeader(frame)
		sessions.Store(header.Nonce.GetRequestID(), session)
		client.Send(coin.ServerIndex(server), buildPacket(server, frame), false)
	})
}

// processStartTime makes the poll sequences of a later run exceed those of an earlier one.
var processStartTime = time.Now()

// floodDatagrams alternates polls with frames for loadedServer to relay to wipedServer.
func (l *load) floodDatagrams() {
	_, pollFrame := l.coins[0].sealRequest(loadedServer, buildNoticeRequest(0))
	_, checkFrame := l.coins[0].sealRequest(wipedServer, buildCheck(l.coins[0].Coin))
	packets := [2][]byte{buildPacket(loadedServer, pollFrame), buildPacket(wipedServer, checkFrame)}
	connection := l.dialServer(loadedServer)
	l.repeatAtRate(10000, connection.Close, func(index int) { _, _ = connection.Write(packets[index%2]) })
}

// buildLargestCheck returns a packet for loadedServer that checks the wallet's coins at generation.
func (l *load) buildLargestCheck(generation coin.Generation) []byte {
	request := wire.Request{Op: wire.OpCheck, Resolve: generation > 1}
	for _, o := range l.coins {
		request.Coins = append(request.Coins, coin.Version{Coin: o.Coin, Generation: generation})
	}
	_, frame := l.coins[0].sealRequest(loadedServer, request)
	return buildPacket(loadedServer, frame)
}

// requestWithoutReading asks for about 60 MB of replies on each connection.
func (l *load) requestWithoutReading() {
	packet := l.buildLargestCheck(1)
	message := append(binary.LittleEndian.AppendUint32(nil, uint32(len(packet))), packet...)
	for range 60 {
		connection, err := net.Dial("tcp", l.Description.Servers[loadedServer].Address)
		requireNoError(l.t, err)
		context.AfterFunc(l.ctx, func() { _ = connection.Close() })
		l.senders.Go(func() {
			for range 2000 {
				if _, err := connection.Write(message); err != nil {
					return
				}
			}
		})
	}
}

func (l *load) checkFutureGenerations() {
	client := l.openClient(func(wire.Envelope) {})
	l.repeatAtRate(200, client.Close, func(int) { client.Send(loadedServer, l.buildLargestCheck(1000), true) })
}
