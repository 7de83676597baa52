package walletnet

import (
	"log/slog"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
)

// successionTimeout is the longest that a call waits for successions that are being downloaded.
const successionTimeout = 2 * time.Second

// Follower keeps the fleet of a wallet process current, from its file and from the servers.
type Follower struct {
	*fleetwatch.Tracker
	*fleetwatch.Fetcher
}

// NewFollower returns a Follower of servers that calls apply with each later fleet. path is the fleet's file, or empty.
func NewFollower(path string, servers *fleet.Fleet, apply func(*fleet.Fleet) error) *Follower {
	tracker := fleetwatch.NewTracker(path, servers, slog.Default(), func(next *fleet.Fleet) {
		if err := apply(next); err != nil {
			slog.Warn("the new fleet file is not in use; open the wallet again", "error", err)
		}
	})
	return &Follower{tracker, fleetwatch.NewFetcher(tracker)}
}

// AwaitFleet is GetFleet after the successions that servers have reported are downloaded.
func (f *Follower) AwaitFleet() *fleet.Fleet {
	f.WaitIdle(successionTimeout)
	return f.GetFleet()
}

// Close ends the downloads. It first waits for them, so that a short-lived process stores what it has heard of.
func (f *Follower) Close() {
	f.WaitIdle(successionTimeout)
	f.Fetcher.Close()
}
