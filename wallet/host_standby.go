package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/walletstore"
)

// fleetTrackers has, by the path of its fleet file, the latest *fleetwatch.Tracker of each host on PostgreSQL.
// So the last valid fleet outlasts a term.
var fleetTrackers sync.Map

// openHostAfterStandby is openHost on PostgreSQL. It checks the fleet file before it waits, and follows it meanwhile.
func openHostAfterStandby(ctx context.Context, config walletstore.Config) (*Host, error) {
	config.KeyCache = cmp.Or(config.KeyCache, &KeyCache{})
	key, err := walletstore.OpenHostKey(ctx, config)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(config.Directory, walletstore.FleetFileName)
	servers, err := loadFleetOrPrevious(path, key.GetFleetID())
	if err := errors.Join(err, key.Close()); err != nil {
		return nil, err
	}
	tracker := fleetwatch.NewTracker(path, servers, slog.Default(), func(*fleet.Fleet) {})
	fleetTrackers.Store(path, tracker)
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go tracker.WatchFile(watchContext)
	h, err := openHost(ctx, config)
	if err == nil {
		fleetTrackers.Store(path, h.follower.Tracker)
	}
	return h, err
}

// loadFleetOrPrevious is loadFleet, but replaces an unusable file by the fleet in fleetTrackers, if there is one.
func loadFleetOrPrevious(path string, expectedID fleet.ID) (*fleet.Fleet, error) {
	servers, err := loadFleet(path, expectedID)
	stored, hasPrevious := fleetTrackers.Load(path)
	if err == nil || !hasPrevious {
		return servers, err
	}
	previous := stored.(*fleetwatch.Tracker).GetFleet()
	if previous.ID != expectedID {
		return nil, err
	}
	slog.Warn("fleet file ignored; the last valid one stays in use, but a restart would fail", "error", err)
	return previous, nil
}

// loadInitialFleet returns the fleet with which h connects. It has the successions of the host's other daemons.
func (h *Host) loadInitialFleet() (*fleet.Fleet, error) {
	if !h.database.IsOnPostgres() {
		return loadFleet(h.fleetPath, h.database.FleetID)
	}
	shared, err := h.readSharedFleet()
	if err != nil {
		return nil, err
	}
	if shared != nil {
		if err := fleetwatch.StoreRestored(shared, filepath.Dir(h.fleetPath), ""); err != nil {
			return nil, fmt.Errorf("%w: store the fleet's successions: %w", ErrUnavailable, err)
		}
	}
	servers, err := loadFleetOrPrevious(h.fleetPath, h.database.FleetID)
	if err == nil && shared != nil && servers.CheckDescent(shared) != nil {
		return shared, nil // No retired key returns.
	}
	return servers, err
}
