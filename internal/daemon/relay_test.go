package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
)

// waitForRelayExpiry waits until the server of options lists one relay with expiry, or none if that is zero.
func waitForRelayExpiry(t *testing.T, options daemon.Options, expiry time.Time) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		relays := waitForState(t, options, monitor.StateIncarnation).Node.Relays
		if len(relays) == 0 && expiry.IsZero() || len(relays) == 1 && relays[0].Expiry.Equal(expiry) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the server lists the relays %+v, expected the expiry %v", relays, expiry)
		}
	}
}

func TestServerDropsARelayAtItsExpiryAndAcceptsTheRenewal(t *testing.T) {
	options, key := createFleet(t)[3], fleet.GenerateRelayKey()
	var clockLead atomic.Int64
	options.WallClock = func() time.Time { return time.Now().Add(time.Duration(clockLead.Load())) }
	startServer(t, options)
	port, err := localfleet.ReservePorts()
	requireNoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	relay, err := fleet.ParseRelay(address, address, fleet.GetPublicKey(key))
	requireNoError(t, err)
	var stored atomic.Pointer[fleet.RelayCertificate]
	certify := func(signedAt time.Time, lifetime time.Duration) time.Time {
		certificate, err := options.Fleet.CertifyRelay(relay, options.Identity, signedAt, lifetime)
		requireNoError(t, err)
		stored.Store(certificate)
		return certificate.Expiry
	}
	relayOptions := daemon.RelayOptions{
		Fleet: options.Fleet, Key: key,
		LoadCertificate: func() (*fleet.RelayCertificate, error) { return stored.Load(), nil },
	}
	certify(time.Now().Add(-2*time.Hour), time.Hour)
	if err := daemon.RunRelay(t.Context(), relayOptions); !errors.Is(err, fleet.ErrInvalid) {
		t.Fatalf("an expired certificate gave %v, expected %v", err, fleet.ErrInvalid)
	}

	expiry := certify(time.Now(), time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- daemon.RunRelay(ctx, relayOptions) }()
	defer func() {
		cancel()
		requireNoError(t, <-result)
	}()
	waitForRelayExpiry(t, options, expiry)
	clockLead.Store(int64(2 * time.Hour))
	waitForRelayExpiry(t, options, time.Time{})
	waitForRelayExpiry(t, options, certify(time.Now(), 3*time.Hour))
}
