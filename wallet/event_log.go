package wallet

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/internal/wire"
)

// EventRetention is the least time for which an [EventLog] keeps an event.
const EventRetention = walletstore.EventRetention

// Limits of a page of an [EventLog].
const (
	DefaultEventPageSize = 100
	MaxEventPageSize     = 10_000
)

// horizonMargin covers the resolution of a stamp, the delay of its notice, and a server's lead over the others.
const horizonMargin = 10 * time.Second

// Errors of [EventLog.Read]. After either, read without a cursor, and reconcile with [Wallet.History].
var (
	// ErrUnknownEventCursor means that the log lacks the event of a cursor, as after a restore or a rollback.
	ErrUnknownEventCursor = walletstore.ErrUnknownEventCursor
	// ErrEventCursorExpired means that an event after a cursor was older than [EventRetention], and was deleted.
	ErrEventCursorExpired = walletstore.ErrEventCursorExpired
)

// EventCursor is the ID of a [LogEvent], and the position after it. No ID recurs, even after a restore or a rollback.
// The zero value precedes the first event that a log has ever had. Store a cursor as its text.
type EventCursor = walletstore.EventCursor

// ParseEventCursor returns the [EventCursor] that has text. The only error is [ErrInvalidRequest].
func ParseEventCursor(text string) (cursor EventCursor, err error) {
	if err := cursor.UnmarshalText([]byte(text)); err != nil {
		return cursor, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return cursor, nil
}

// EventLog is the ordered record of a host or of a single wallet. Each event is written in the commit of its change,
// so a crash leaves both or neither. No event contains a payment. It is safe for concurrent use.
type EventLog struct{ host *Host }

// EventLog returns the one log of all wallets of the host.
func (h *Host) EventLog() EventLog { return EventLog{h} }

// EventLog returns the log of the wallet's directory. For a wallet of a [Host], it returns [ErrInvalidRequest].
func (w *Wallet) EventLog() (log EventLog, err error) {
	err = w.runOnOwnHost("EventLog", func() error {
		log = w.host.EventLog()
		return nil
	})
	return log, err
}

// EventQuery selects a page of an [EventLog].
type EventQuery struct {
	// After is the Next of the previous page. If it is nil, the page starts at the oldest event that the log has.
	After *EventCursor
	// Limit is the most events to return, up to MaxEventPageSize, or 0 for DefaultEventPageSize.
	Limit int
	// Wait is how long the call waits for an event if there is none yet.
	Wait time.Duration
}

// EventPage is a result of [EventLog.Read], and one batch of [EventLog.Deliver].
type EventPage struct {
	// Events is oldest first. Between After and Next the log has no others.
	Events []LogEvent  `json:"events"`
	After  EventCursor `json:"after"`
	Next   EventCursor `json:"next"`
	// Unit is that of the amounts of the operations, or zero.
	Unit fleet.Unit `json:"unit,omitzero"`
}

// GetLastCursor returns the ID of the newest event, after which a new reader can start. It does no I/O.
func (l EventLog) GetLastCursor() EventCursor { return l.host.database.GetLastEventCursor() }

// Read returns a page of events, which is empty if query.Wait ends first. It asks no server and changes nothing.
// A reader that always passes the last Next gets each event once, or else an error. The errors to expect are
// [ErrUnknownEventCursor], [ErrEventCursorExpired], [ErrInvalidRequest] and that of ctx.
func (l EventLog) Read(ctx context.Context, query EventQuery) (EventPage, error) {
	if query.Limit < 0 || query.Limit > MaxEventPageSize {
		return EventPage{}, fmt.Errorf("read events: %w: limit is %d, expected 1 to %d",
			ErrInvalidRequest, query.Limit, MaxEventPageSize)
	}
	if query.Limit == 0 {
		query.Limit = DefaultEventPageSize
	}
	timeout := time.After(query.Wait)
	for {
		stored, err := l.host.database.ReadEvents(query.After, query.Limit)
		if err != nil {
			return EventPage{}, fmt.Errorf("read events: %w", err)
		}
		if len(stored.Events) > 0 || query.Wait <= 0 {
			return l.convertPage(stored), nil
		}
		select {
		case <-stored.Changed:
		case <-timeout:
			query.Wait = 0
		case <-l.host.database.Failed():
		case <-l.host.closed:
			return EventPage{}, fmt.Errorf("read events: %w", ErrClosed)
		case <-ctx.Done():
			return EventPage{}, ctx.Err()
		}
	}
}

func (l EventLog) convertPage(stored walletstore.EventPage) EventPage {
	page := EventPage{Events: make([]LogEvent, len(stored.Events)), After: stored.After, Next: stored.Next}
	page.Unit = l.host.Fleet().GetUnit()
	for index := range stored.Events {
		page.Events[index] = convertEvent(&stored.Events[index])
	}
	return page
}

// recoveryObserver implements client.Observer and engine.RecoveryObserver.
type recoveryObserver struct {
	*answerLog
	database *walletstore.Database
}

func (o recoveryObserver) ObserveRecovery(recovery wire.Recovery, now replica.Stamp) {
	logged := walletstore.Recovery{Server: recovery.Server, Incarnation: recovery.To, Horizon: recovery.Horizon}
	if recovery.Horizon > 0 {
		age := time.Duration(now-min(recovery.Horizon, now)) * replica.StampUnit
		logged.HorizonTime = time.Now().Add(-age - horizonMargin)
	}
	o.database.LogRecovery(logged)
}

// ObserveRecovery implements engine.RecoveryObserver. A host's group reports the recoveries for all its wallets.
func (o walletObserver) ObserveRecovery(recovery wire.Recovery, now replica.Stamp) {
	if database := o.repairs.wallet.host.database; !database.IsHost {
		recoveryObserver{database: database}.ObserveRecovery(recovery, now)
	}
}
