package wallets

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// answerTimeout is how long a restored server has to answer a payment, without the network's delay.
const answerTimeout = 100 * time.Millisecond

// recovery is the return of a server that lost data.
type recovery struct {
	server           coin.ServerIndex
	lostIncarnations uint32
	lostAt           time.Duration
}

// measurement collects the figures of one repetition. Times are shard times.
type measurement struct {
	start, quietEnd time.Duration
	// restoredServers are restored or wiped in this workload.
	restoredServers checker.ServerSet
	awaitedRecovery atomic.Pointer[recovery]

	requestCount, quietPollCount                    atomic.Int64
	ticketCount, expiredTicketCount, lateRivalCount atomic.Int64
	repairRequestCount, fixCount, suspensionCount   atomic.Int64

	// Only the arrivals write these.
	payments     []*payment
	skippedCount int64
	cpuTime      time.Duration
	counts       control.Counts

	stopSampling func()
	samples      []control.Sample
	finalWakeAt  time.Duration
	// idleCounts has the result of measureIdleTraffic.
	idleCounts control.Counts

	mutex    sync.Mutex
	expected map[coin.Version]expectedVote
	// ticketRequests and fixes are in run time.
	ticketRequests, fixes []control.RequestTime
	// hostErrors is nil outside a timed load and its checks.
	hostErrors     map[string]int64
	faultWakeCount int64
	faultWakeEnd   time.Duration
}

// expectedVote is one coin of a payment, for which the restored servers should vote.
type expectedVote struct {
	payment  *payment
	position int
}

func (s *shard) beginMeasurement(start time.Time) *measurement {
	m := &measurement{
		start: start.Sub(s.origin), quietEnd: start.Sub(s.origin) + s.workload.GetQuietDuration(),
		cpuTime: control.GetCPUTime(), counts: s.network.getCounts(), expected: map[coin.Version]expectedVote{},
		hostErrors: map[string]int64{},
	}
	for _, fault := range s.workload.Faults {
		if fault.LosesData() {
			m.restoredServers |= checker.ServerSet(fault.GetServerMask())
		}
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var sampling sync.WaitGroup
	m.stopSampling = func() { cancel(); sampling.Wait() }
	sampling.Go(func() { s.takeSamples(ctx, m, start) })
	s.measurement.Store(m)
	return m
}

// takeSamples adds to m.samples until ctx ends. Its own delay counts as lag.
func (s *shard) takeSamples(ctx context.Context, m *measurement, start time.Time) {
	threadCount := getCoreCount()
	s.takeMaxLag() // This discards the lag of the prelude.
	previousAt, previousCPUTime := start.Add(-control.SampleInterval), control.GetCPUTime()
	collectionCount, previousTicks, busyShare := countCollections(), control.ReadCoreTicks(), 0.0
	for next := start; control.SleepUntil(ctx, next) == nil; next = next.Add(control.SampleInterval) {
		now, cpuTime := time.Now(), control.GetCPUTime()
		sample := control.Sample{
			RepairRequests: m.repairRequestCount.Load(), Fixes: m.fixCount.Load(),
			Lag:      max(now.Sub(next), s.takeMaxLag()),
			CPUShare: float64(cpuTime-previousCPUTime) / float64(max(now.Sub(previousAt), control.SampleInterval)) / float64(threadCount),
		}
		sample.Collections = countCollections() - collectionCount
		collectionCount += sample.Collections
		// Overdue samples follow each other within one tick of the kernel's accounting.
		if now.Sub(previousAt) >= control.SampleInterval/2 {
			ticks := control.ReadCoreTicks()
			busyShare, _ = ticks.GetSharesSince(previousTicks)
			previousTicks = ticks
		}
		sample.BusyShare = busyShare
		sample.FracturedOnline, sample.FracturedOffline, _ = s.tracker.CountFractured()
		m.samples, previousAt, previousCPUTime = append(m.samples, sample), now, cpuTime
	}
}

// endTimedLoad fixes the figures that cover the timed load only.
func (s *shard) endTimedLoad(m *measurement) {
	total := s.network.getCounts()
	m.cpuTime = control.GetCPUTime() - m.cpuTime
	m.counts = control.Counts{
		Requests:       m.requestCount.Load(),
		Datagrams:      total.Datagrams - m.counts.Datagrams,
		StreamMessages: total.StreamMessages - m.counts.StreamMessages,
		Connections:    total.Connections - m.counts.Connections,
		NATDrops:       total.NATDrops - m.counts.NATDrops,
		Suspensions:    m.suspensionCount.Load(),
	}
}

// measureIdleTraffic counts the packets of the wallets that run, and have no payment, until the first fault.
// The servers count those of hosts.
func (s *shard) measureIdleTraffic(ctx context.Context, m *measurement, start time.Time) error {
	duration := s.workload.GetQuietDuration()
	if s.hosts != nil || !s.plan.HasSteadyPolls() && duration < wire.PollInterval {
		return nil
	}
	for index := range s.wallets {
		s.wallets[index].packetCount.Store(0)
	}
	err := control.SleepUntil(ctx, start.Add(duration))
	for index := range s.wallets {
		if w := &s.wallets[index]; !w.isSleeper && !w.hasTraded.Load() {
			m.idleCounts.IdlePackets += int64(w.packetCount.Load())
			m.idleCounts.IdleWalletHours += duration.Hours()
		}
	}
	return err
}

func (m *measurement) addFaultWakes(count int, end time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultWakeCount, m.faultWakeEnd = m.faultWakeCount+int64(count), max(m.faultWakeEnd, end)
}

// countHostError counts err, unless it is nil, for a request of p to route.
func (m *measurement) countHostError(p *payment, route string, err *hosts.Error) {
	if err == nil {
		return
	}
	p.isRetried.Store(true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hostErrors != nil {
		m.hostErrors[route+":"+err.Code]++
	}
}

func (m *measurement) expectVotes(p *payment, offers []client.Offer) {
	if m.restoredServers == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p.answeredBy = make([]checker.ServerSet, len(offers))
	for position := range offers {
		m.expected[offers[position].Version] = expectedVote{p, position}
	}
}

func (m *measurement) observeVoteReply(w *wallet, server coin.ServerIndex, request *wire.Request) {
	if m.restoredServers&(1<<server) == 0 {
		return
	}
	earliest := w.Now() - answerTimeout - w.shard.workload.GetWalletNetwork(server).GetMaxRoundTrip()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, version := range request.Coins {
		if vote, isExpected := m.expected[version]; isExpected && vote.payment.payee == w && vote.payment.presentedAt.Load() >= int64(earliest) {
			vote.payment.answeredBy[vote.position] |= 1 << server
		}
	}
}

// addRequestTime appends to requests, a field of m, unless no load is measured.
func (m *measurement) addRequestTime(requests *[]control.RequestTime, sentAt, answeredAt time.Duration) {
	if m.start == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*requests = append(*requests, control.RequestTime{SentAt: m.toRunTime(sentAt), AnsweredAt: m.toRunTime(answeredAt)})
}

// toRunTime converts a shard time to a time since the start of the load, and keeps 0 for "never".
func (m *measurement) toRunTime(shardTime time.Duration) time.Duration {
	if shardTime == 0 {
		return 0
	}
	return shardTime - m.start
}

func (s *shard) buildResult() *control.Result {
	m := s.measurement.Swap(&measurement{})
	m.stopSampling()
	result := &control.ShardResult{
		Findings: s.recorder.Checker.TakeFindings(), Fractures: s.tracker.TakeFractures(),
		FinalWakeAt: m.toRunTime(m.finalWakeAt), Samples: m.samples, Counts: m.counts,
	}
	counts := &result.Counts
	counts.QuietPolls, counts.SkippedPayments = m.quietPollCount.Load(), m.skippedCount
	counts.TicketsIssued, counts.TicketsExpired, counts.LateRivals = m.ticketCount.Load(), m.expiredTicketCount.Load(), m.lateRivalCount.Load()
	counts.IdlePackets, counts.IdleWalletHours = m.idleCounts.IdlePackets, m.idleCounts.IdleWalletHours
	for _, healings := range [][]fracture.Healing{result.Fractures.Healings, result.Fractures.Confirmations} {
		for index := range healings {
			h := &healings[index]
			h.FracturedAt, h.At, h.WokenAt = m.toRunTime(h.FracturedAt), m.toRunTime(h.At), m.toRunTime(h.WokenAt)
		}
	}
	for index, wake := range result.Fractures.Wakes {
		wake.At, wake.HealedAt = m.toRunTime(wake.At), m.toRunTime(wake.HealedAt)
		result.Fractures.Wakes[index] = wake
	}
	result.Fractures.Origin = m.start
	if awaited := m.awaitedRecovery.Load(); awaited != nil {
		for index := range s.wallets {
			if at := time.Duration(s.wallets[index].noticedAt.Load()); at > awaited.lostAt && !s.members.GoesOffline[s.members.FirstWallet+index] {
				result.NoticeTimes = append(result.NoticeTimes, m.toRunTime(at))
			}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result.LoadStart, result.TicketRequests, result.Fixes = s.origin.Add(m.start), m.ticketRequests, m.fixes
	counts.FaultWakes, result.FaultWakeEnd = m.faultWakeCount, m.toRunTime(m.faultWakeEnd)
	result.HostErrors, m.hostErrors = m.hostErrors, nil
	for _, p := range m.payments {
		sample := control.Payment{
			Arrival: m.toRunTime(p.arrival), PresentedAt: m.toRunTime(time.Duration(p.presentedAt.Load())),
			SavedAt: m.toRunTime(time.Duration(p.savedAt.Load())), CoinCount: len(p.coins), IsContested: p.rival != nil, AnsweredBy: m.restoredServers,
			IsRetried: p.isRetried.Load(),
		}
		for _, servers := range p.answeredBy {
			sample.AnsweredBy &= servers
		}
		result.Payments = append(result.Payments, sample)
	}
	return &control.Result{CPUTime: m.cpuTime, PeakRSSBytes: control.GetUsage().PeakRSSBytes, Shard: result}
}
