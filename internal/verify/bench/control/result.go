package control

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/checker"
)

// SampleInterval is the time between two elements of a ShardResult series.
const SampleInterval = 100 * time.Millisecond

// Result is what one role measured in one repetition. Every time counts from the start of the load.
type Result struct {
	Role    Role
	Machine Machine
	// CPUTime covers the timed load; PeakRSSBytes covers the life of the processes.
	CPUTime      time.Duration
	PeakRSSBytes int64
	// StealShare is the share of the machine's CPU time that its hypervisor withheld during the load.
	StealShare float64
	Server     *ServerResult
	Shard      *ShardResult
	Host       *HostResult
	Relay      *RelayResult
}

// RelayResult is the part of a Result that only a separate relay has. It covers the timed load.
type RelayResult struct {
	Polls, ForwardedFixes uint64
	// FaultCount counts the kills and pauses.
	FaultCount int
}

// HostResult is the part of a Result that only a host has.
type HostResult struct {
	// StartDurations has, for each process of the run so far, the time until it answered through HTTP.
	StartDurations []time.Duration
	KillCount      int
}

// ServerResult is the part of a Result that only a server has.
type ServerResult struct {
	Starts    []ProcessStart
	Installs  []Installs
	DiskBytes int64
	// Counters is the sum over the server's processes since the start of the load. No check uses it.
	Counters server.Counters
	// HostCounts is the traffic of the hosts with this server. Only a workload with hosts sets it.
	HostCounts Counts
}

// Installs is the coins whose fixes a server reports to have synced by At, when it also served.
type Installs struct {
	At       time.Duration
	Versions []coin.Version
}

// ProcessStart is one restart of a server.
type ProcessStart struct {
	// ServingAt is 0 if the process never served.
	At, ServingAt time.Duration
	// LoadedAt is when the whole coin table was in memory, or 0.
	LoadedAt time.Duration
	// IsAfterDataLoss marks the first start after a restore or a wipe.
	IsAfterDataLoss bool
}

// Payment is one payment of the timed load.
type Payment struct {
	// PresentedAt is when the payee got the offers, and SavedAt when it had saved all. Each is 0 if that never happened.
	// With hosts, only a sample of the payments has PresentedAt and AnsweredBy.
	Arrival, PresentedAt, SavedAt time.Duration
	CoinCount                     int
	// IsContested marks a payment with a simultaneous rival, which may fail.
	IsContested bool
	// IsRetried marks a payment whose request had to be repeated after a host's error.
	IsRetried bool
	// AnsweredBy holds the restored or wiped servers that answered for every coin in time.
	AnsweredBy checker.ServerSet
}

// RequestTime is when a wallet first sent a request, and when it had the answer.
type RequestTime struct{ SentAt, AnsweredAt time.Duration }

// Counts are totals from the wallets' record.
type Counts struct {
	Requests, QuietPolls          int64
	Datagrams, StreamMessages     int64
	Connections                   int64
	TicketsIssued, TicketsExpired int64
	SkippedPayments, LateRivals   int64
	// NATDrops counts the datagrams that came after nat_timeout_s.
	NATDrops int64
	// Suspensions counts the wallets that were suspended after a wake, and FaultWakes those that faults woke.
	Suspensions, FaultWakes int64
	// IdlePackets were sent and received in IdleWalletHours of running without payments or faults.
	IdlePackets     int64
	IdleWalletHours float64
}

// ShardResult is the part of a Result that only a wallet shard has.
type ShardResult struct {
	Findings  checker.Findings
	Fractures fracture.Fractures
	Payments  []Payment
	// LoadStart is the start of the load on the shard's wall clock.
	LoadStart time.Time
	// TicketRequests and Fixes hold the answered requests of repairs.
	TicketRequests, Fixes []RequestTime
	// NoticeTimes holds, per online wallet, when it learnt of the last recovery after a loss of data.
	NoticeTimes []time.Duration
	// FinalWakeAt is when the final checks woke the offline wallets, or 0.
	FinalWakeAt time.Duration
	// FaultWakeEnd is when a fault last woke a wallet, or 0.
	FaultWakeEnd time.Duration
	// HostErrors counts the hosts' failed responses to payments, by route and error code.
	HostErrors map[string]int64
	// Samples has one element per SampleInterval.
	Samples []Sample
	Counts  Counts
}

// Sample is the state of a wallet shard at one time.
type Sample struct {
	// FracturedOnline and FracturedOffline count the fractured coins of online and of offline wallets.
	FracturedOnline, FracturedOffline int
	// RepairRequests counts the requests since the start of the load, other than votes, polls and checks of sent coins.
	RepairRequests int64
	// Fixes counts the fixes that wallets have sealed since the start of the load.
	Fixes int64
	// Collections counts the garbage collections that ended since the previous Sample.
	Collections int
	// CPUShare is the share of its threads' time that the shard used since the previous Sample.
	CPUShare float64
	// BusyShare is the share of its cores' time that all processes used since the previous Sample.
	BusyShare float64
	// Lag is the longest that a message or a timer was overdue since the previous Sample.
	Lag time.Duration
}
