package simulator

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/wire"
)

// relaysPerServer is how many separate relays a server can have. Step.Count selects one.
const relaysPerServer = 2

// relayProcess is one run of one separate relay. It is the Driver of its Node.
// Its faults outlast those of the servers, so the fleet must converge in spite of them.
type relayProcess struct {
	world    *world
	operator coin.ServerIndex
	index    int
	node     *relaynode.Node
	links    [coin.MaxServers]*relayLink
	// successionCount is that of the server which has signed the certificate.
	successionCount int

	isKilled, isPaused bool
	// backlog holds the input that waits for the end of a pause.
	backlog []func()
	// delay is added to all input.
	delay time.Duration
	// liar is nil unless the relay changes or adds to its output.
	liar *relayLiar
}

// relayLink is the connection between a relayProcess and one process of a server.
type relayLink struct {
	process  *process
	accepted *server.RelayLink
}

func getRelayAddress(operator coin.ServerIndex, index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(operator)}), uint16(1+index))
}

func (m *machine) executeRelayStep(step *Step) {
	index := step.Count % relaysPerServer
	r := m.relays[index]
	switch {
	case step.Action == actionStartRelay && (r == nil || r.isKilled):
		m.startRelay(index)
	case r == nil || r.isKilled:
	case step.Action == actionStartRelay:
		r.resume()
	case step.Action == actionKillRelay:
		r.kill()
	case step.Action == actionPauseRelay:
		r.isPaused = true
	case step.Action == actionSlowRelay:
		r.delay = step.Duration
	default:
		r.liar = newRelayLiar(r)
	}
}

func (m *machine) startRelay(index int) {
	w := m.world
	r := &relayProcess{world: w, operator: m.index, index: index, successionCount: m.countSuccessions()}
	r.node = relaynode.New(relaynode.Config{
		Operator: m.index, Size: w.layout.Size, Driver: r, Random: rand.NewChaCha8(w.drawSeed()),
	})
	m.relays[index] = r
	w.queue.schedule(w.drawDuration(time.Millisecond), r.tick)
}

func (r *relayProcess) kill() {
	r.isKilled = true
	for _, link := range r.links {
		if link != nil {
			link.process.call(func(*process) { link.accepted.Close() })
		}
	}
}

func (r *relayProcess) resume() {
	r.isPaused = false
	for _, handle := range r.backlog {
		r.world.queue.schedule(0, func() { r.call(handle) })
	}
	r.backlog = nil
}

// call runs handle, now or at the end of a pause. A paused relay's buffers overflow like its sockets'.
func (r *relayProcess) call(handle func()) {
	const maxBacklog = 1000
	switch {
	case r.isKilled || r.isPaused && len(r.backlog) >= maxBacklog:
	case r.isPaused:
		r.backlog = append(r.backlog, handle)
	default:
		handle()
	}
}

func (r *relayProcess) receive(handle func()) {
	r.world.queue.schedule(r.delay, func() { r.call(handle) })
}

func (r *relayProcess) tick() {
	if r.world.machines[r.operator].countSuccessions() != r.successionCount && !r.isKilled {
		r.kill()
	}
	if r.isKilled {
		return
	}
	r.world.queue.schedule(tickInterval, r.tick)
	if r.isPaused {
		return
	}
	for _, m := range r.world.machines {
		if p, link := m.process, r.links[m.index]; p != nil && !p.isPaused && (link == nil || link.process != p) {
			r.connect(p)
		}
	}
	r.node.Tick()
}

func (r *relayProcess) connect(p *process) {
	link, address := &relayLink{process: p}, getRelayAddress(r.operator, r.index)
	var err error
	link.accepted, err = p.node.AddRelay(relaytable.Connection{
		Operator: r.operator, Key: []byte(address.String()), Address: address, Close: func() {},
		Send: func(message []byte, _ bool) { r.carryServerMessage(link, message) },
	})
	if err != nil {
		r.world.fail(ErrSafety, "S%d refuses a relay of S%d: %v", p.machine.index, r.operator, err)
	}
	r.links[p.machine.index] = link
}

// getLinkKind returns the kind by which rules select message. Status and views travel like pings.
func getLinkKind(message []byte) KindSet {
	if int(message[0]) > wire.PeerKindCount {
		return kindPing
	}
	return getKind(message)
}

// carryServerMessage requires that message holds no key and no AN, and shows nothing that is unsynced.
func (r *relayProcess) carryServerMessage(link *relayLink, message []byte) {
	w, from := r.world, link.process.machine.index
	parsed, err := wire.ParseMessageToRelay(message)
	// The view of a corrupted lineage may not parse.
	isRefused := err != nil && (errors.Is(err, wire.ErrUnknownKind) || !w.faulty.everFaulty.Has(from))
	if isRefused && !wire.IsRelayed(message) || w.containsSecret(from, message) {
		w.fail(ErrSafety, "S%d sent a relay a secret, or a message of kind %d that is only for peers", from, message[0])
	}
	reply, isIssueReply := parsed.(*wire.IssueReply)
	switch {
	case isIssueReply && r.liar != nil:
		// The checks do not know which coins it has asked about.
		for _, box := range reply.Boxes {
			w.checker.relayed.noteBox(from, box, w.queue.now)
		}
	case isIssueReply || wire.IsRelayed(message):
		w.checker.observePeerMessage(link.process, r.operator, message)
	}
	w.network.transmit(newSet(from), newSet(r.operator), getLinkKind(message), func() {
		w.mixDigest(int(from), int(r.operator), r.index, len(message))
		r.receive(func() {
			if r.links[from] == link {
				r.node.HandleServerMessages(from, [][]byte{message})
			}
		})
	})
}

// containsSecret reports whether message has a ticket key that server has drawn, or one of its ANs.
func (w *world) containsSecret(server coin.ServerIndex, message []byte) bool {
	for _, m := range w.machines {
		if key := m.peerKeys[server]; key != [32]byte{} && bytes.Contains(message, key[:]) {
			return true
		}
	}
	for _, state := range w.machines[server].history.states {
		if state.HasNumber && !w.machines[server].isFaulty() && bytes.Contains(message, state.Number[:]) {
			return true
		}
	}
	return false
}

// Now implements relay.Network.
func (r *relayProcess) Now() time.Duration { return r.world.queue.now }

// SendPeer implements relay.Network.
func (r *relayProcess) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	w, link, messages := r.world, r.links[peer], [][]byte{message}
	if link == nil {
		return
	}
	parsed, _ := wire.ParseMessageFromRelay(message) // A batch of fixes is no such message.
	if request, isRequest := parsed.(*wire.IssueRequest); isRequest {
		id := collectionID{r.operator, uint32(request.ID)}
		w.checker.relayed.requests[id] = issueRequest{w.queue.now, request.Coins}
	}
	if wire.IsRelayed(message) {
		w.coverage[pathFixThroughSeparateRelay]++
	}
	if r.liar != nil {
		messages = r.liar.falsifyMessage(message, parsed)
	}
	w.network.transmit(newSet(r.operator), newSet(peer), getLinkKind(message), func() {
		w.mixDigest(int(r.operator), r.index, int(peer), len(message))
		link.process.call(func(*process) { link.accepted.HandleMessages(messages) })
	})
}

// SendPackets implements relay.Network.
func (r *relayProcess) SendPackets(packets []wire.Packet) {
	for _, packet := range packets {
		if r.liar != nil {
			packet.Data = r.liar.falsifyPacket(packet.Data)
		}
		r.world.network.sendReply(r.operator, packet)
	}
}

// SendToRelay implements engine.RelayDriver.
func (r *walletRun) SendToRelay(operator coin.ServerIndex, address netip.AddrPort, data []byte) {
	w, index := r.wallet.world, int(address.Port()+relaysPerServer-1)%relaysPerServer
	if !r.isRunning() || address != getRelayAddress(operator, index) {
		return
	}
	w.coverage.addPacket(data)
	r.wallet.checkFormerOperators(data)
	packet := w.buildRequestPacket(r.wallet.getPort(), data, false)
	w.network.transmit(w.layout.Size.All(), newSet(operator), kindWalletRequest, func() {
		w.mixDigest(int(r.wallet.getPort()), int(operator), index, len(data))
		if relay := w.machines[operator].relays[index]; relay != nil {
			relay.receive(func() { relay.node.HandlePackets([]wire.Packet{packet}) })
		}
	})
}

func controlRelay(action Action, servers quorum.Set) Step {
	return Step{Action: action, Servers: servers}
}

// startRelays gives each of servers a relay, and restarts the wallets, whose first polls then get referrals.
func startRelays(servers quorum.Set, wallets ...WalletIndex) []Step {
	const readyTime, firstPollTime = time.Second, 9 * time.Second
	steps := []Step{controlRelay(actionStartRelay, servers), wait(readyTime)}
	for _, wallet := range wallets {
		steps = append(steps, operate(actionCrashWallet, wallet), operate(actionStartWallet, wallet))
	}
	return append(steps, wait(firstPollTime))
}

func (g *generator) drawRelayFault() []Step {
	step := Step{
		Action: choose(g, actionStartRelay, actionStartRelay, actionKillRelay, actionPauseRelay, actionSlowRelay,
			actionFalsifyRelay, actionFalsifyRelay),
		Servers: choose(g, g.size.All(), g.drawSubset()), Count: choose(g, 0, 0, 0, 1),
		Duration: g.drawDuration(choose(g, 100*time.Millisecond, 3*time.Second)),
	}
	return choose(g, []Step{step}, append([]Step{step}, g.drawRollback()...),
		append(append(g.drawRollback(), g.drawWait()), step))
}

func buildSeparateRelayTraces() []Schedule {
	const fractured, healed = "P1 P1 P1 P1 P1?", "P1 P1 P1 P1 P1"
	// A slow or lying relay costs a keepalive to the backup, and for the timeouts of a wallet that gets no notice.
	const healTime, withheldHealTime = 3 * time.Second, wire.PollInterval + 20*time.Second
	newRelayedTrace := func(name string, fault Step, timeout time.Duration) Schedule {
		// P's subscriptions are at other servers than the target, so that a relay has its primary.
		steps := append([]Step{crash(crashProcess, s4)}, startRelays(allOf5, walletP)...)
		return newWalletTrace(name, append(steps, fault, wait(2*wire.RelayTimeout),
			wipe(s4), start(s4), awaitStates(fractured), expectStatesAfter(timeout, healed))...)
	}
	return []Schedule{
		newRelayedTrace("separate_relay_repairs_nothing", wait(0), healTime),
		newRelayedTrace("killed_relay_keeps_subscription", controlRelay(actionKillRelay, allOf5), healTime),
		newRelayedTrace("paused_relay_keeps_subscription", controlRelay(actionPauseRelay, allOf5), healTime),
		newRelayedTrace("slow_relay_stops_repair",
			Step{Action: actionSlowRelay, Servers: allOf5, Duration: time.Second}, withheldHealTime),
		newRelayedTrace("lying_relay_stops_repair", controlRelay(actionFalsifyRelay, allOf5), withheldHealTime),
	}
}
