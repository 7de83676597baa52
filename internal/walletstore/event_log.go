package walletstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
)

// eventLog is the ordered log of a directory. Each commit appends the events of its changes.
type eventLog struct {
	// head is nil before LoadCatalog.
	head atomic.Pointer[eventHead]

	// The other fields belong to the writer.
	last          EventCursor
	state         eventState
	expiry        eventExpiry
	damageErr     error
	damageWarning sync.Once
}

// eventHead is the end of the log as of one commit that has returned.
type eventHead struct {
	last     EventCursor
	delivery Delivery
	// restoreID is that of eventState.
	restoreID client.RestoreID
	// damageErr is not nil once the log has met damage at its end. It then gets no more events.
	damageErr error
	// replaced is closed when a later head has replaced this one.
	replaced chan struct{}
}

// logChange is a change of the event log that belongs to no wallet. One of its first three fields is set, or none.
type logChange struct {
	gap      *Gap
	recovery *Recovery
	delivery *Delivery
	// result, unless it is nil, gets the error of the commit. It has room for that.
	result chan<- error
}

// load reads the end of the log.
func (l *eventLog) load(t transaction) error {
	defer l.publishHead()
	return l.runUnlessDamaged(t, func() (err error) {
		l.last, err = t.readLastEventCursor()
		if err == nil {
			l.state, err = t.readEventState()
		}
		if err == nil {
			err = l.expiry.load(t)
		}
		return err
	})
}

// LogGap durably logs the gap of the directory, if that is open and the log lacks it.
// The caller has loaded a wallet, or the catalog of a host, which shows that the key file is the database's.
func (d *Database) LogGap() error {
	gap := d.GetGap()
	if !gap.IsOpen || gap.RestoreID == d.eventLog.head.Load().restoreID {
		return nil
	}
	return d.commitLogChange(logChange{gap: &gap}, 0)
}

// runUnlessDamaged calls access. If that meets damage, it undoes the changes and ends the log, but no payment.
func (l *eventLog) runUnlessDamaged(t transaction, access func() error) error {
	last := l.last
	err := convertTreeError(t.rows.RunAtomically(access))
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	l.last = last
	l.damageErr = fmt.Errorf("the event log gets no more events: %w; that affects no coin or history, "+
		"and a backup and restore makes a new log", err)
	return nil
}

// writeCommit appends the events of one commit, with those of changes, and deletes some that have expired.
func (l *eventLog) writeCommit(t transaction, events [][]byte, changes []logChange) error {
	if l.damageErr != nil {
		l.damageWarning.Do(func() { slog.Warn("the event log is damaged", "error", l.damageErr) })
		return nil
	}
	previousState, now := l.state, time.Now()
	for _, change := range changes {
		if event := l.state.applyChange(change); event != nil {
			events = append(events, encodeEvent(event))
		}
	}
	if len(events) > 0 {
		if err := t.runUnlessDamaged(func() error { return l.expiry.advance(t, l.last.sequence, now) }); err != nil {
			return err
		}
	}
	return l.runUnlessDamaged(t, func() error {
		err := l.appendRows(t, events, now)
		if err != nil || l.state == previousState {
			return err
		}
		return t.putEventState(&l.state)
	})
}

// applyChange returns the event of change, or nil. A restart can repeat a gap or a recovery that the log has.
func (s *eventState) applyChange(change logChange) *Event {
	switch gap, recovery := change.gap, change.recovery; {
	case change.delivery != nil:
		s.delivery = *change.delivery
	case gap != nil && gap.RestoreID != s.restoreID:
		s.restoreID = gap.RestoreID
		return &Event{Kind: EventGap, Gap: client.Gap{RestoreID: gap.RestoreID, Cause: gap.Cause}}
	case recovery != nil:
		logged := &s.recoveries[recovery.Server]
		if recovery.Incarnation != logged.Incarnation || recovery.Horizon < logged.Horizon {
			*logged = *recovery
			return &Event{Kind: EventRecovery, Recovery: *recovery}
		}
	}
	return nil
}

func (l *eventLog) appendRows(t transaction, events [][]byte, now time.Time) error {
	for len(events) > 0 {
		var nonce [8]byte
		_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
		row := eventRow{previous: l.last, time: now}
		for ; len(events) > 0 && len(row.content) < maxLedgerRowSize; events = events[1:] {
			row.content = append(row.content, events[0]...)
			l.last.sequence++
		}
		l.last.nonce = binary.BigEndian.Uint64(nonce[:])
		row.last = l.last
		if err := t.putEventRow(&row); err != nil {
			return err
		}
	}
	return nil
}

// finishCommit follows the commit of changes, which failed with commitErr unless that is nil.
// The wallets have published it, so a reader of an event finds its operation in the history.
func (l *eventLog) finishCommit(changes []logChange, commitErr error) {
	if commitErr == nil {
		l.publishHead()
	}
	for _, change := range changes {
		if change.result != nil {
			change.result <- commitErr
		}
	}
}

// publishHead shows a commit that has returned to the readers, and wakes those that wait.
func (l *eventLog) publishHead() {
	previous := l.head.Load()
	if previous != nil && previous.last == l.last && previous.delivery == l.state.delivery &&
		(previous.damageErr == nil) == (l.damageErr == nil) {
		return
	}
	l.head.Store(&eventHead{l.last, l.state.delivery, l.state.restoreID, l.damageErr, make(chan struct{})})
	if previous != nil {
		close(previous.replaced)
	}
}

// queueLogChange adds change to the next commit, and starts none. It reports false if d is closed.
func (d *Database) queueLogChange(change logChange) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isClosed {
		d.logChanges = append(d.logChanges, change)
	}
	return !d.isClosed
}

// commitLogChange returns once change, and each that was queued earlier, is durable.
// It waits up to maxDelay for a commit of the wallets, which saves a sync.
func (d *Database) commitLogChange(change logChange, maxDelay time.Duration) error {
	result := make(chan error, 1)
	change.result = result
	if !d.queueLogChange(change) {
		return ErrClosed
	}
	defer time.AfterFunc(maxDelay, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.isClosed {
			d.releaseLogChanges()
		}
	}).Stop()
	return <-result
}

// releaseLogChanges makes the writer commit the queued changes of the log. The caller holds mutex.
func (d *Database) releaseLogChanges() {
	if len(d.logChanges) > 0 {
		d.isLogDue = true
		d.startWriter()
	}
}

// LogRecovery adds an event for recovery to the next commit, which [Database.StoreRepairState] starts at the latest.
func (d *Database) LogRecovery(recovery Recovery) { d.queueLogChange(logChange{recovery: &recovery}) }

// StoreDelivery durably replaces the result of [Database.GetDelivery].
// Unless isUrgent, it waits up to 50 ms for a commit that it can share.
func (d *Database) StoreDelivery(delivery Delivery, isUrgent bool) error {
	if isUrgent {
		return d.commitLogChange(logChange{delivery: &delivery}, 0)
	}
	return d.commitLogChange(logChange{delivery: &delivery}, hintDelay)
}
