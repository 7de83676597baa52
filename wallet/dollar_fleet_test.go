package wallet_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"example.com/lodestone/internal/localfleet"
)

// stopDollarFleet ends the result of getDollarFleet, if a test has started it.
var stopDollarFleet = func() {}

// getDollarFleet returns a second running fleet, whose unit has 2 decimals. No test stops its servers.
var getDollarFleet = sync.OnceValue(func() *localfleet.Fleet {
	options := localfleet.Options{Unit: dollar}
	servers := must(localfleet.Create(filepath.Join(createDirectory(), "fleet"), options))
	stopDollarFleet = func() { _ = servers.Close() }
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	must(0, errors.Join(servers.Start(), servers.WaitUntilServing(ctx)))
	return servers
})
