package walletstore

import (
	"cmp"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
)

// hasResultStateFlag in the kind byte of an operation means that its ResultState follows.
const hasResultStateFlag = 0x80

// deliveryUnknownByte is the stored form of operation.DeliveryUnknown. No other state needs it, since ResultNotDue has no
// byte. v0.5.0 reads it as ResultNotDue, which is the state that it gives such an operation in a copy.
const deliveryUnknownByte = 0

func encodeResultState(state ResultState) byte {
	if state == operation.DeliveryUnknown {
		return deliveryUnknownByte
	}
	return byte(state)
}

func (d *decoder) readResultState() ResultState {
	stored := d.readByte()
	if stored == deliveryUnknownByte {
		return operation.DeliveryUnknown
	}
	d.require(ResultState(stored) < resultStateLimit)
	return ResultState(stored)
}

// leaveResultsToLostCommits applies LeaveResultToOriginal to a copy of the database, and returns its redrawn intents.
func (t transaction) leaveResultsToLostCommits(number walletNumber, h *header) ([]client.Entry, error) {
	unreported, err := t.findOperations(number, termUnreported)
	for _, record := range unreported {
		previous := *record
		record.LeaveResultToOriginal()
		err = cmp.Or(err, t.putOperation(number, record, &previous))
	}
	if err != nil || len(unreported) == 0 {
		return nil, err
	}
	entries, err := t.readEntries(number, h)
	if err != nil {
		return nil, err
	}
	return operation.SelectRedrawnIntents(unreported, replayEntries(&h.Seed, entries).BuildRecreationEntries()), nil
}

// ListUnreportedOperations returns, oldest first, the synced operations whose ResultState is not ResultNotDue.
func (s *Store) ListUnreportedOperations() ([]*Operation, error) {
	return s.findOperations(termUnreported)
}

// ListUnkeyedOperations returns, oldest first, the synced operations of kind and digest that have
// no key of their caller, and that are unreported or a pending transfer.
func (s *Store) ListUnkeyedOperations(kind OperationKind, digest []byte) ([]*Operation, error) {
	return s.findOperations(buildRequestTerm(kind, digest))
}
