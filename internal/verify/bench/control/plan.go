package control

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

const (
	// SettleDuration lets the prelude's payers see their coins claimed, and new hosts subscribe.
	SettleDuration = 10 * time.Second
	// AuditorClientBit is set in the wire.Envelope.Client of the benchmark's own requests, which no network delays.
	AuditorClientBit = 1 << 31
)

// Plan is the configuration that all roles of a run share.
type Plan struct {
	Workload workload.Workload
	// Overrides holds the workload fields that flags replaced, with the file's values.
	Overrides map[string]float64
	// ServerHosts and BasePort are the arguments of Workload.DeriveFleet.
	ServerHosts []string
	BasePort    int
	// PlainServers run without a server role, and so without the workload's faults.
	PlainServers []int
	// HostAddresses has the host:port of each of the workload's hosts. They use TLS if HostsUseTLS.
	HostAddresses []string
	HostsUseTLS   bool
	// RelayAddresses has the host:port of each separate relay, for wallets over UDP and for its status over TCP.
	RelayAddresses []string
	ShardCount     int
	RepeatCount    int

	DisablePollSpread bool
	// IsRestoreWarm leaves a restored data directory in the page cache.
	IsRestoreWarm bool
	// SkipAudit omits PhaseAudit, so that the run cannot pass.
	SkipAudit bool
	// SkipIdle omits PhaseIdle.
	SkipIdle bool
	// PreludeWindow is the highest number of prelude payments in progress, over all shards.
	PreludeWindow int
	// HealTimeout bounds each wait of the final checks.
	HealTimeout time.Duration

	// RoleTimeout is the silence after which the run continues without a role. If it is 0, a failed role ends the run.
	RoleTimeout time.Duration

	// These roles write a CPU profile from the first fault for ProfileDuration.
	ProfiledServers, ProfiledShards, ProfiledHosts []int
	ProfileDuration                                time.Duration
}

// GetFleet returns the fleet of p.
func (p *Plan) GetFleet() (*fleet.Fleet, error) {
	return p.Workload.DeriveFleet(p.ServerHosts, p.BasePort)
}

// ResolveRelayAddress returns the IP address and port of the separate relay at index.
func (p *Plan) ResolveRelayAddress(index int) (netip.AddrPort, error) {
	address, err := net.ResolveUDPAddr("udp", p.RelayAddresses[index])
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), nil
}

// GetProfileWindow returns the times between which CPU profiles are taken.
func (p *Plan) GetProfileWindow() (start, end time.Duration) {
	firstFault, _ := p.Workload.GetFirstFaultTime()
	return firstFault.Duration(), min(firstFault.Duration()+p.ProfileDuration, p.Workload.Duration.Duration())
}

// HasSteadyPolls reports whether the run spends a whole period of polls on spreading the wallets' starts, or on
// counting the hosts' idle packets. A small run saves that time, and its polls come in a burst.
func (p *Plan) HasSteadyPolls() bool {
	const minWalletCount = 2000
	return p.Workload.Wallets >= minWalletCount
}

// GetPollSpread returns one period of polls if HasSteadyPolls, and otherwise 0.
func (p *Plan) GetPollSpread() time.Duration {
	if p.HasSteadyPolls() {
		return wire.PollInterval
	}
	return 0
}

// GetRoles returns the roles that must join.
func (p *Plan) GetRoles() []Role {
	var roles []Role
	for index := range fleet.ServerCount {
		if !slices.Contains(p.PlainServers, index) {
			roles = append(roles, Role{KindServer, index})
		}
	}
	for index := range p.ShardCount {
		roles = append(roles, Role{KindWallets, index})
	}
	for index := range p.Workload.Hosts {
		roles = append(roles, Role{KindHost, index})
	}
	for index := range p.Workload.CountRelays() {
		roles = append(roles, Role{KindRelay, index})
	}
	return roles
}

// Validate returns an error if p cannot run.
func (p *Plan) Validate() error {
	if err := p.Workload.Validate(); err != nil {
		return err
	}
	if p.ShardCount < 1 || p.ShardCount > p.Workload.Wallets/2 {
		return fmt.Errorf("%d shards, expected 1 to %d, half the wallets", p.ShardCount, p.Workload.Wallets/2)
	}
	if p.RepeatCount < 1 || p.PreludeWindow < 1 {
		return fmt.Errorf("repeat count %d and prelude window %d, expected at least 1 each", p.RepeatCount, p.PreludeWindow)
	}
	if len(p.HostAddresses) != p.Workload.Hosts {
		return fmt.Errorf("%d host addresses, expected %d, one for each of the workload's hosts",
			len(p.HostAddresses), p.Workload.Hosts)
	}
	if len(p.RelayAddresses) != p.Workload.CountRelays() {
		return fmt.Errorf("%d relay addresses, expected %d, which is %d for each server",
			len(p.RelayAddresses), p.Workload.CountRelays(), p.Workload.Relays)
	}
	for _, address := range slices.Concat(p.HostAddresses, p.RelayAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("host or relay address: %w", err)
		}
	}
	if p.RoleTimeout != 0 && p.RoleTimeout < 2*pingInterval {
		return fmt.Errorf("role timeout is %v, expected 0 or at least %v", p.RoleTimeout, 2*pingInterval)
	}
	for index, fault := range p.Workload.Faults {
		for _, server := range fault.Servers {
			if slices.Contains(p.PlainServers, server) {
				return fmt.Errorf("faults[%d] names server %d, which is a plain server", index, server)
			}
		}
	}
	_, err := p.GetFleet()
	return err
}

// Kind is the type of a Role.
type Kind string

// The kinds.
const (
	KindServer  Kind = "server"
	KindWallets Kind = "wallets"
	KindHost    Kind = "host"
	KindRelay   Kind = "relay"
)

// Role names one supervised server, one wallet shard, one host or one separate relay.
type Role struct {
	Kind  Kind
	Index int
}

func (r Role) String() string { return fmt.Sprintf("%s-%d", r.Kind, r.Index) }

// Phase is one step of a run. Every role finishes it before any starts the next.
type Phase struct {
	Name PhaseName
	// Repetition counts from 1, and is 0 before the first.
	Repetition int
	// Segment belongs to PhaseSnapshot and PhasePrelude.
	Segment workload.PreludeSegment
	// Progress is set while a role runs the phase.
	Progress *Progress
}

// PhaseName is the type of a Phase.
type PhaseName string

// The phases, in order.
const (
	// PhaseSeed writes the data directories.
	PhaseSeed PhaseName = "seed"
	// PhaseServe starts the servers and opens the wallets.
	PhaseServe PhaseName = "serve"
	// PhaseStartHosts starts the hosts, if the workload has any.
	PhaseStartHosts PhaseName = "start-hosts"
	PhaseSnapshot   PhaseName = "snapshot"
	PhasePrelude    PhaseName = "prelude"
	// PhaseIdle measures the traffic of hosts without payments, if the workload has hosts.
	PhaseIdle PhaseName = "idle"
	// PhaseReady waits until every wallet is subscribed.
	PhaseReady PhaseName = "ready"
	// PhaseLoad is the timed load and the faults. All roles start it at the same time.
	PhaseLoad PhaseName = "load"
	// PhaseHeal waits for payments and repairs, and wakes the offline wallets.
	PhaseHeal  PhaseName = "heal"
	PhaseAudit PhaseName = "audit"
	// PhaseReport yields each role's Result.
	PhaseReport PhaseName = "report"

	// PhaseReplace is run only by a server role that joins after PhaseServe, before the current phase.
	PhaseReplace PhaseName = "replace"
)

// GetPhases returns the phases of p in order.
func (p *Plan) GetPhases() []Phase {
	phases := []Phase{{Name: PhaseSeed}, {Name: PhaseServe}, {Name: PhaseStartHosts, Repetition: 1}}
	for repetition := 1; repetition <= p.RepeatCount; repetition++ {
		for _, segment := range p.Workload.GetPrelude() {
			phases = append(phases, Phase{Name: PhaseSnapshot, Repetition: repetition, Segment: segment}, Phase{Name: PhasePrelude, Repetition: repetition, Segment: segment})
		}
		for _, name := range []PhaseName{PhaseIdle, PhaseReady, PhaseLoad, PhaseHeal, PhaseAudit, PhaseReport} {
			phases = append(phases, Phase{Name: name, Repetition: repetition})
		}
	}
	return slices.DeleteFunc(phases, func(phase Phase) bool {
		needsHosts := phase.Name == PhaseStartHosts || phase.Name == PhaseIdle
		isSkipped := p.SkipAudit && phase.Name == PhaseAudit || p.SkipIdle && phase.Name == PhaseIdle
		return isSkipped || needsHosts && p.Workload.Hosts == 0
	})
}
