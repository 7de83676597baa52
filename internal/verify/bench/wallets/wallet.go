package wallets

import (
	"bytes"
	"iter"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

const (
	// minCoarseDelay is the shortest timer that may fire a few milliseconds late.
	minCoarseDelay = 100 * time.Millisecond
	// minLargeCoinCount is the number of coins at which a wallet becomes large.
	minLargeCoinCount = 256
	// maxDeclineSize bounds the packet that declines a notice, which has no request to observe.
	maxDeclineSize = wire.PacketHeaderSize + wire.MaxEnvelopeOverhead + wire.BundleHeaderSize
)

// wallet is one simulated wallet, across its crashes. It is the client.Driver and
// the client.Observer of its Client.
type wallet struct {
	shard *shard
	// index selects the seed. clientID differs from it for a copy.
	index, clientID uint32
	// client is nil while the wallet is crashed or suspended, and for the account of a host.
	client   atomic.Pointer[client.Client]
	isSilent atomic.Bool
	// isAvailable means that the wallet may be drawn for a payment.
	isAvailable atomic.Bool
	// noticedAt is the time.Duration at which the wallet learnt of the awaited recovery.
	noticedAt atomic.Int64

	// isLarge gives the wallet goroutines of its own, since its work on the shared ones would delay other wallets.
	isLarge atomic.Bool
	// receiver handles the envelopes of a large wallet.
	receiver serialExecutor

	// isAwaitingReply means that the wallet has sent a request other than a vote since its last poll or fix was answered.
	isAwaitingReply, isSubscribed atomic.Bool
	// repairingUntil is the time.Duration until which the tickets of the wallet's latest request may be valid.
	repairingUntil atomic.Int64
	// The Client's lock guards isSendingVote, which describes the last observed request.
	isSendingVote bool

	nat natMappings
	// packetCount and hasTraded cover the time since the start of the load.
	packetCount atomic.Uint32
	hasTraded   atomic.Bool
	// isSleeper means that the wallet is suspended between its payments. It never changes.
	isSleeper bool
	// awakeUntil is the time.Duration at which awake_s has passed since a sleeper's latest payment arrived.
	awakeUntil atomic.Int64

	mutex sync.Mutex
	// isEnabled is set by the staggered start after the prelude. Until then the wallet is suspended.
	isEnabled, isStarted, isOffline, hasCrashed bool
	// An offline wallet goes silent once paymentCount is 0.
	paymentCount, crashCount, wakeCount int32
	// awakeCount counts the payments that keep a sleeper awake.
	awakeCount int32
	// stored is the state of a suspended wallet.
	stored stateLocation
	// waiting holds the calls that wait for a restart.
	waiting []func(*client.Client)
}

func (w *wallet) initialize(s *shard, index int, clientID uint32) {
	w.shard, w.index, w.clientID = s, uint32(index), clientID
}

// getGlobalIndex returns the index of w among the wallets of all shards.
func (w *wallet) getGlobalIndex() int { return w.shard.members.FirstWallet + int(w.index) }

// newEvent returns an event of w.
func (w *wallet) newEvent(eventType string, server coin.ServerIndex) checker.Event {
	e := checker.Event{Type: eventType, Wallet: w.getGlobalIndex(), Server: int(server)}
	if w.clientID != w.index {
		e.Copy = int(w.clientID)
	}
	return e
}

func (w *wallet) queueEvent(eventType string, server coin.ServerIndex, fill func(*record.Event)) {
	w.shard.recorder.Queue.Add(w.newEvent(eventType, server), fill)
}

// isLastSaver reports whether version is the last saved one of its coin, and w saved it.
func (w *wallet) isLastSaver(version coin.Version) bool {
	w.shard.recorder.Queue.Drain()
	saved := w.shard.recorder.Checker.GetCoin(uint32(version.Coin))
	return saved.Owner == w.getGlobalIndex() && saved.Generation == uint32(version.Generation)
}

// newExtraWallet returns a wallet with the seed of wallet index and an ID of its own.
func (s *shard) newExtraWallet(index int) *wallet {
	w := &wallet{}
	w.initialize(s, index, s.lastClientID.Add(1))
	s.extraWallets.Store(w.clientID, w)
	return w
}

func (s *shard) findWallet(clientID uint32) *wallet {
	if int(clientID) < len(s.wallets) {
		return &s.wallets[clientID]
	}
	stored, _ := s.extraWallets.Load(clientID)
	w, _ := stored.(*wallet)
	return w
}

// openClient gives w a Client that has replayed entries.
func (w *wallet) openClient(entries iter.Seq[client.Entry]) *client.Client {
	opened := w.newClient(entries)
	w.client.Store(opened)
	return opened
}

func (w *wallet) newClient(entries iter.Seq[client.Entry]) *client.Client {
	s := w.shard
	// A phone polls as soon as it resumes. So does a wallet whose only start is the one that the shard spreads.
	pollsAtOnce := w.isSleeper || !w.hasCrashed && !s.members.GoesOffline[w.getGlobalIndex()]
	config := client.Config{
		Fleet: s.fleet, Seed: s.getSeed(int(w.index)), Driver: w, ID: w.clientID,
		DisablePollSpread: s.plan.DisablePollSpread || pollsAtOnce,
		Observer:          w, ForEach: runInParallel,
	}
	return client.New(config, entries)
}

// getEntries yields the state in which w was seeded, and then logged.
func (w *wallet) getEntries(logged []client.Entry) iter.Seq[client.Entry] {
	s := w.shard
	return func(yield func(client.Entry) bool) {
		for index := s.members.GetFirstCoinIndex(int(w.index)); index < s.members.GetFirstCoinIndex(int(w.index)+1); index++ {
			if !yield(client.Entry{Kind: client.EntrySaved, Version: coin.Version{Coin: s.members.GetCoinID(index), Generation: 1}}) {
				return
			}
		}
		for _, entries := range [][]client.Entry{s.incarnationEntries, logged} {
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// update calls change under the wallet's lock, and then opens, starts, stops or suspends its Client to match.
func (w *wallet) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	s, running := w.shard, w.client.Load()
	isAway := w.isOffline && w.wakeCount <= 0
	w.isAvailable.Store(!isAway && w.crashCount == 0)
	if s.hosts != nil {
		// An offline account only stops trading. Its host still repairs its coins.
		w.isSilent.Store(isAway)
		return
	}
	isSuspended := !w.isEnabled || w.isSleeper && w.wakeCount <= 0 && w.awakeCount == 0
	isSilent := isSuspended || isAway && w.paymentCount == 0
	if w.isSilent.Swap(isSilent) != isSilent {
		s.tracker.SetOnline(int(w.index), !isSilent)
	}
	switch {
	case isSuspended && running != nil:
		w.suspend(running)
		running = nil
	case !isSuspended && running == nil && w.crashCount == 0:
		running = w.openClient(w.readStoredEntries())
	}
	wasStarted := w.isStarted
	w.isStarted = running != nil && !isSilent
	switch {
	case w.isStarted && !wasStarted:
		running.Start()
	case wasStarted && !w.isStarted && running != nil:
		running.Stop()
	}
}

// callWhenRunning calls use now, or after the restart of a crashed wallet.
func (w *wallet) callWhenRunning(use func(*client.Client)) {
	w.mutex.Lock()
	running := w.client.Load()
	if running == nil {
		w.waiting = append(w.waiting, use)
	}
	w.mutex.Unlock()
	if running != nil {
		use(running)
	}
}

// submit runs task, which may call the wallet's Client, on another goroutine. It never blocks.
func (w *wallet) submit(task func()) {
	if w.isLarge.Load() {
		go task()
	} else {
		w.shard.workers.submit(task)
	}
}

// receive passes envelope to the wallet's Client, unless that is crashed or offline. It does not retain envelope.Frame.
func (w *wallet) receive(envelope wire.Envelope) {
	w.packetCount.Add(1)
	switch running := w.client.Load(); {
	case running == nil || w.isSilent.Load():
	case w.isLarge.Load():
		copied := envelope
		copied.Frame = bytes.Clone(envelope.Frame)
		w.receiver.submit(func() { running.HandleEnvelope(copied) })
	default:
		running.HandleEnvelope(envelope)
	}
}

func (w *wallet) Now() time.Duration { return w.shard.getTime() }

func (w *wallet) AfterFunc(delay time.Duration, callback func()) client.Timer {
	if delay < minCoarseDelay || w.isLarge.Load() {
		return time.AfterFunc(delay, callback)
	}
	return w.shard.timers[int(w.clientID)%len(w.shard.timers)].AfterFunc(delay, func() { w.shard.network.sockets.runTimer(callback) })
}

func (w *wallet) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	isPayment := w.isSendingVote && len(packet) > maxDeclineSize
	w.sendRequest(request{sender: w, server: server, packet: packet, useStream: useStream, isPayment: isPayment})
}

func (w *wallet) SendToRelay(server coin.ServerIndex, address netip.AddrPort, packet []byte) {
	w.sendRequest(request{sender: w, server: server, packet: packet, relay: address})
}

func (w *wallet) sendRequest(r request) {
	if !w.isSilent.Load() {
		w.packetCount.Add(1)
		w.shard.network.send(r)
	}
}

func (w *wallet) Append(entries []client.Entry, done func(error)) {
	for index := range entries {
		if entry := &entries[index]; entry.Kind == client.EntrySaved {
			w.queueEvent("save", 0, func(e *record.Event) { e.AddCoins(entry.Version) })
		}
	}
	w.shard.log.append(w, entries, done)
}
