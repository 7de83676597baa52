package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// FaultKind is the type of a Fault.
type FaultKind string

// The fault kinds. The package documentation defines them.
const (
	RestoreSnapshot FaultKind = "restore_snapshot"
	Kill            FaultKind = "kill"
	Reboot          FaultKind = "reboot"
	Pause           FaultKind = "pause"
	Partition       FaultKind = "partition"
	Wipe            FaultKind = "wipe"
	SlowDisk        FaultKind = "slow_disk"
	ClockSkew       FaultKind = "clock_skew"
	KillWallets     FaultKind = "kill_wallets"
	WalletsOnline   FaultKind = "wallets_online"
	KillRelays      FaultKind = "kill_relays"
	PauseRelays     FaultKind = "pause_relays"
)

// Fault is one scheduled failure.
type Fault struct {
	At           Seconds      `json:"at_s"`
	Kind         FaultKind    `json:"kind"`
	Servers      []int        `json:"servers,omitempty"`
	Duration     Seconds      `json:"duration_s,omitempty"`
	StaleChanges int          `json:"stale_changes,omitempty"`
	Delay        Milliseconds `json:"delay_ms,omitempty"`
	Skew         Seconds      `json:"skew_s,omitempty"`
	Fraction     float64      `json:"fraction,omitempty"`
	// ReadRate is in MiB a second, and WakeRate in wallets a second. 0 is unlimited.
	ReadRate   float64 `json:"read_mib_s,omitempty"`
	WakeRate   float64 `json:"rate_per_s,omitempty"`
	StartDelay Seconds `json:"down_s,omitempty"`
}

func (f Fault) validate() error {
	kinds := []FaultKind{
		RestoreSnapshot, Kill, Reboot, Pause, Partition, Wipe, SlowDisk, ClockSkew,
		KillWallets, WalletsOnline, KillRelays, PauseRelays,
	}
	if !slices.Contains(kinds, f.Kind) {
		return fmt.Errorf("kind is %q, expected one of %v", f.Kind, kinds)
	}
	hasFraction := f.Kind == KillWallets || f.Kind == WalletsOnline || f.IsRelayFault()
	problems := []error{
		checkRange("at_s", f.At, 0, maxSeconds),
		checkRange("duration_s", f.Duration, 0, maxSeconds),
		checkRange("stale_changes", f.StaleChanges, 0, math.MaxInt32),
		checkRange("delay_ms", f.Delay, 0, maxSeconds),
		checkRange("skew_s", f.Skew, -1e9, 1e9),
		checkRange("fraction", f.Fraction, 0, 1),
		checkRange("read_mib_s", f.ReadRate, 0, maxRate),
		checkRange("rate_per_s", f.WakeRate, 0, maxRate),
		checkRange("down_s", f.StartDelay, 0, maxSeconds),
		f.checkApplicable("read_mib_s", f.ReadRate != 0, f.Kind == RestoreSnapshot),
		f.checkApplicable("down_s", f.StartDelay != 0, f.Kind == RestoreSnapshot),
		f.checkApplicable("rate_per_s", f.WakeRate != 0, f.Kind == WalletsOnline),
		f.checkApplicable("servers", len(f.Servers) > 0, !hasFraction),
		f.checkApplicable("fraction", f.Fraction != 0, hasFraction),
		f.checkApplicable("stale_changes", f.StaleChanges != 0, f.Kind == RestoreSnapshot),
		f.checkApplicable("delay_ms", f.Delay != 0, f.Kind == SlowDisk),
		f.checkApplicable("skew_s", f.Skew != 0, f.Kind == ClockSkew),
	}
	if !hasFraction && len(f.Servers) == 0 {
		problems = append(problems, fmt.Errorf("kind %s needs servers", f.Kind))
	}
	for _, server := range f.Servers {
		problems = append(problems, checkRange("an index in servers", server, 0, coin.MaxServers-1))
	}
	return errors.Join(problems...)
}

func (f Fault) checkApplicable(field string, isSet, isApplicable bool) error {
	if isSet && !isApplicable {
		return fmt.Errorf("kind %s has no field %s", f.Kind, field)
	}
	return nil
}

// GetServerMask returns Servers with bit i for server i.
func (f Fault) GetServerMask() uint32 {
	mask := uint32(0)
	for _, server := range f.Servers {
		mask |= 1 << server
	}
	return mask
}

// LosesData reports whether f replaces or erases data directories.
func (f Fault) LosesData() bool { return f.Kind == RestoreSnapshot || f.Kind == Wipe }

// KillsServers reports whether f ends server processes.
func (f Fault) KillsServers() bool { return f.LosesData() || f.Kind == Kill || f.Kind == Reboot }

// GetEndTime returns the scheduled end of f, which is its start if it is permanent.
func (f Fault) GetEndTime() Seconds { return f.At + f.Duration + f.StartDelay }

// IsPermanent reports whether f lasts until the end of the final checks.
func (f Fault) IsPermanent() bool {
	return f.Duration == 0 && (f.Kind == ClockSkew || f.Kind == WalletsOnline || f.Kind == SlowDisk || f.IsRelayFault())
}

// GetFirstFaultTime returns the time of the first fault, and whether there is one.
func (w *Workload) GetFirstFaultTime() (Seconds, bool) {
	if len(w.Faults) == 0 {
		return 0, false
	}
	return slices.MinFunc(w.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) }).At, true
}

// GetQuietDuration returns the part of the timed load that precedes the first fault.
func (w *Workload) GetQuietDuration() time.Duration {
	if firstFault, hasFault := w.GetFirstFaultTime(); hasFault {
		return min(firstFault, w.Duration).Duration()
	}
	return w.Duration.Duration()
}

// Step is the part of a fault that an Event carries out.
type Step uint8

// The steps, in the order in which they run for one fault.
const (
	StepSnapshot Step = iota
	StepBegin
	StepEnd
)

// Event is one step of Faults[FaultIndex], at a time since the start of the timed load.
type Event struct {
	At         time.Duration
	Step       Step
	FaultIndex int
}

// GetEvents returns the steps of all faults in the order of their times.
func (w *Workload) GetEvents() []Event {
	var events []Event
	for index, fault := range w.Faults {
		if fault.Kind == RestoreSnapshot && w.getPreludeChanges(fault) < 0 {
			at := fault.At - Seconds(float64(fault.StaleChanges)/w.TransfersPerSecond)
			events = append(events, Event{at.Duration(), StepSnapshot, index})
		}
		events = append(events, Event{fault.At.Duration(), StepBegin, index})
		if !fault.IsPermanent() {
			events = append(events, Event{fault.GetEndTime().Duration(), StepEnd, index})
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Step, b.Step)) })
	return events
}

// PreludeSegment is the snapshot of Faults[FaultIndex], followed by Changes untimed ownership changes.
type PreludeSegment struct {
	FaultIndex int
	Changes    int
}

// GetPrelude returns the segments that put each snapshot StaleChanges before its
// fault, for the faults that come too early in the timed load.
func (w *Workload) GetPrelude() []PreludeSegment {
	var segments []PreludeSegment
	for index, fault := range w.Faults {
		if changes := w.getPreludeChanges(fault); fault.Kind == RestoreSnapshot && changes >= 0 {
			segments = append(segments, PreludeSegment{index, changes})
		}
	}
	slices.SortStableFunc(segments, func(a, b PreludeSegment) int { return b.Changes - a.Changes })
	for index := 1; index < len(segments); index++ {
		segments[index-1].Changes -= segments[index].Changes
	}
	return segments
}

// getPreludeChanges returns a negative count if the snapshot of fault falls inside the timed load.
func (w *Workload) getPreludeChanges(fault Fault) int {
	return fault.StaleChanges - int(float64(fault.At)*w.TransfersPerSecond)
}
