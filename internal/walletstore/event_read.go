package walletstore

import (
	"cmp"
	"errors"
	"fmt"
)

// EventPage is a result of [Database.ReadEvents].
type EventPage struct {
	// After precedes the first of Events. Next is the cursor of the last one, or else After.
	After, Next EventCursor
	Events      []Event
	// Changed is closed once a read after Next may give more than this one has, unless this one has reached its limit.
	Changed <-chan struct{}
}

// GetLastEventCursor returns the cursor of the newest event, or the zero value. It does no I/O.
func (d *Database) GetLastEventCursor() EventCursor { return d.eventLog.head.Load().last }

// GetDelivery returns the argument of the last [Database.StoreDelivery], or the zero value. It does no I/O.
func (d *Database) GetDelivery() Delivery { return d.eventLog.head.Load().delivery }

// ReadEvents returns up to limit of the events that follow after, or of all if after is nil. limit is positive.
// The errors to expect are [ErrUnknownEventCursor], [ErrEventCursorExpired], [ErrCorrupt] and [ErrClosed].
func (d *Database) ReadEvents(after *EventCursor, limit int) (EventPage, error) {
	head := d.eventLog.head.Load()
	page := EventPage{Changed: head.replaced}
	if after != nil {
		page.After, page.Next = *after, *after
	}
	err := d.file.view(func(t transaction) error { return t.readEvents(&page, after == nil, head.last, limit) })
	if head.damageErr != nil && len(page.Events) == 0 && !errors.Is(err, ErrEventCursorExpired) {
		return EventPage{}, head.damageErr
	}
	if errors.Is(err, ErrCorrupt) && len(page.Events) > 0 {
		return page, d.Err() // The next read reports the damage.
	}
	return page, cmp.Or(d.Err(), err)
}

// readEvents adds to page the events from page.Next, or with isFromOldest from the oldest one, up to last.
// A transaction can see a commit that has not returned, and so a row after last.
func (t transaction) readEvents(page *EventPage, isFromOldest bool, last EventCursor, limit int) error {
	if page.Next == last {
		return nil
	}
	if page.Next.sequence >= last.sequence {
		return buildUnknownCursorError(page.Next)
	}
	isFirstRow := true
	for key, value := range t.rows.Ascend(buildEventKey(page.Next.sequence), buildEventKey(last.sequence+1)) {
		row, err := t.decodeEventRow(key, value)
		if err == nil && isFirstRow && isFromOldest {
			page.After, page.Next = row.previous, row.previous
		}
		if err == nil && isFirstRow {
			err = row.checkCursor(page.Next)
		}
		if err != nil {
			return err
		}
		isFirstRow = false
		if err := page.addRow(&row, limit); err != nil || len(page.Events) == limit {
			return err
		}
	}
	if isFirstRow && !isFromOldest {
		return buildExpiredCursorError(page.Next) // A commit since last has deleted every row up to it.
	}
	return nil
}

// checkCursor returns an error unless after is within r, or directly precedes it. r is the first row that reaches it.
func (r *eventRow) checkCursor(after EventCursor) error {
	switch {
	case after.sequence < r.previous.sequence:
		return buildExpiredCursorError(after)
	//safeguard:true event-cursor-needs-nonce after.nonce == r.last.nonce
	case after == r.previous || after.sequence > r.previous.sequence && after.nonce == r.last.nonce:
		return nil
	default:
		return buildUnknownCursorError(after)
	}
}

func (p *EventPage) addRow(row *eventRow, limit int) error {
	input, cursor := decoder{data: row.content}, EventCursor{row.previous.sequence, row.last.nonce}
	for len(input.data) > 0 && len(p.Events) < limit {
		event := input.readEvent()
		cursor.sequence++
		if input.err == nil && cursor.sequence > p.Next.sequence {
			event.Cursor, event.Time = cursor, row.time
			p.Events, p.Next = append(p.Events, event), cursor
		}
	}
	return input.err
}

func buildUnknownCursorError(after EventCursor) error {
	return fmt.Errorf("%w: the log has no event %s, as after a restore; read it without a cursor, "+
		"skip the event IDs that you have, and reconcile with the history", ErrUnknownEventCursor, after)
}

func buildExpiredCursorError(after EventCursor) error {
	return fmt.Errorf("%w: the log keeps events for %.0f days, and lacks some after %s; read it without a cursor, "+
		"and reconcile with the history", ErrEventCursorExpired, EventRetention.Hours()/24, after)
}
