package server

import (
	"crypto/hpke"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// stepTime is the resolution of a walletFleet's clock.
	stepTime = time.Millisecond
	// socketBufferSize is how many datagrams wait at a server before further ones are lost.
	socketBufferSize = 256
)

// walletFleet runs Clients and Nodes on one virtual clock. Each server
// handles its input in arrival order, and needs serviceTime for each request.
type walletFleet struct {
	*repairFleet
	// delay is the one-way delay of every link, a multiple of stepTime.
	delay   time.Duration
	queues  [coin.MaxServers]inputQueue
	wallets []*testWallet
	// timers holds the timers of each step.
	timers map[time.Duration][]*testTimer
	random io.Reader
	// relayPacketCount counts the datagrams between wallets and relays.
	relays           []*testRelay
	relayPacketCount int
}

// inputQueue is the sockets and the CPU of one server.
type inputQueue struct {
	serviceTime time.Duration
	inputs      fifo.Queue[queuedInput]
	// idleAt is when the last of inputs is handled.
	idleAt                  time.Duration
	datagramCount           int
	requestCount, lostCount int
	maxDelay                time.Duration
}

type queuedInput struct {
	doneAt time.Duration
	handle func(*Node)
}

type testTimer struct{ callback func() }

func (t *testTimer) Stop() bool {
	t.callback = func() {}
	return true
}

// testWallet is the Driver of one Client, and keeps its log.
type testWallet struct {
	// isStreamRefused drops what the wallet sends over TCP.
	isStreamRefused bool

	*client.Client
	fleet   *walletFleet
	id      uint32
	entries []client.Entry
	// isOffline makes the wallet lose the packets that it sends.
	isOffline bool
	// mtu, if not 0, is the size above which a datagram is lost in either direction. oversizedCount counts those.
	mtu, oversizedCount int
	// requestCounts counts the transmissions by operation.
	requestCounts [wire.OpCount]int
	polledServers quorum.Set
	// expiredTicketCount counts the tickets that the wallet has discarded.
	expiredTicketCount int
	// carryPacket calls deliver for each copy of a packet to or from server that arrives.
	carryPacket func(server coin.ServerIndex, size int, deliver func())
	// linkIdleAt is the time until which every stream counts as slow.
	linkIdleAt     time.Duration
	handleEnvelope func(wire.Envelope)
	// onSend, onRequest and onReply may be nil.
	onRequest func(request *wire.Request)
	onSend    func(packet []byte)
	onReply   func(reply *wire.Reply)
}

// newWalletFleet returns a fleet in which coinCount coins pass on every server.
func newWalletFleet(t *testing.T, coinCount int, delay time.Duration) *walletFleet {
	return wrapRepairFleet(startRepairFleet(t, coinCount), delay)
}

func wrapRepairFleet(servers *repairFleet, delay time.Duration) *walletFleet {
	f := &walletFleet{repairFleet: servers, delay: delay, timers: map[time.Duration][]*testTimer{}, random: rand.NewChaCha8([32]byte{})}
	for id := range coin.ID(len(f.records)) {
		f.setTargetNumber(id, true)
	}
	f.waitUntil("all servers serve", time.Minute, f.isServing)
	return f
}

// setTargetNumber stores or erases repairTarget's AN of generation 1 of coin id, unnoticed by any wallet.
func (f *walletFleet) setTargetNumber(id coin.ID, hasNumber bool) {
	coins := f.drivers[repairTarget].node.store
	state := coins.Get(id)
	if state.HasNumber, state.Number = hasNumber, (coin.AuthenticityNumber{}); hasNumber {
		state.Number = f.deriveNumber(id, repairTarget)
	}
	coins.Put(id, state)
}

// listSavedEntries returns the log of a wallet that has just saved ids on every server.
func (f *walletFleet) listSavedEntries(ids ...coin.ID) (entries []client.Entry) {
	for _, driver := range f.drivers {
		entries = append(entries, client.Entry{Kind: client.EntryChecked, Server: driver.self, Incarnations: driver.node.writer.members.CountIncarnations()})
	}
	for _, id := range ids {
		entries = append(entries, client.Entry{Kind: client.EntrySaved, Version: coin.Version{Coin: id, Generation: 1}, Stamp: uint32(f.drivers[0].node.writer.members.GetShared().Clock.GetStamp(f.now))})
	}
	return entries
}

// openWallet returns a wallet with the log entries. It is not started.
func (f *walletFleet) openWallet(entries []client.Entry) *testWallet {
	w := f.addWallet(entries)
	w.Client = client.New(w.buildConfig(), slices.Values(entries))
	w.handleEnvelope = w.HandleEnvelope
	return w
}

// addWallet is openWallet without a Client.
func (f *walletFleet) addWallet(entries []client.Entry) *testWallet {
	w := &testWallet{fleet: f, id: uint32(len(f.wallets)), entries: slices.Clone(entries)}
	w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) { deliver() }
	f.wallets = append(f.wallets, w)
	return w
}

func (w *testWallet) buildConfig() client.Config {
	f := w.fleet
	return client.Config{
		Fleet: &client.Fleet{Size: f.size, ChannelKeys: slices.Repeat([]hpke.PublicKey{f.channelKey.PublicKey()}, int(f.size))},
		Seed:  f.seed, Driver: w, ID: w.id, Random: f.random, Observer: w, DisablePollSpread: true, GetSlowStreams: w.getSlowStreams,
	}
}

// startWallets gives coinsPerWallet coins to each of as many wallets as there are coins for, and lets them subscribe.
func (f *walletFleet) startWallets(coinsPerWallet int) {
	ids := make([]coin.ID, len(f.records))
	for index := range ids {
		ids[index] = coin.ID(index)
	}
	for owned := range slices.Chunk(ids, coinsPerWallet) {
		f.openWallet(f.listSavedEntries(owned...)).Start()
	}
	f.runFor(time.Second + 4*f.delay)
}

// wipeTarget restarts repairTarget on an empty disk, and runs until it serves.
func (f *walletFleet) wipeTarget() {
	node := f.startProcess(Config{Self: repairTarget, Store: f.openEmptyStore(repairTarget), ChannelKey: f.channelKey})
	f.waitUntil("the wiped server serves", time.Minute, func() bool { return node.writer.members.IsServing() })
}

func (w *testWallet) Now() time.Duration { return w.fleet.now }

func (w *testWallet) getSlowStreams() quorum.Set {
	if w.fleet.now < w.linkIdleAt {
		return w.fleet.size.All()
	}
	return 0
}

func (w *testWallet) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return w.fleet.startTimer(delay, callback)
}

func (w *testWallet) Append(entries []client.Entry, done func(error)) {
	if w.entries = append(w.entries, entries...); done != nil {
		w.AfterFunc(0, func() { done(nil) })
	}
}

func (w *testWallet) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	if w.onSend != nil {
		w.onSend(packet)
	}
	if !w.isOffline && (useStream && !w.isStreamRefused || !useStream && !w.dropOversized(packet)) {
		w.carryPacket(server, len(packet), func() { w.deliverPacket(server, packet, useStream) })
	}
}

func (w *testWallet) dropOversized(datagram []byte) (isDropped bool) {
	if isDropped = w.mtu > 0 && len(datagram) > w.mtu; isDropped {
		w.oversizedCount++
	}
	return isDropped
}

func (w *testWallet) deliverPacket(server coin.ServerIndex, packet []byte, useStream bool) {
	f, queue, requestCount := w.fleet, &w.fleet.queues[server], 0
	for envelope := range wire.ParseEnvelopes(packet) {
		if envelope.Server == server && channel.IsRequest(envelope.Frame) {
			requestCount++
		}
	}
	f.startTimer(f.delay, func() {
		endpoint, datagramCount := wire.Endpoint{}, 1
		if useStream {
			endpoint.Stream, datagramCount = 1, 0
		} else if queue.serviceTime > 0 && queue.datagramCount >= socketBufferSize {
			queue.lostCount++
			return
		}
		queue.datagramCount += datagramCount
		queue.push(requestCount, f.now, func(node *Node) {
			queue.datagramCount -= datagramCount
			node.HandlePackets([]wire.Packet{{Endpoint: endpoint, Data: packet}})
		})
	})
}

func (w *testWallet) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	if w.onRequest != nil {
		w.onRequest(request)
	}
	if w.requestCounts[request.Op]++; request.Op == wire.OpPoll {
		w.polledServers = w.polledServers.With(server)
	}
}

func (w *testWallet) ObserveReply(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply, _ time.Duration) {
	if w.onReply != nil {
		w.onReply(reply)
	}
}

func (*testWallet) ObserveRepair(coin.ServerIndex, []coin.Version) {}

func (w *testWallet) ObserveExpiredTickets(count int) { w.expiredTicketCount += count }

func (q *inputQueue) push(requestCount int, now time.Duration, handle func(*Node)) {
	q.idleAt = max(q.idleAt, now) + time.Duration(requestCount)*q.serviceTime
	q.requestCount, q.maxDelay = q.requestCount+requestCount, max(q.maxDelay, q.idleAt-now)
	q.inputs.Push(queuedInput{q.idleAt, handle})
}

func (f *walletFleet) startTimer(delay time.Duration, callback func()) *testTimer {
	timer, at := &testTimer{callback}, f.now+max((delay+stepTime-1).Truncate(stepTime), stepTime)
	f.timers[at] = append(f.timers[at], timer)
	return timer
}

func (f *walletFleet) runStep() {
	f.now += stepTime
	for _, timer := range f.timers[f.now] {
		timer.callback()
	}
	delete(f.timers, f.now)
	for _, driver := range f.drivers {
		for queue := &f.queues[driver.self]; queue.inputs.Len() > 0 && queue.inputs.At(0).doneAt <= f.now; {
			queue.inputs.Pop().handle(driver.node)
		}
		if f.now%TickInterval == 0 {
			driver.node.Tick()
		}
		if driver.node.store.BufferedBytes() > 0 || f.now%TickInterval == 0 {
			f.requireNoError(driver.node.Flush())
		}
	}
	for _, driver := range f.drivers {
		f.carryOutput(driver)
	}
}

// carryOutput delivers, after the delay, the messages to host and its packets for wallets.
func (f *walletFleet) carryOutput(driver *testDriver) {
	for from, messages := range &driver.queues {
		if len(messages) == 0 {
			continue
		}
		driver.queues[from] = nil
		requestCount := 0
		for _, message := range messages {
			if !wire.IsRelayed(message) {
				continue
			}
			for frame := range wire.ParseRelayed(message) {
				if frame.Kind == wire.RelayedRequest || frame.Kind == wire.RelayedPulledFix {
					requestCount++
				}
			}
		}
		f.startTimer(f.delay, func() {
			f.queues[driver.self].push(requestCount, f.now, func(node *Node) { node.HandlePeerMessages(coin.ServerIndex(from), messages) })
		})
	}
	for _, packet := range driver.packets {
		f.startTimer(f.delay, func() {
			for envelope := range wire.ParseEnvelopes(packet.Data) {
				if w := f.wallets[envelope.Client]; packet.Endpoint.Stream != 0 || !w.dropOversized(packet.Data) {
					w.carryPacket(driver.self, len(envelope.Frame), func() { w.handleEnvelope(envelope) })
				}
			}
		})
	}
	driver.packets = nil
}

func (f *walletFleet) runFor(duration time.Duration) {
	for range duration / stepTime {
		f.runStep()
	}
}

// waitUntil returns how long isDone took to become true, and fails after timeout.
func (f *walletFleet) waitUntil(condition string, timeout time.Duration, isDone func() bool) time.Duration {
	f.tb.Helper()
	startedAt := f.now
	for ; !isDone(); f.runFor(TickInterval) {
		if f.now-startedAt > timeout {
			f.tb.Fatalf("expected within %v that %s; %d coins lack an AN on some server", timeout, condition, f.countMissingNumbers(f.size.All()))
		}
	}
	return f.now - startedAt
}

func (f *walletFleet) countMissingNumbers(servers quorum.Set) (count int) {
	for server := range servers.Members() {
		count += f.drivers[server].node.store.GetCounts().WithoutNumber
	}
	return count
}

// awaitHeal returns how long it takes until every server has the AN of each of its records.
func (f *walletFleet) awaitHeal(timeout time.Duration) time.Duration {
	f.tb.Helper()
	return f.waitUntil("every coin is healed", timeout, func() bool { return f.countMissingNumbers(f.size.All()) == 0 })
}

func (*testWallet) ObserveTickets(coin.ServerIndex, []coin.Version, quorum.Epoch, []wire.Ticket, time.Duration) {
}
