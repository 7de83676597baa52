package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/serverdir"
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
	waitForRelayExpiry(t, options, certify(time.Now(), 90*time.Minute)) // The open link carries this renewal.
	clockLead.Store(int64(2 * time.Hour))
	waitForRelayExpiry(t, options, time.Time{})
	waitForRelayExpiry(t, options, certify(time.Now(), 3*time.Hour))
}

// buildRelayOptions returns a relay of the server of options.
func buildRelayOptions(t *testing.T, options daemon.Options) (daemon.RelayOptions, fleet.Relay) {
	port, err := localfleet.ReservePorts()
	requireNoError(t, err)
	address, key := fmt.Sprint("127.0.0.1:", port), fleet.GenerateRelayKey()
	relay, err := fleet.ParseRelay(address, address, fleet.GetPublicKey(key))
	requireNoError(t, err)
	certificate, err := options.Fleet.CertifyRelay(relay, options.Identity, time.Now(), time.Hour)
	requireNoError(t, err)
	return daemon.RelayOptions{
		Fleet: options.Fleet, Key: key, LoadCertificate: func() (*fleet.RelayCertificate, error) { return certificate, nil },
	}, relay
}

func waitForRelayStates(t *testing.T, options daemon.Options, expected ...string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		status := waitForState(t, options, monitor.StateIncarnation)
		actual := slices.Repeat([]string{"linked"}, len(status.Node.Relays))
		for _, relay := range status.DisconnectedRelays {
			actual = append(actual, relay.GetState())
		}
		if slices.Equal(actual, expected) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the server's relays are %q, expected %q", actual, expected)
		}
	}
}

func TestServerReportsARelayUntilItsOrderlyStop(t *testing.T) {
	options := createFleet(t)[3]
	options.Directory = t.TempDir()
	var clockLead atomic.Int64
	options.WallClock = func() time.Time { return time.Now().Add(time.Duration(clockLead.Load())) }
	startServer(t, options)
	relayOptions, relay := buildRelayOptions(t, options)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- daemon.RunRelay(ctx, relayOptions) }()
	waitForRelayStates(t, options, "linked")
	clockLead.Store(int64(2 * time.Hour))
	waitForRelayStates(t, options, "disconnected")
	clockLead.Store(0)
	waitForRelayStates(t, options, "linked")
	requireNoError(t, serverdir.RevokeRelay(options.Directory, relay))
	waitForRelayStates(t, options, "revoked")
	requireNoError(t, os.Remove(serverdir.GetRevocationPath(options.Directory, relay.Key)))
	waitForRelayStates(t, options, "linked")
	cancel()
	requireNoError(t, <-result)
	waitForRelayStates(t, options)
}
