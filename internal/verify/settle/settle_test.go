package settle

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

var (
	firstSeed        = flag.Int64("first-seed", 1, "seed of the first generated workload")
	maxClassDelay    = flag.Duration("class-delay", 0, "longest extra delay of one class of a peer link")
	minHostCount     = flag.Int("hosts", 0, "least number of hosts in each generated workload")
	populationFactor = flag.Int("population", 1, "factor of the wallets and payments, which finds rarer waits")
	seedCount        = flag.Int64("seed-count", 8, "number of generated workloads")
)

const (
	// warmUpTime precedes the workload's time 0. A restored snapshot is from then.
	warmUpTime    = 30 * time.Second
	settleTimeout = time.Minute
)

// scheduleFault schedules the beginning and the end of a fault.
func (w *world) scheduleFault(index int) {
	fault := &w.workload.Faults[index]
	var machines []*machine
	var snapshots []*memfs.FS
	for _, server := range fault.Servers {
		machines, snapshots = append(machines, w.machines[server]), append(snapshots, w.machines[server].fs.Clone(false))
	}
	var closed []*wallet
	begin := func() {
		w.activeFaults[index] = true
		for machineIndex, m := range machines {
			m.beginFault(fault, snapshots[machineIndex])
		}
		if fault.Kind == workload.KillWallets {
			closed = w.killWallets(index)
		}
	}
	end := func() {
		w.activeFaults[index] = false
		for _, m := range machines {
			m.endFault()
		}
		if fault.Kind == workload.KillWallets {
			for _, hostIndex := range w.workload.ListKilledHosts(index) {
				w.hosts[hostIndex].start()
			}
		}
		for _, o := range closed {
			o.open()
			o.wake()
		}
	}
	w.startTimer(fault.At.Duration(), begin)
	w.startTimer(fault.At.Duration()+fault.Duration.Duration(), end)
}

// killWallets kills the wallets or hosts of the fault at faultIndex, and returns the wallets that were open.
func (w *world) killWallets(faultIndex int) (closed []*wallet) {
	for _, hostIndex := range w.workload.ListKilledHosts(faultIndex) {
		closed = append(closed, w.hosts[hostIndex].kill()...)
	}
	for _, o := range w.wallets {
		if o.host == nil && w.random.Float64() < w.workload.Faults[faultIndex].Fraction && o.client != nil {
			o.close()
			closed = append(closed, o)
		}
	}
	return closed
}

func (m *machine) beginFault(fault *workload.Fault, snapshot *memfs.FS) {
	if !fault.KillsServers() {
		return
	}
	m.kill()
	switch fault.Kind {
	case workload.Reboot:
		m.bootCount++
	case workload.Wipe:
		m.fs.RemoveAll(dataDirectory)
	case workload.RestoreSnapshot:
		m.fs.ReplaceDirectory(dataDirectory, snapshot)
	default:
	}
}

func (m *machine) endFault() {
	w := m.world
	if m.node == nil && w.findFaults(workload.Kill, m)|w.findFaults(workload.Reboot, m)|w.findFaults(workload.Wipe, m) == 0 {
		m.openStore()
		m.runNode()
	}
	m.resume()
}

// runPayments pays a random coin to a random wallet at each paymentInterval.
func (w *world) runPayments() {
	id := coin.ID(w.random.IntN(w.tradedCoinCount))
	w.coins[id].owner.pay(id, w.wallets[w.random.IntN(*populationFactor*walletCount)])
	if w.now < warmUpTime+w.workload.Duration.Duration() {
		w.startTimer(paymentInterval/time.Duration(*populationFactor), w.runPayments)
	}
}

// findUnsettledCoin describes a coin that was last offered before faultEnd and is unsaved or fractured, or returns "".
// It skips the coins of wallets that were suspended at or after faultEnd.
func (w *world) findUnsettledCoin(faultEnd time.Duration) string {
	for id, state := range w.coins {
		if state.offeredAt > faultEnd || !state.owner.isAwakeSince(faultEnd) {
			continue
		}
		if description := w.describeUnsettledCoin(coin.ID(id)); description != "" {
			return description
		}
	}
	return ""
}

// describeUnsettledCoin returns "" if coin id is saved and has its AN on every server.
func (w *world) describeUnsettledCoin(id coin.ID) string {
	state := &w.coins[id]
	if state.isOffered {
		return fmt.Sprintf("the payment of coin %d", id)
	}
	for _, m := range w.machines {
		if stored := m.store.Get(id); stored.Record.Generation != state.generation || !stored.HasNumber {
			return fmt.Sprintf("coin %d of wallet %d on server %d", id, state.owner.id, m.index)
		}
	}
	return ""
}

// checkSettleTime runs the network and the faults of load.
func checkSettleTime(t *testing.T, load *workload.Workload) *world {
	// Only its payments wake a wallet here.
	load.Faults = slices.DeleteFunc(load.Faults, func(fault workload.Fault) bool { return fault.Kind == workload.WalletsOnline })
	return checkSettleTimeWithin(t, load, load.GetSettleTarget())
}

func checkSettleTimeWithin(t *testing.T, load *workload.Workload, target time.Duration) *world {
	size := scale{*populationFactor * walletCount, min(load.Coins/load.Wallets, maxCoinsPerWallet)}
	w := newWorld(t, load, size, nil)
	w.runUntil(warmUpTime)
	for index := range load.Faults {
		w.scheduleFault(index)
	}
	w.runPayments()
	if w.merchant != nil {
		w.merchant.schedulePayments()
	}
	faultEnd, _ := load.GetLastFaultEnd()
	faultEnd += warmUpTime
	w.runUntil(faultEnd)
	if w.disruptionCount == 0 {
		t.Fatal("no fault took effect")
	}
	var last string
	for unsettled := w.findUnsettledCoin(faultEnd); unsettled != "" && w.now < faultEnd+settleTimeout; unsettled = w.findUnsettledCoin(faultEnd) {
		last = unsettled
		w.runUntil(w.now + 50*time.Millisecond)
	}
	if w.merchant != nil && w.merchant.contestedCount == 0 {
		t.Error("no payment of the merchant had a rival")
	}
	report := t.Logf
	if w.now-faultEnd > target {
		report = t.Errorf
	}
	report("%s: settled in %v, expected at most %v; the last was %s", load.Name, w.now-faultEnd, target, last)
	return w
}

func generateWorkload(seed int64) *workload.Workload {
	load := workload.Generate(seed)
	load.Hosts = max(load.Hosts, *minHostCount)
	return load
}

func TestGeneratedWorkloadsSettleWithinTheTarget(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSettleTime(t, generateWorkload(seed))
		})
	}
}

// Each of these seeds once missed the target for the cause that names it.
func TestKnownCausesOfLateRepairs(t *testing.T) {
	for cause, seed := range map[string]int64{
		"target lost during a job": 6, "notices beyond the amplification limit": 18, "timeout not reported": 116,
		"return of a quorum missed": 142, "refusal counted for each target": 226, "relay lost during a job": 318,
		"issuers lost during a job": 420, "fix lost with its target": 712, "poll request ignored": 766,
		"backoff of an unanswered fix": 2129, "notices lost while the primary was cut off": 35, "wait announced for an absent target": 156,
		"notices replaced before their answers": 59, "poll backoff kept after a notice": 460, "backoff for one silent issuer": 680,
		"notice in backoff when its server returned": 20062, "peer restarted between the passes of a set read": 584,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			load := workload.GenerateBasic(seed)
			// A merchant's traffic would change the timing that exposes cause.
			load.PayeeZipf = 0
			checkSettleTime(t, load)
		})
	}
}

// The timeouts of stopped relays once doubled those of a host's later parts.
func TestHostSettlesSoonAfterItsRelaysReturn(t *testing.T) {
	t.Parallel()
	checkSettleTime(t, generateWorkload(2201))
}

// A wallet starts while its primary is wiped, and a further recovery follows its repair there.
func TestWalletSubscribesOnceARepairGivesItAKeyCoin(t *testing.T) {
	t.Parallel()
	checkSettleTime(t, workload.Generate(4099))
}

// One coin without enough tickets once limited its owner's whole run to 16 coins a round trip.
func TestContestedMerchantSettlesWithinTheTarget(t *testing.T) {
	t.Parallel()
	load := workload.GenerateBasic(32)
	if !load.HasContestedMerchant() {
		t.Fatalf("%s has no contested merchant", load.Name)
	}
	checkSettleTime(t, load)
}

func TestRacesSettlesWithinTheTarget(t *testing.T) {
	t.Parallel()
	checkSettleTime(t, loadWorkload(t, "races"))
}

func loadWorkload(t *testing.T, name string) *workload.Workload {
	load, err := workload.Load("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return load
}

func TestContinentsSettleWithinTheTarget(t *testing.T) {
	t.Parallel()
	w := checkSettleTime(t, loadWorkload(t, "continents-tenth"))
	if latency := slices.Min(w.paymentLatencies); latency < 100*time.Millisecond {
		t.Errorf("a payment took %v, expected at least the 100ms to the second region", latency)
	}
	if w.natDropCount > 0 {
		t.Errorf("a NAT with a timeout of 30 s dropped %d datagrams, expected none", w.natDropCount)
	}
}

// The NAT drops the notices for most wallets, whose coins then wait for their next polls.
func TestShortNATTimeoutDelaysRepairsByAtMostOnePoll(t *testing.T) {
	t.Parallel()
	load := loadWorkload(t, "storm-tenth")
	load.NATTimeout = 2
	if w := checkSettleTimeWithin(t, load, load.GetSettleTarget()+wire.PollInterval); w.natDropCount == 0 {
		t.Error("the NAT dropped no datagram")
	}
}

func TestPhonesSettleWithinTheTarget(t *testing.T) {
	t.Parallel()
	load := loadWorkload(t, "phones-tenth")
	load.Sleep.AwakeDuration = 5
	w := checkSettleTime(t, load)
	if !slices.ContainsFunc(w.wallets, func(o *wallet) bool { return o.wokenAt > 0 && o.client == nil }) {
		t.Error("no wallet woke and was suspended again")
	}
}

func TestHostsSettleWithinTheTarget(t *testing.T) {
	t.Parallel()
	w := checkSettleTime(t, loadWorkload(t, "hosted-tenth"))
	if len(w.hosts) == 0 || w.requestCounts[wire.OpFix] == 0 {
		t.Errorf("%d hosts sent %d fixes, expected some", len(w.hosts), w.requestCounts[wire.OpFix])
	}
}

// The second reboot loses the subscriptions that the wallets made after the first, before the journals have them.
func TestWipeAfterTwoRebootsOfAllServersSettlesWithinTheTarget(t *testing.T) {
	t.Parallel()
	load := workload.GenerateBasic(1)
	load.Duration, load.Network = 7, workload.Network{RoundTrip: 4}
	var servers []int
	for server := range int(fleetSize) {
		servers = append(servers, server)
	}
	load.Faults = []workload.Fault{
		{At: 3, Kind: workload.Reboot, Servers: servers, Duration: 4},
		{At: 7.2, Kind: workload.Reboot, Servers: servers, Duration: 4},
		{At: 17.2, Kind: workload.Wipe, Servers: []int{7}},
	}
	checkSettleTime(t, load)
}

// In these workloads, payments need admission after an outage. Waiting for a queue then delayed the lost ballots.
func TestAdmissionWithoutAQueueDelaysNoRepair(t *testing.T) {
	for _, seed := range []int64{52020, 52066, 52122} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSettleTime(t, workload.Generate(seed))
		})
	}
}
