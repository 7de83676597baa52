package transfer

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// ReceiveReserving is Receive that reserves the held versions, atomically with its new intents if it has any.
func (m *Manager) ReceiveReserving(offers []Offer, held []coin.Version, requester Requester,
	timeout time.Duration, done func([]Result, error),
) engine.Cancel {
	o := m.startTransferOperation(timeout, done)
	o.Requester, o.reservations = requester, appendEntries(nil, ledger.EntryReserved, held)
	return m.receiveOffers(o, offers, 0)
}

// EndReservations marks the reserved versions sent as sent, and makes those of released spendable, in one write.
// It does not wait for the sync. The only error is that of a closed wallet.
func (m *Manager) EndReservations(sent, released []coin.Version) error {
	if err := m.engine.GetCloseError(); err != nil {
		return err
	}
	m.engine.Commit(appendEntries(appendEntries(nil, ledger.EntrySent, sent), ledger.EntryReleased, released), nil)
	if len(sent) > 0 {
		m.repairs.ScheduleClaimCheck()
	}
	return nil
}

func appendEntries(entries []ledger.Entry, kind ledger.EntryKind, versions []coin.Version) []ledger.Entry {
	for _, version := range versions {
		entries = append(entries, ledger.Entry{Kind: kind, Version: version})
	}
	return entries
}
