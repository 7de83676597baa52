package walletstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Errors of a read of the event log.
var (
	// ErrUnknownEventCursor means that the log has never had the cursor's event, or has lost it in a rollback.
	ErrUnknownEventCursor = errors.New("unknown event cursor")
	// ErrEventCursorExpired means that the retention has removed an event after the cursor.
	ErrEventCursorExpired = errors.New("event cursor expired")
)

// EventCursor is the position of one event. The zero value precedes the first event that a log has ever had.
type EventCursor struct {
	// sequence counts the events from 1. nonce is the random number of the event's row, so a log that has
	// returned to an earlier state, even without a trace, never has the cursor of an event that it has lost.
	sequence, nonce uint64
}

// CountEventsSince returns the number of events after earlier, up to c, if both are of one log.
func (c EventCursor) CountEventsSince(earlier EventCursor) int64 {
	return int64(c.sequence - min(earlier.sequence, c.sequence))
}

// String returns the sequence number, a dash and 16 hexadecimal digits.
func (c EventCursor) String() string { return fmt.Sprintf("%d-%016x", c.sequence, c.nonce) }

// MarshalText returns the String of c.
func (c EventCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reverses MarshalText.
func (c *EventCursor) UnmarshalText(text []byte) error {
	sequenceText, nonceText, _ := strings.Cut(string(text), "-")
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 63)
	nonce, nonceErr := strconv.ParseUint(nonceText, 16, 64)
	if sequenceErr != nil || nonceErr != nil || len(nonceText) != 16 {
		return fmt.Errorf("the cursor is %.40q, expected the ID of an event or the next of a page", text)
	}
	*c = EventCursor{sequence, nonce}
	return nil
}

func appendEventCursor(buffer []byte, cursor EventCursor) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, cursor.sequence), cursor.nonce)
}

func (d *decoder) readEventCursor() EventCursor { return EventCursor{d.readUint64(), d.readUint64()} }
