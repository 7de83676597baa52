package monitor

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
)

// ReturnDuration is how long after its return a server that lacks records, or still gains them, counts as behind.
// Later, transfers in progress explain a difference that does not last.
const ReturnDuration = 15 * time.Second

// maxSnapshotAge is the threshold of the alert LodestoneSnapshotsFailing.
const maxSnapshotAge = 24 * time.Hour

// ServerSummary is one row of a FleetStatus.
type ServerSummary struct {
	Server        int    `json:"server"`
	Address       string `json:"address"`
	StatusAddress string `json:"status_address"`
	State         State  `json:"state"`
	// Error says why State is StateUnreachable.
	Error   string `json:"error,omitempty"`
	Version string `json:"version"`
	Epoch   string `json:"epoch"`
	// WireVersion is 0 if it is unknown or below 3.
	WireVersion int `json:"wire_version,omitempty"`
	// FleetSequence is the sequence number of the server's fleet file.
	FleetSequence int `json:"fleet_sequence,omitempty"`
	// CatchUpProgress runs from 0 to 1 in StateCatchUp.
	CatchUpProgress float64 `json:"catch_up_progress"`
	Coins           int     `json:"coins"`
	// FracturedCoins are those whose record the server holds without an AN. In
	// StateUnreachable, it and FencedCoins are the last values that a Sampler saw.
	FracturedCoins int     `json:"fractured_coins"`
	FencedCoins    int     `json:"fenced_coins"`
	LivePeers      int     `json:"live_peers"`
	UptimeSeconds  float64 `json:"uptime_seconds"`
	// RollbackConflicts counts the coins for which this process found a peer with a conflicting record.
	RollbackConflicts uint64 `json:"rollback_conflicts,omitempty"`
	// HasConflict means that the latest of them persists.
	HasConflict bool `json:"has_conflict,omitempty"`
	// HadForeignDisk means that this process discarded data that had run in another copy of the fleet.
	HadForeignDisk bool `json:"had_foreign_disk,omitempty"`
	// MigrationWait is empty unless the migration of an earlier release's data waits, for MigrationServers.
	MigrationWait    votes.Wait `json:"migration_wait,omitempty"`
	MigrationServers []int      `json:"migration_servers,omitempty"`
	// AddressError says why peers cannot connect to the server's published addresses.
	AddressError string `json:"address_error,omitempty"`
	// UnservedIPs holds the addresses of the server's host name that its machine lacks.
	UnservedIPs []netip.Addr `json:"unserved_ips,omitempty"`
	// DuplicateHosts holds the IP addresses of the processes with the server's identity, if any server sees several.
	DuplicateHosts []string `json:"duplicate_hosts,omitempty"`
	// IsBehind means that the server has yet to learn of transfers that it missed.
	IsBehind bool `json:"is_behind,omitempty"`
	// IsStoreDamaged and IsCheckpointFailing are those of the server's Status.
	IsStoreDamaged      bool `json:"is_store_damaged,omitempty"`
	IsCheckpointFailing bool `json:"is_checkpoint_failing,omitempty"`
	// Relays describes the separate relays of the server, the linked ones first.
	Relays []RelaySummary `json:"relays,omitempty"`

	acceptedFixes            uint64
	generationSum, voteCount int64
	hasJustReturned          bool
	hasOldSnapshot           bool
	isSnapshotFailing        bool
	// isConnecting means that any lack of LivePeers is too recent to report.
	isConnecting bool
}

// FleetStatus is the state of every server at one moment.
type FleetStatus struct {
	Fleet        string    `json:"fleet"`
	Sequence     int       `json:"sequence,omitempty"`
	Time         time.Time `json:"time"`
	ServingCount int       `json:"serving_count"`
	Quorum       int       `json:"quorum"`
	// IsComplete means that every server's coins were counted. Otherwise the counts of coins are lower bounds.
	IsComplete bool `json:"is_complete"`
	// FracturedCoins and FencedCoins count a coin once, on however many servers it is fractured or fenced.
	FracturedCoins int `json:"fractured_coins"`
	FencedCoins    int `json:"fenced_coins"`
	// SafeANCount is the number of ANs of which a quorum outlasts the most rollbacks that a fleet allows.
	SafeANCount int `json:"safe_an_count"`
	// AtRiskCoins have fewer than SafeANCount ANs. AtRiskCoinIDs holds the lowest 100 of them.
	// Only their repair may be slower: an owner proves its coin to a server that has the record and no AN.
	AtRiskCoins   int      `json:"at_risk_coins"`
	AtRiskCoinIDs []uint32 `json:"at_risk_coin_ids,omitempty"`
	// FewestANs is the lowest number of servers that are not known to lack a coin's AN.
	FewestANs int `json:"fewest_ans"`
	// HealRate, in ANs a second, covers the serving servers. It is 0 unless wallets are repairing.
	// It gives no finish time, because no server knows which fractured coins have an online owner.
	HealRate float64 `json:"heal_rate,omitempty"`
	// Problems is empty in a healthy fleet. The critical ones come first.
	Problems []Problem       `json:"problems"`
	Servers  []ServerSummary `json:"servers"`
}

// FetchSummaries asks every server of description at once. A server that has
// not answered within timeout of the lookup of its name is StateUnreachable.
func FetchSummaries(ctx context.Context, description *fleet.Fleet, timeout time.Duration) []ServerSummary {
	summaries, duplicates := make([]ServerSummary, len(description.Servers)), make([]map[int][]string, len(description.Servers))
	var requests sync.WaitGroup
	for index, server := range description.Servers {
		summaries[index] = ServerSummary{Server: index, Address: server.Address, StatusAddress: server.StatusAddress, State: StateUnreachable}
		requests.Go(func() {
			ctx, cancel := startTimeout(ctx, server.StatusAddress, timeout)
			defer cancel()
			duplicates[index] = summaries[index].fetch(ctx, formatFleetID(description))
		})
	}
	requests.Wait()
	for _, observed := range duplicates {
		for index := range summaries {
			if hosts := observed[index]; len(hosts) > 0 {
				summaries[index].DuplicateHosts = hosts
			}
		}
	}
	markServersBehind(summaries)
	return summaries
}

// ListServers returns the indexes of the servers that satisfy isListed.
func (r *FleetStatus) ListServers(isListed func(ServerSummary) bool) (indexes []int) {
	for _, server := range r.Servers {
		if isListed(server) {
			indexes = append(indexes, server.Server)
		}
	}
	return indexes
}

// ListServersBehind returns the indexes of the servers with IsBehind.
func (r *FleetStatus) ListServersBehind() []int {
	return r.ListServers(func(server ServerSummary) bool { return server.IsBehind })
}

// fetch fills s from its server's status, and returns that status's DuplicateHosts.
func (s *ServerSummary) fetch(ctx context.Context, fleetID string) map[int][]string {
	status, err := FetchStatus(ctx, s.StatusAddress)
	switch {
	case err != nil:
		s.Error = describeNetworkError(err)
	case status.Fleet != fleetID || status.Server != s.Server:
		s.Error = fmt.Sprintf("answered as server %d of fleet %.32q", status.Server, status.Fleet)
	case !slices.Contains(statusStates, status.State):
		s.Error = fmt.Sprintf("unknown state %.32q", status.State)
	default:
		node := &status.Node
		s.WireVersion, s.FleetSequence = status.WireVersion, status.FleetSequence
		s.generationSum, s.voteCount = node.Coins.GenerationSum, int64(node.Coins.Votes)
		s.UnservedIPs, s.Relays = status.UnservedIPs, status.listRelays()
		s.IsStoreDamaged, s.IsCheckpointFailing = status.IsStoreDamaged, status.IsCheckpointFailing
		s.isSnapshotFailing = status.IsSnapshotFailing
		s.hasOldSnapshot = status.SnapshotAgeSeconds != nil && *status.SnapshotAgeSeconds > maxSnapshotAge.Seconds()
		s.hasJustReturned = status.ContactSeconds < ReturnDuration.Seconds()
		s.State, s.Version, s.UptimeSeconds, s.AddressError = status.State, status.Version, status.UptimeSeconds, status.AddressError
		s.Epoch, s.LivePeers = fmt.Sprintf("%016x", node.Epoch), node.LivePeers.Len()
		s.Coins, s.FracturedCoins, s.FencedCoins = node.Coins.Coins, node.Coins.WithoutNumber, node.Coins.Fenced
		s.CatchUpProgress, s.acceptedFixes = status.getCatchUpProgress(), node.Counters.FixResults[replica.ResultPass]
		s.RollbackConflicts, s.HasConflict = node.Counters.RollbackConflicts, node.HasConflict
		s.HadForeignDisk = node.DiscardCause == membership.DiscardForeign
		s.MigrationWait = node.Migration.Wait
		for server := range node.Migration.Servers.Members() {
			s.MigrationServers = append(s.MigrationServers, int(server))
		}
		return status.DuplicateHosts
	}
	return nil
}

func (r *Status) getCatchUpProgress() float64 {
	if r.State == StateServing {
		return 1
	}
	return float64(r.Node.ComparedBlocks) / float64(max(r.Node.TotalBlocks, 1))
}
