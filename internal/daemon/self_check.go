package daemon

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestone/internal/monitor"
)

const (
	// selfCheckInterval is the time between checks while the server has a problem or its state changes.
	selfCheckInterval = 2 * time.Second
	// steadySelfCheckInterval applies otherwise.
	steadySelfCheckInterval = time.Minute
	// datagramTimeout is how long after the peers' answers their datagrams may arrive.
	datagramTimeout = 2 * time.Second
)

// selfCheckTrigger is the part of a status whose change makes a check due.
type selfCheckTrigger struct {
	state          monitor.State
	incarnations   uint32
	connectedPeers int
}

// runSelfChecks asks peers how they see this server, stores the answer in
// p.selfCheck, and logs each problem when it begins and ends. It returns when ctx ends.
func (p *process) runSelfChecks(ctx context.Context) {
	var checkedAt time.Time
	var checkedTrigger selfCheckTrigger
	var isUnreachable bool
	var duplicates map[int][]string
	for ticks := time.Tick(selfCheckInterval); waitForValue(ctx, ticks); {
		status := p.buildStatus()
		trigger := selfCheckTrigger{status.State, status.Node.Incarnations, status.ConnectedPeers}
		hasProblem := isUnreachable || len(duplicates) > 0
		if status.State != monitor.StateLoading && (hasProblem || trigger != checkedTrigger || time.Since(checkedAt) >= steadySelfCheckInterval) {
			p.selfCheck.Store(p.requestProbes(ctx))
			checkedAt, checkedTrigger, status = time.Now(), trigger, p.buildStatus()
		}

		if status.AddressError != "" && !isUnreachable {
			p.Logger.Error("this server is unreachable at its published address; check the fleet file, DNS, the firewall and --listen-host", "error", status.AddressError)
		} else if status.AddressError == "" && isUnreachable && ctx.Err() == nil {
			p.Logger.Info("no peer reports this server as unreachable any more")
		}
		for server, hosts := range status.DuplicateHosts {
			if duplicates[server] == nil {
				p.Logger.Error("several processes run with one server's identity; stop all but one", "duplicate_server", server, "hosts", hosts)
			}
		}
		isUnreachable, duplicates = status.AddressError != "", status.DuplicateHosts
	}
}

// requestProbes returns the peers' probes of this server, with an AddressError also if only UDP fails.
func (p *process) requestProbes(ctx context.Context) *monitor.Probe {
	description, wallets := p.tracker.GetFleet(), p.running.Load().wallets
	initialCount := wallets.GetStats().DatagramsReceived
	probe := monitor.RequestProbes(ctx, description, int(p.self))
	if probe.Fleet == "" || probe.AddressError != "" {
		return probe
	}
	isSilent := func() bool { return wallets.GetStats().DatagramsReceived == initialCount }
	if isSilent() && waitForValue(ctx, time.After(datagramTimeout)) && isSilent() {
		probe.AddressError = fmt.Sprintf("no UDP datagram arrives at %s, although TCP connects", description.Servers[p.self].Address)
	}
	return probe
}
