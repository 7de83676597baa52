package walletstore

import (
	"encoding/binary"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// EventKind is the type of an [Event]. The values are part of the stored format.
type EventKind uint8

// The event kinds.
const (
	EventOperationStarted EventKind = iota + 1
	EventOperationChanged
	EventWalletCreated
	EventWalletClosed
	EventGap
	EventRecovery
	eventKindLimit
)

// Event is one item of a directory's event log.
type Event struct {
	// Cursor and Time, which is that of the commit, come from the event's row.
	Cursor EventCursor
	Time   time.Time
	Kind   EventKind
	// Wallet is the name of a hosted wallet, or empty.
	Wallet string
	// Operation is a summary as of the commit, for EventOperationStarted and EventOperationChanged.
	Operation *Operation
	// Gap has the RestoreID and Cause of an EventGap.
	Gap      client.Gap
	Recovery Recovery
}

// Recovery says that Server may have lost the ANs with stamps from Horizon on.
type Recovery struct {
	Server      coin.ServerIndex
	Incarnation uint32
	Horizon     replica.Stamp
	// HorizonTime is Horizon by the local clock, or zero if Horizon is 0.
	HorizonTime time.Time
}

func encodeEvent(event *Event) []byte {
	buffer := appendBytes(append(make([]byte, 0, 128), byte(event.Kind)), []byte(event.Wallet))
	switch event.Kind {
	case EventOperationStarted, EventOperationChanged:
		return appendSummary(buffer, event.Operation)
	case EventGap:
		return append(binary.AppendUvarint(buffer, uint64(event.Gap.RestoreID)), byte(event.Gap.Cause))
	case EventRecovery:
		return appendRecovery(buffer, &event.Recovery)
	default:
		return buffer
	}
}

func (d *decoder) readEvent() Event {
	event := Event{Kind: EventKind(d.readByte()), Wallet: string(d.readBytes())}
	switch event.Kind {
	case EventOperationStarted, EventOperationChanged:
		event.Operation = d.readSummary()
	case EventGap:
		event.Gap = client.Gap{RestoreID: client.RestoreID(d.readUint64()), Cause: client.GapCause(d.readByte())}
	case EventRecovery:
		event.Recovery = d.readRecovery()
	default:
		d.require(event.Kind > 0 && event.Kind < eventKindLimit)
	}
	return event
}

func appendRecovery(buffer []byte, recovery *Recovery) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(recovery.Server)), uint64(recovery.Incarnation))
	return appendTime(binary.AppendUvarint(buffer, uint64(recovery.Horizon)), recovery.HorizonTime)
}

func (d *decoder) readRecovery() Recovery {
	return Recovery{coin.ServerIndex(d.readByte()), d.readUint32(), replica.Stamp(d.readUint32()), d.readTime()}
}

// addEvent adds event to those of the running commit. The caller is the writer.
func (s *Store) addEvent(event Event) {
	event.Wallet = s.Name
	s.events = append(s.events, encodeEvent(&event))
}

// addOperationEvent logs a new send, and each write that decides a coin or gives an outcome to a key.
// previous is the stored state of operation, or nil. Repairs change no owner, and a storm has millions.
func (s *Store) addOperationEvent(operation, previous *Operation) {
	hasOutcome := operation.StatusCounts[StatusOpen] < operation.CountCoins()
	switch {
	case operation.Kind == KindRepair:
	case previous == nil && operation.Kind == KindSend:
		s.addEvent(Event{Kind: EventOperationStarted, Operation: operation})
	case !hasOutcome:
	case previous == nil, operation.StatusCounts != previous.StatusCounts, operation.Repayment != previous.Repayment,
		operation.BalanceChange != previous.BalanceChange, operation.Key != previous.Key && operation.Key != "":
		s.addEvent(Event{Kind: EventOperationChanged, Operation: operation})
	}
}

// addCreationEvents logs a new hosted wallet, and a gap that only this wallet has.
func (s *Store) addCreationEvents(initial *content) {
	if initial.replaced == nil {
		s.addEvent(Event{Kind: EventWalletCreated})
	}
	for _, entry := range initial.entries {
		gap := client.Gap{RestoreID: client.RestoreID(entry.Reference), Cause: client.GapCause(entry.Stamp)}
		if entry.Kind == ledger.EntryGap && gap.RestoreID != s.database.GetGap().RestoreID {
			s.addEvent(Event{Kind: EventGap, Gap: gap})
		}
	}
}
