package group

import (
	"encoding/binary"
	"fmt"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

const stateVersion = 1

// storedState is everything that a Group stores, in the little-endian encoding of package binary.
type storedState struct {
	Version     uint8
	AuditStamp  uint32
	AuditCursor auditCursor
	Servers     [coin.MaxServers]storedServer
}

type storedServer struct {
	// Handled, Claimed and ClaimEpoch are Incarnations, Stamp and Reference of a ledger.EntryChecked.
	Handled, Claimed uint32
	ClaimEpoch       uint64
	Sweeps           sweepState
}

func (g *Group) loadState(encoded []byte, handled *[coin.MaxServers]uint32) error {
	var state storedState
	_, err := binary.Decode(encoded, binary.LittleEndian, &state)
	if encoded == nil {
		for server := range state.Servers {
			// No AN is older than its server's first incarnation.
			state.Servers[server].Handled = max(handled[server], 1)
		}
	} else if err != nil || state.Version != stateVersion {
		return fmt.Errorf("the stored repair state has %d bytes and version %d, expected %d bytes and version %d",
			len(encoded), state.Version, binary.Size(state), stateVersion)
	}
	g.engine.Ledger.Apply(&ledger.Entry{Kind: ledger.EntryAuditDue, Stamp: state.AuditStamp})
	g.auditCursor = state.AuditCursor
	for server := range g.engine.Size.All().Members() {
		stored := &state.Servers[server]
		g.engine.Ledger.Apply(&ledger.Entry{
			Kind: ledger.EntryChecked, Server: server,
			Incarnations: stored.Handled, Stamp: stored.Claimed, Reference: stored.ClaimEpoch,
		})
		g.servers[server].sweepState = stored.Sweeps
	}
	return nil
}

func (g *Group) encodeState() []byte {
	state := storedState{
		Version: stateVersion, AuditStamp: uint32(g.engine.Ledger.GetAuditStamp()), AuditCursor: g.auditCursor,
	}
	for _, entry := range g.engine.Ledger.GetEntries(g.engine.Size) {
		if entry.Kind == ledger.EntryChecked {
			state.Servers[entry.Server] = storedServer{
				Handled: entry.Incarnations, Claimed: entry.Stamp, ClaimEpoch: entry.Reference,
			}
		}
	}
	for server := range state.Servers {
		state.Servers[server].Sweeps = g.servers[server].sweepState
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, &state) // Its fields have fixed sizes.
	return encoded
}

// storeState writes the state soon. Any earlier state is also correct, and only causes repetitions.
func (g *Group) storeState() {
	g.isUnstored = true
	if g.isStoring {
		return
	}
	g.isStoring, g.isUnstored = true, false
	encoded := g.encodeState()
	g.useStorage(func() error { return g.accounts.StoreState(encoded) }, func(isDone bool) {
		g.isStoring = false
		if g.isUnstored || !isDone {
			g.storeState()
		}
	})
}

// useStorage calls work outside the lock, and afterwards then under it. After an error it first waits.
func (g *Group) useStorage(work func() error, then func(isDone bool)) {
	var err error
	g.engine.RunUnlocked(func() { err = work() }, func() {
		if err == nil {
			then(true)
		} else {
			g.engine.StartTimer(storageRetryDelay, func() { then(false) })
		}
	})
}
