package settle

import (
	"crypto/hpke"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

const (
	stepTime                                   = time.Millisecond
	walletCount, maxCoinsPerWallet             = 150, 8
	paymentInterval                            = 40 * time.Millisecond
	fleetSize                      quorum.Size = coin.MaxServers
)

// world is a fleet, its wallets and their network on one virtual clock.
type world struct {
	t        *testing.T
	workload *workload.Workload
	// capacity is nil if the servers need no time.
	capacity *capacity
	secrets  *rand.ChaCha8
	random   *rand.Rand
	now      time.Duration
	// timers holds the timers of each step.
	timers map[time.Duration][]*timer

	channelKey hpke.PrivateKey
	machines   []*machine
	wallets    []*wallet
	hosts      []*host
	coins      []coinState
	// classDelays, unless nil, has the delay that each class adds from one server to another.
	classDelays *[fleetSize][fleetSize][wire.PeerClassCount]time.Duration
	// tradedCoinCount is the number of coins, from 0, that runPayments moves.
	tradedCoinCount int
	// merchant is nil unless the workload has a contested merchant.
	merchant *merchant
	// activeFaults holds whether each fault of the workload has begun and not ended.
	activeFaults []bool
	// disruptionCount counts the killed processes and the peer messages that a partition dropped.
	disruptionCount int
	natDropCount    int
	// paymentLatencies has the time from the offer to the save of each coin.
	paymentLatencies []time.Duration
	// serviceTimes has the service time of all servers by category, if logsProgress is set.
	serviceTimes map[string]time.Duration
	// overflowCount counts what the servers' full queues have dropped.
	overflowCount int
	// requestCounts counts the wallets' requests by operation.
	requestCounts [wire.OpCount]int
	// receiveCount counts the coins that payees have tried to receive, and ballotCount their ballots to running servers.
	receiveCount, ballotCount int
}

// scale is the population that stands for a workload's.
type scale struct{ walletCount, coinsPerWallet int }

// coinState is the last save of a coin.
type coinState struct {
	owner      *wallet
	generation coin.Generation
	// offeredAt is when the payment that gave it generation began, and isOffered means that another has begun.
	offeredAt time.Duration
	isOffered bool
}

type timer struct{ callback func() }

func (t *timer) Stop() bool {
	t.callback = func() {}
	return true
}

func newWorld(t *testing.T, load *workload.Workload, size scale, limits *capacity) *world {
	w := newIdleWorld(t, load, size, limits)
	w.startServers()
	w.startWallets()
	return w
}

// newIdleWorld returns a world whose processes have not started.
func newIdleWorld(t *testing.T, load *workload.Workload, size scale, limits *capacity) *world {
	secrets := rand.NewChaCha8(load.DeriveSecret("settle", 0))
	w := &world{
		t: t, workload: load, capacity: limits, secrets: secrets, random: rand.New(secrets),
		timers: map[time.Duration][]*timer{}, activeFaults: make([]bool, len(load.Faults)),
		serviceTimes: map[string]time.Duration{},
	}
	var err error
	w.channelKey, err = channel.NewPrivateKey([32]byte{1})
	w.requireNoError(err)
	for index := range fleetSize.All().Members() {
		w.machines = append(w.machines, newMachine(w, index))
	}
	for index := range size.walletCount {
		owner := &wallet{world: w, id: uint32(index), seed: load.DeriveWalletSeed(index)}
		owner.isSleeper = size.walletCount-index <= int(load.Sleep.SuspendedFraction*float64(size.walletCount))
		for server := range fleetSize.All().Members() {
			owner.entries = append(owner.entries, client.Entry{Kind: client.EntryChecked, Server: server, Incarnations: 1})
		}
		for range size.coinsPerWallet {
			w.addCoin(owner)
		}
		w.wallets = append(w.wallets, owner)
	}
	if *maxClassDelay > 0 {
		w.drawClassDelays(*maxClassDelay)
	}
	if load.Hosts > 0 {
		w.addHosts()
	}
	w.tradedCoinCount = len(w.coins)
	if load.HasContestedMerchant() && limits == nil {
		w.merchant = newMerchant(w)
	}
	return w
}

func (w *world) startServers() {
	for _, m := range w.machines {
		m.runNode()
	}
	w.runUntil(3 * time.Second)
}

// startWallets starts the hosts, and schedules the starts of the wallets.
func (w *world) startWallets() {
	for _, h := range w.hosts {
		h.start()
	}
	// The renewals are spread over the poll interval only if the starts are.
	for _, owner := range w.wallets {
		if !owner.isSleeper && owner.host == nil {
			w.startTimer(w.drawDuration(warmUpTime-12*time.Second), owner.open)
		}
	}
}

// drawClassDelays lets the classes of each link overtake each other by up to limit.
func (w *world) drawClassDelays(limit time.Duration) {
	w.classDelays = new([fleetSize][fleetSize][wire.PeerClassCount]time.Duration)
	for sender := range w.classDelays {
		for receiver := range w.classDelays[sender] {
			for class := range wire.PeerClassCount {
				w.classDelays[sender][receiver][class] = w.drawDuration(limit)
			}
		}
	}
}

func (w *world) addCoin(owner *wallet) {
	version := coin.Version{Coin: coin.ID(len(w.coins)), Generation: 1}
	record := quorum.Record{Generation: 1, Tag: coin.BuildTag(coin.ComputeRoot(version, owner.seed.DeriveTokens(version, int(fleetSize))), coin.Memo{})}
	for _, m := range w.machines {
		m.store.Put(version.Coin, replica.State{Report: quorum.Report{Record: record, HasNumber: true}, Number: owner.seed.DeriveNumber(version, m.index)})
	}
	owner.entries = append(owner.entries, client.Entry{Kind: client.EntrySaved, Version: version})
	w.coins = append(w.coins, coinState{owner: owner, generation: 1})
}

func (w *world) requireNoError(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) startTimer(delay time.Duration, callback func()) *timer {
	started, at := &timer{callback}, w.now+max((delay+stepTime-1).Truncate(stepTime), stepTime)
	w.timers[at] = append(w.timers[at], started)
	return started
}

func (w *world) runUntil(end time.Duration) {
	for w.now < end {
		w.now += stepTime
		for _, due := range w.timers[w.now] {
			due.callback()
		}
		delete(w.timers, w.now)
	}
}

// carryPacket calls deliver for each copy of a packet between a wallet and m that arrives. It leaves after delay.
func (w *world) carryPacket(m *machine, delay time.Duration, isStream bool, loss float64, deliver func()) {
	network, copyCount := w.workload.GetWalletNetwork(m.index), 1
	if !isStream && w.random.Float64() < network.Duplicate {
		copyCount++
	}
	for range copyCount {
		if w.findFaults(workload.Partition, m) == 0 && (isStream || w.random.Float64() >= loss) {
			w.startTimer(delay+network.RoundTrip.Duration()/2+w.drawDuration(network.Jitter.Duration()), deliver)
		}
	}
}

// deliverEnvelope passes a frame from m to its wallet or host, if that is running.
func (w *world) deliverEnvelope(m *machine, envelope wire.Envelope, isStream bool) {
	if index := int(envelope.Client) - len(w.wallets); index >= 0 {
		if h := w.hosts[index]; h.process != nil && (isStream || h.passesNAT(m.index)) {
			h.process.group.HandleEnvelope(envelope)
		}
	} else if o := w.wallets[envelope.Client]; o.client != nil && (isStream || o.passesNAT(m.index)) {
		o.receiveEnvelope(envelope)
	}
}

// findFaults returns a bit for each active fault of kind that names m.
func (w *world) findFaults(kind workload.FaultKind, m *machine) (mask uint64) {
	for index := range w.workload.Faults {
		if fault := &w.workload.Faults[index]; w.activeFaults[index] && fault.Kind == kind && slices.Contains(fault.Servers, int(m.index)) {
			mask |= 1 << index
		}
	}
	return mask
}
