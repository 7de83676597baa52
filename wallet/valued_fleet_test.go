package wallet_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
)

// stopValuedFleet ends the result of valuedFleet, if a test has started it.
var stopValuedFleet = func() {}

// valuedFleet returns a second running fleet, whose unit has 2 decimals. No test stops its servers.
var valuedFleet = sync.OnceValue(func() *localfleet.Fleet {
	options := localfleet.Options{Unit: fleet.Unit{Name: "USD", Decimals: 2}}
	servers := must(localfleet.Create(filepath.Join(createDirectory(), "fleet"), options))
	stopValuedFleet = func() { _ = servers.Close() }
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	must(0, errors.Join(servers.Start(), servers.WaitUntilServing(ctx)))
	return servers
})
