package simulator

import (
	"sync"
	"time"
)

// foreignDisks maps a Layout to the function that builds its foreign disk once.
var foreignDisks sync.Map

// buildForeignDisk returns the last server's disk from an isolated copy of the
// fleet, in which every server has recovered and coin 0 has moved to wallet A.
func buildForeignDisk(layout Layout) (*snapshot, error) {
	image, err := getFleetImage(layout)
	if err != nil {
		return nil, err
	}
	// No schedule has this seed, so none repeats the copy's incarnation IDs.
	w, all := newWorld(layout, 1<<63, nil), layout.Size.All()
	w.startFrom(image)
	w.executeAll([]Step{crash(crashPower, all), start(all), wait(5 * time.Second), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second)})
	return w.machines[layout.Size-1].takeSnapshot(), w.err
}

// restoreForeignDisk gives the last server the result of buildForeignDisk. It does nothing on another server.
func (m *machine) restoreForeignDisk() {
	layout := m.world.layout
	if int(m.index) != int(layout.Size)-1 {
		return
	}
	build, _ := foreignDisks.LoadOrStore(layout, sync.OnceValues(func() (*snapshot, error) { return buildForeignDisk(layout) }))
	disk, err := build.(func() (*snapshot, error))()
	if err != nil {
		m.world.fail(ErrExpectation, "build a foreign disk: %v", err)
		return
	}
	m.rollBack(disk)
}
