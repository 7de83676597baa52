package fleetwatch

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func replaceMintKey(t *testing.T, current *fleet.Fleet, secrets *fleet.Secrets) *fleet.Fleet {
	proposal, err := current.ProposeMintKey(fleet.GetPublicKey(fleet.GenerateMintKey()))
	requireNoError(t, err)
	for _, key := range secrets.OperatorKeys {
		signed, err := current.SignAsOperator(proposal, key)
		requireNoError(t, err)
		requireNoError(t, proposal.AddSignatures(signed))
	}
	successor, err := current.Apply(proposal)
	requireNoError(t, err)
	return successor
}

func TestTrackerStoresSuccessionsAndNeverGoesBack(t *testing.T) {
	first, secrets := generateFleet(t)
	second, path := replaceMintKey(t, first, secrets), filepath.Join(t.TempDir(), "fleet.toml")
	rival := replaceMintKey(t, replaceMintKey(t, first, secrets), secrets)
	encodeMoved := func(original *fleet.Fleet) []byte {
		return bytes.Replace(original.Encode(), []byte("127.0.0.1:20000"), []byte("127.0.0.2:20000"), 1)
	}
	tracker := NewTracker(path, first, slog.New(slog.DiscardHandler), func(*fleet.Fleet) {})
	requireNoError(t, os.WriteFile(path, encodeMoved(first), 0o600))
	requireNoError(t, tracker.AdoptSuccession(second.GetSuccession(1).Encode()))
	if stored, _ := os.ReadFile(path); !bytes.Equal(stored, encodeMoved(second)) {
		t.Fatalf("stored file is\n%s\nexpected the successor with the edited address", stored)
	}
	if err := tracker.AdoptSuccession(rival.GetSuccession(1).Encode()); !errors.Is(err, fleet.ErrFork) {
		t.Errorf("a second successor gave error %v, expected ErrFork", err)
	}
	for _, ignored := range []*fleet.Fleet{first, rival} {
		requireNoError(t, os.WriteFile(path, ignored.Encode(), 0o600))
		if tracker.reloadFile(); !bytes.Equal(tracker.GetFleet().Encode(), encodeMoved(second)) {
			t.Fatalf("a file with sequence %d that lacks the succession took effect", ignored.GetSequence())
		}
	}
}

func TestFetcherPassesServersThatStallOrLie(t *testing.T) {
	first, secrets := generateFleet(t)
	latest := replaceMintKey(t, replaceMintKey(t, first, secrets), secrets)
	var forgeryCount atomic.Int32
	sources := []func(sequence int) []byte{
		func(int) []byte {
			forgeryCount.Add(1)
			return bytes.Replace(latest.GetSuccession(2).Encode(), []byte("sequence = 2"), []byte("sequence = 1"), 1)
		},
		func(int) []byte { <-t.Context().Done(); return nil },
		func(int) []byte { return nil },
		func(sequence int) []byte { return latest.GetSuccession(sequence).Encode() },
	}
	for index, source := range sources {
		listener, err := transport.Listen("127.0.0.1:0", transport.ListenerOptions{GetSuccession: source})
		requireNoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listener.Start(func([]wire.Packet) {})
		first.Servers[index].Address = listener.GetAddress()
	}
	tracker := NewTracker("", first, slog.New(slog.DiscardHandler), func(*fleet.Fleet) {})
	fetcher := NewFetcher(tracker)
	defer fetcher.Close()
	for range 3 {
		fetcher.NoteSequence(0, fleet.MaxSequence)
		fetcher.WaitIdle(time.Minute)
	}
	if forgeryCount.Load() != 1 || tracker.GetFleet() != first {
		t.Fatalf("%d downloads from a lying server gave sequence %d, expected 1 and 0", forgeryCount.Load(), tracker.GetFleet().GetSequence())
	}
	for server := range coin.ServerIndex(len(sources)) {
		fetcher.NoteSequence(server, 2)
	}
	if fetcher.WaitIdle(fetchTimeout - time.Second); !tracker.GetFleet().MintKey.Equal(latest.MintKey) {
		t.Fatalf("sequence is %d, expected 2 before the stalled download times out", tracker.GetFleet().GetSequence())
	}
}

func TestRestartKeepsAdoptedSuccessions(t *testing.T) {
	first, secrets := generateFleet(t)
	second, rival := replaceMintKey(t, first, secrets), replaceMintKey(t, first, secrets)
	third := replaceMintKey(t, second, secrets)
	other, _ := generateFleet(t)
	for source, adopt := range map[string]func(tracker *Tracker){
		"a peer": func(tracker *Tracker) { requireNoError(t, tracker.AdoptSuccession(second.GetSuccession(1).Encode())) },
		"the running process's file": func(tracker *Tracker) {
			requireNoError(t, os.WriteFile(tracker.path, second.Encode(), 0o600))
			tracker.reloadFile()
		},
		"the file at a start": func(tracker *Tracker) {
			NewTracker(tracker.path, second, tracker.logger, tracker.apply).Persist(filepath.Dir(tracker.adoptedPath), "original")
		},
	} {
		path, stateDirectory := filepath.Join(t.TempDir(), "fleet.toml"), t.TempDir()
		requireNoError(t, first.Save(path))
		tracker := NewTracker(path, first, slog.New(slog.DiscardHandler), func(*fleet.Fleet) {})
		tracker.Persist(stateDirectory, "original")
		adopt(tracker)
		for index, step := range []struct{ installed, expected *fleet.Fleet }{{first, second}, {rival, second}, {third, third}, {other, other}} {
			requireNoError(t, os.WriteFile(path, step.installed.Encode(), 0o600))
			loaded, err := Load(path, stateDirectory, "original")
			if requireNoError(t, err); !loaded.MintKey.Equal(step.expected.MintKey) {
				t.Errorf("succession from %s, step %d: Load returned another mint key than expected, at sequence %d", source, index, loaded.GetSequence())
			}
			loaded, err = Load(path, stateDirectory, "copy")
			if step.installed != step.expected && !errors.Is(err, fleet.ErrInvalid) {
				t.Errorf("succession from %s, step %d: Load in a copy of the directory returned error %v, expected ErrInvalid", source, index, err)
			} else if step.installed == step.expected && (err != nil || !loaded.MintKey.Equal(step.installed.MintKey)) {
				t.Errorf("succession from %s, step %d: Load in a copy of the directory returned error %v, expected the installed fleet", source, index, err)
			}
		}
	}
}

func TestTrackerThatMissedAMoveAdoptsTheSuccessorAtThatAddress(t *testing.T) {
	stale, secrets := generateFleet(t)
	current := *stale
	current.Servers = slices.Clone(stale.Servers)
	current.Servers[7].Addresses = fleet.BuildAddresses("127.0.0.2", 20000)
	successor := fleet.GenerateIdentity().DescribeServer(stale.Servers[7].Addresses)
	successor.OperatorKey = fleet.GetPublicKey(fleet.GenerateOperatorKey())
	proposal, err := current.ProposeServer(5, successor)
	requireNoError(t, err)
	for _, key := range secrets.OperatorKeys {
		signed, err := current.SignAsOperator(proposal, key)
		requireNoError(t, err)
		requireNoError(t, proposal.AddSignatures(signed))
	}
	path := filepath.Join(t.TempDir(), "fleet.toml")
	requireNoError(t, NewTracker(path, stale, slog.New(slog.DiscardHandler), func(*fleet.Fleet) {}).AdoptSuccession(proposal.Encode()))
	stored, err := fleet.Load(path)
	requireNoError(t, err)
	if !reflect.DeepEqual(stored.Servers[5], successor) || stored.Servers[7].Address != "moved-7.invalid:7400" {
		t.Errorf("servers 5 and 7 are at %s and %s, expected the successor and an unresolvable host", stored.Servers[5].Address, stored.Servers[7].Address)
	}
}

func TestRestoredDirectoryIsRefusedAfterARename(t *testing.T) {
	first, secrets := generateFleet(t)
	second, path := replaceMintKey(t, first, secrets), filepath.Join(t.TempDir(), "fleet.toml")
	restored, renamed := t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	requireNoError(t, os.WriteFile(path, first.Encode(), 0o600))
	requireNoError(t, StoreRestored(second, restored, "id"))
	requireNoError(t, CheckLocation(path, restored))
	requireNoError(t, os.Rename(restored, renamed))
	if err := CheckLocation(path, renamed); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("an outdated fleet file gave error %v, expected ErrInvalid", err)
	}
	requireNoError(t, os.WriteFile(path, second.Encode(), 0o600))
	requireNoError(t, CheckLocation(path, renamed))
}
