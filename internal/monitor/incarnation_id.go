package monitor

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/replica"
)

// IncarnationID is the ID of an incarnation. Its text is hexadecimal, as in a server's log.
type IncarnationID uint64

// MarshalText returns 16 hexadecimal digits.
func (id IncarnationID) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%016x", uint64(id)), nil
}

// UnmarshalText decodes the result of MarshalText.
func (id *IncarnationID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("incarnation ID is %.40q, expected 16 hexadecimal digits", text)
	}
	*id = IncarnationID(value)
	return nil
}

// SetLatestIncarnations fills r.LatestIncarnations from set.
func (r *Status) SetLatestIncarnations(set replica.IncarnationSet) {
	r.LatestIncarnations = map[int][]IncarnationID{}
	for server, ids := range set.ListLatestIDs() {
		for _, id := range ids {
			r.LatestIncarnations[server] = append(r.LatestIncarnations[server], IncarnationID(id))
		}
	}
}

// FetchLatestIncarnations returns the latest IDs of server that any of its peers reports, and the number of peers
// that answered within timeout. One peer's word suffices, because none can name an ID that is not yet drawn.
func FetchLatestIncarnations(
	ctx context.Context, description *fleet.Fleet, server int, timeout time.Duration,
) (ids []IncarnationID, peerCount int) {
	statuses := make([]*Status, len(description.Servers))
	var requests sync.WaitGroup
	for index, peer := range description.Servers {
		if index != server {
			requests.Go(func() {
				ctx, cancel := startTimeout(ctx, peer.StatusAddress, timeout)
				defer cancel()
				statuses[index], _ = FetchStatus(ctx, peer.StatusAddress) // peerCount shows a failure.
			})
		}
	}
	requests.Wait()
	for _, status := range statuses {
		if status != nil && status.Fleet == formatFleetID(description) && status.LatestIncarnations != nil {
			ids = append(ids, status.LatestIncarnations[server]...)
			peerCount++
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), peerCount
}
