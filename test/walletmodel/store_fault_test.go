package walletmodel_test

import (
	"errors"
	"fmt"
	"sync"

	"example.com/lodestone/internal/rowstore"
)

// storeFaultKind is what happens at one access to a wallet's database.
type storeFaultKind string

const (
	faultFailedRead storeFaultKind = "failed read"
	// faultReadOutage also fails every later read of the step.
	faultReadOutage storeFaultKind = "read outage"
	// faultLostWrite fails a commit and stores nothing. faultUnconfirmedWrite fails a commit that is stored.
	faultLostWrite        storeFaultKind = "lost write"
	faultUnconfirmedWrite storeFaultKind = "unconfirmed write"
	// faultInterrupt cancels the calls' context before a commit.
	faultInterrupt storeFaultKind = "interrupt"
	// faultOverlap delays the first call after a read, or before or after a commit, and starts the others there.
	faultOverlap storeFaultKind = "overlap"
)

var storeFaultKinds = []storeFaultKind{
	faultFailedRead, faultLostWrite, faultOverlap, faultUnconfirmedWrite, faultInterrupt, faultReadOutage,
}

var errInjected = errors.New("injected failure of the database")

// storeFault strikes the access with index, among those to which its kind applies. The zero value strikes none.
type storeFault struct {
	kind  storeFaultKind
	index int
}

func (f storeFault) String() string { return fmt.Sprintf("%s at access %d", f.kind, f.index) }

// injector applies one storeFault at a time to the databases of a world.
type injector struct {
	mutex       sync.Mutex
	fault       storeFault
	accessCount int
	// onTrigger runs on the goroutine of the access.
	onTrigger func()
}

func (i *injector) arm(fault storeFault, onTrigger func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.fault, i.accessCount, i.onTrigger = fault, 0, onTrigger
}

// disarm ends the fault, and reports whether it has happened.
func (i *injector) disarm() (isTriggered bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isTriggered, i.fault, i.accessCount = i.accessCount > i.fault.index, storeFault{}, 0
	return isTriggered
}

// countAccess reports whether a fault of kind strikes the current access.
func (i *injector) countAccess(kind storeFaultKind) bool {
	i.mutex.Lock()
	if i.fault.kind != kind {
		i.mutex.Unlock()
		return false
	}
	offset, onTrigger := i.accessCount-i.fault.index, i.onTrigger
	i.accessCount++
	i.mutex.Unlock()
	if offset == 0 {
		onTrigger()
	}
	return offset == 0 || offset > 0 && kind == faultReadOutage
}

// faultyStore is a database under an injector.
type faultyStore struct {
	rowstore.Store
	injector *injector
	// mutex guards failure, the kind of the fault that has failed a commit.
	mutex   sync.Mutex
	failure storeFaultKind
}

func (s *faultyStore) getFailure() storeFaultKind {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

func (s *faultyStore) failCommit(kind storeFaultKind) error {
	if !s.injector.countAccess(kind) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = kind
	return errInjected
}

// View fails after an unconfirmed write, as it does on PostgreSQL, since no store shows a commit that has failed.
func (s *faultyStore) View(read func(rowstore.Rows) error) error {
	if s.getFailure() == faultUnconfirmedWrite ||
		s.injector.countAccess(faultFailedRead) || s.injector.countAccess(faultReadOutage) {
		return errInjected
	}
	defer s.injector.countAccess(faultOverlap)
	return s.Store.View(read)
}

func (s *faultyStore) Update(write func(rowstore.Rows) error) error {
	if s.getFailure() != "" {
		return errInjected
	}
	s.injector.countAccess(faultInterrupt)
	s.injector.countAccess(faultOverlap)
	defer s.injector.countAccess(faultOverlap)
	err := s.Store.Update(func(rows rowstore.Rows) error {
		if err := write(rows); err != nil {
			return err
		}
		return s.failCommit(faultLostWrite)
	})
	if err != nil {
		return err
	}
	return s.failCommit(faultUnconfirmedWrite)
}

// endOutage lets the later reads succeed.
func (i *injector) endOutage() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.fault.kind == faultReadOutage {
		i.fault.kind = faultFailedRead
	}
}
