package simulator

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// operatorDelay is longer than several set reads.
const operatorDelay = 15 * time.Second

// copyKind says what an isolated copy of the fleet takes from the original.
type copyKind int

const (
	// copyOfDisks starts after a reboot.
	copyOfDisks copyKind = iota
	// copyWithWitnesses starts in the same boot, on clones of the data and runtime directories.
	copyWithWitnesses
	// copyOfMemory resumes memory images, so that nothing tells it from the original. It is outside the trust model.
	copyOfMemory
)

type foreignDiskKey struct {
	layout Layout
	kind   copyKind
}

// foreignDisks maps a foreignDiskKey to the function that builds its foreign disks once.
var foreignDisks sync.Map

// buildForeignDisks returns each server's disk from an isolated copy of the
// fleet, in which coin 0 has moved to wallet A.
func buildForeignDisks(layout Layout, kind copyKind) (fleetImage, error) {
	image, err := getFleetImage(layout)
	if err != nil {
		return nil, err
	}
	// No schedule has this seed, so none repeats the copy's incarnation IDs.
	w, all := newWorld(layout, 1<<63, nil), layout.Size.All()
	if kind == copyWithWitnesses {
		w.directoryID = "clone"
	}
	if w.startFrom(image); kind == copyOfDisks {
		w.executeAll([]Step{crash(crashPower, all), start(all)})
	}
	w.executeAll([]Step{wait(5 * time.Second), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second)})
	return w.takeImage(), w.err
}

// restoreForeignDisk gives the server its disk from buildForeignDisks.
func (m *machine) restoreForeignDisk(kind copyKind) {
	layout := m.world.layout
	build, _ := foreignDisks.LoadOrStore(foreignDiskKey{layout, kind}, sync.OnceValues(func() (fleetImage, error) { return buildForeignDisks(layout, kind) }))
	disks, err := build.(func() (fleetImage, error))()
	if err != nil {
		m.world.fail(ErrExpectation, "build a foreign disk: %v", err)
		return
	}
	m.foreignIDs = append(m.foreignIDs, disks[m.index].history.lineage.Current)
	m.rollBack(&disks[m.index])
}

// replaceAmbiguousDisks acts as the operators: it wipes two or more foreign disks that their servers have not discarded within operatorDelay.
func (w *world) replaceAmbiguousDisks() {
	var foreign quorum.Set
	isResolved := w.runUntil(operatorDelay, func() bool {
		foreign = 0
		for _, m := range w.machines {
			if slices.Contains(m.foreignIDs, m.history.lineage.Current) {
				foreign = foreign.With(m.index)
			}
		}
		// The faulty server may have answered from a second such disk before it stopped.
		return foreign&^w.faulty.servers == 0 || (foreign|w.faulty.servers).Len() < 2
	})
	if !isResolved {
		w.executeAll([]Step{wipe(foreign), start(foreign)})
	}
}
