package simulator

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// segmentCount is the number of segments that hold coinIDs.
const segmentCount = 4

// backgroundLoad is the unfinished load of a process that has started without a valid witness.
type backgroundLoad struct {
	finish func()
	// states holds what the load will yield, so that the checks load no segment.
	states [maxCoinCount]replica.State
}

// openStore opens the data directory. It returns a load unless that has ended.
func (m *machine) openStore() (opened *store.Store, load *backgroundLoad, err error) {
	options := m.getStoreOptions()
	options.LoadsAsync = m.loadDelay > 0
	options.StartLoad = func(finish func()) { load = &backgroundLoad{finish: finish} }
	opened, err = store.Open(options)
	if err != nil || load == nil {
		return opened, nil, err
	}
	options.FS, options.LoadsAsync = m.fs.Clone(true), false
	copied, err := store.Open(options)
	if err != nil {
		return nil, nil, err
	}
	for index, id := range coinIDs {
		load.states[index] = copied.Get(id)
	}
	return opened, load, nil
}

// getState returns the state of id without loading its segment.
func (p *process) getState(id coin.ID) replica.State {
	if p.load != nil && p.store.IsBlockLoading(int(id/store.BlockSize)) {
		return p.load.states[getCoinIndex(id)]
	}
	return p.store.Get(id)
}

// scheduleLoad loads the segments from index on, each after half to all of the machine's loadDelay.
func (p *process) scheduleLoad(index int) {
	w := p.machine.world
	w.queue.schedule(p.machine.loadDelay-w.drawDuration(p.machine.loadDelay/2), func() {
		p.call(func(p *process) {
			p.store.Get(coin.ID(index * rangeSize))
			if index+1 < segmentCount {
				p.scheduleLoad(index + 1)
			} else if err := p.finishLoad(); err != nil {
				p.machine.handleDiskError(err)
			} else {
				p.load = nil
				p.RequestFlush()
			}
		})
	})
}

func (p *process) finishLoad() error {
	if p.store.IsLoading() {
		p.load.finish()
	}
	return p.store.WaitLoaded()
}

// restartAfterDamage does what the daemon does if err is damage that the background load has found.
// It returns nil once a new process runs, and else the error that ends the current one.
func (m *machine) restartAfterDamage(err error) error {
	p := m.process
	if p == nil || p.load == nil || !errors.Is(err, store.ErrDamaged) || !m.wasRolledBack {
		return err
	}
	m.world.coverage[pathDamageDuringRecovery]++
	_ = p.finishLoad() // DropDamage returns an error that is not damage.
	if err := p.store.DropDamage(); err != nil {
		return err
	}
	m.crash(crashProcess)
	m.start()
	return nil
}

// damageSegment crashes the server and corrupts the file of the segment of id, if it has one.
// That counts as a rollback.
func (m *machine) damageSegment(id coin.ID) {
	damaged := m.takeSnapshot()
	segmentPath := fmt.Sprintf("%s/segment-%08d", dataDirectory, id/rangeSize)
	content, err := vfs.ReadFile(damaged.fs, segmentPath)
	if err != nil {
		m.world.failExpectation("S%d has no file to damage: %v", m.index, err)
		return
	}
	if err := vfs.WriteFile(damaged.fs, segmentPath, slices.Repeat([]byte{0xff}, len(content))); err != nil {
		m.world.fail(ErrSafety, "damage %s of S%d: %v", segmentPath, m.index, err)
	}
	for index, other := range coinIDs {
		if other/rangeSize == id/rangeSize {
			damaged.history.states[index] = replica.State{}
		}
	}
	m.rollBack(damaged)
}
