package simulator

import (
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// operatorDelay is longer than several set reads.
const operatorDelay = 15 * time.Second

// foreignDisks maps a Layout to the function that builds its foreign disks once.
var foreignDisks sync.Map

// buildForeignDisks returns each server's disk from an isolated copy of the
// fleet, in which every server has recovered and coin 0 has moved to wallet A.
func buildForeignDisks(layout Layout) (fleetImage, error) {
	image, err := getFleetImage(layout)
	if err != nil {
		return nil, err
	}
	// No schedule has this seed, so none repeats the copy's incarnation IDs.
	w, all := newWorld(layout, 1<<63, nil), layout.Size.All()
	w.startFrom(image)
	w.executeAll([]Step{crash(crashPower, all), start(all), wait(5 * time.Second), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second)})
	return w.takeImage(), w.err
}

// restoreForeignDisk gives the server its disk from buildForeignDisks.
func (m *machine) restoreForeignDisk() {
	layout := m.world.layout
	build, _ := foreignDisks.LoadOrStore(layout, sync.OnceValues(func() (fleetImage, error) { return buildForeignDisks(layout) }))
	disks, err := build.(func() (fleetImage, error))()
	if err != nil {
		m.world.fail(ErrExpectation, "build a foreign disk: %v", err)
		return
	}
	m.foreignID = disks[m.index].history.lineage.Current
	m.rollBack(&disks[m.index])
}

// replaceAmbiguousDisks acts as the operators: it wipes two or more foreign disks that their servers have not discarded within operatorDelay.
func (w *world) replaceAmbiguousDisks() {
	var foreign quorum.Set
	isResolved := w.runUntil(operatorDelay, func() bool {
		foreign = 0
		for _, m := range w.machines {
			if m.foreignID != 0 && m.history.lineage.Current == m.foreignID {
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
