package checker

import (
	"encoding/json"
	"fmt"
	"slices"
)

// faultStartMargin is how long after its scheduled time a fault is taken to be in effect.
const faultStartMargin = second

// fault is one entry of the workload's fault schedule.
type fault struct {
	Kind            string
	Servers         []int
	AtSeconds       float64 `json:"at_s"`
	DurationSeconds float64 `json:"duration_s"`
	DownSeconds     float64 `json:"down_s"`
}

func parseFaults(workload json.RawMessage) ([]fault, error) {
	var parsed struct{ Faults []fault }
	if err := json.Unmarshal(workload, &parsed); err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	for _, f := range parsed.Faults {
		if slices.ContainsFunc(f.Servers, isInvalidServer) {
			return nil, fmt.Errorf("a fault has the servers %v, expected 0 to %d", f.Servers, ServerCount-1)
		}
	}
	return parsed.Faults, nil
}

type interval struct{ start, end Microseconds }

// outageLists holds the intervals in which no transfer or fix can finish, and those in which no wallet can read a
// finished transfer from quorumSize records.
type outageLists struct{ ofProgress, ofRecords []interval }

// findOutages returns the maximal intervals in which faults leave fewer than requiredCount servers reachable.
func findOutages(faults []fault, loadStart Microseconds, requiredCount int) (outages []interval) {
	intervals := make([]interval, len(faults))
	var boundaries []Microseconds
	for index, f := range faults {
		if slices.Contains([]string{"kill", "reboot", "wipe", "restore_snapshot", "pause", "partition"}, f.Kind) {
			start := loadStart + Microseconds(f.AtSeconds*float64(second))
			end := start + Microseconds((f.DurationSeconds+f.DownSeconds)*float64(second))
			intervals[index] = interval{start + faultStartMargin, end}
			boundaries = append(boundaries, intervals[index].start, intervals[index].end)
		}
	}
	slices.Sort(boundaries)
	for index := 1; index < len(boundaries); index++ {
		start, end := boundaries[index-1], boundaries[index]
		var unreachable ServerSet
		for faultIndex, active := range intervals {
			if active.start <= start && start < active.end {
				for _, server := range faults[faultIndex].Servers {
					unreachable.setMember(server, true)
				}
			}
		}
		switch last := len(outages) - 1; {
		case ServerCount-unreachable.countMembers() >= requiredCount:
		case last >= 0 && outages[last].end == start:
			outages[last].end = end
		default:
			outages = append(outages, interval{start, end})
		}
	}
	return outages
}

func isWithinOutage(outages []interval, start, end Microseconds) bool {
	return slices.ContainsFunc(outages, func(outage interval) bool {
		return outage.start <= start && end < outage.end
	})
}

// checkOutage checks that the save or accepted fix e, first sent at sentAt, did not happen entirely within an outage.
// mayBeEarlier means that the transfer may have finished before sentAt.
func (c *Checker) checkOutage(e *Event, id uint32, sentAt Microseconds, mayBeEarlier bool) {
	outages := c.outages.Load().ofProgress
	if mayBeEarlier {
		outages = c.outages.Load().ofRecords
	}
	if len(outages) > 0 && c.isViolated(RuleProgressDuringOutage, !isWithinOutage(outages, sentAt, e.Time)) {
		c.addViolation(RuleProgressDuringOutage, e.Time,
			"wallet %d saved or fixed coin %d, first sent at t=%d, with too few servers reachable",
			e.Wallet, id, sentAt)
	}
}
