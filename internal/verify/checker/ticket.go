package checker

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// ticketRetention is the least time that a ticket stays in a ticketTable. An older one counts as never issued.
	ticketRetention = 10 * ticketLifetime
	stripeCount     = 64
)

// issuedTicket is a ticket as a wallet received it. It was issued between requestedAt and receivedAt.
type issuedTicket struct {
	target                  int
	epoch                   Digest
	requestedAt, receivedAt Microseconds
	// coins holds the versions that the ticket covers, in ascending order.
	coins *[]Version
}

// ticketTable holds the recent tickets. It is safe for concurrent use.
type ticketTable struct {
	stripes [stripeCount]ticketStripe
	// lastCoins is a cache by wallet, through which the tickets of one fix share their list of coins.
	lastCoins [lockCount]atomic.Pointer[[]Version]
}

// ticketStripe holds tickets in two maps, and drops the older one every ticketRetention.
type ticketStripe struct {
	mutex             sync.Mutex
	current, previous map[TicketName]issuedTicket
	rotatesAt         Microseconds
}

func compareVersions(a, b Version) int { return slices.Compare(a[:], b[:]) }

// listPassingCoins returns the coins of reply e whose result is a pass, in ascending order.
func listPassingCoins(e *Event) []Version {
	coins := make([]Version, 0, len(e.Coins))
	for index, version := range e.Coins {
		if e.Results[index] == "pass" {
			coins = append(coins, version)
		}
	}
	slices.SortFunc(coins, compareVersions)
	return coins
}

func containsVersion(sorted []Version, version Version) bool {
	_, isFound := slices.BinarySearchFunc(sorted, version, compareVersions)
	return isFound
}

func (t *ticketTable) addTickets(e *Event) {
	cache, passing := &t.lastCoins[uint(e.Wallet)%lockCount], listPassingCoins(e)
	coins := cache.Load()
	if coins == nil || !slices.Equal(*coins, passing) {
		coins = &passing
		cache.Store(coins)
	}
	for _, name := range e.Tickets {
		s := &t.stripes[name.ID%stripeCount]
		s.mutex.Lock()
		if s.current == nil || e.Time >= s.rotatesAt {
			s.previous, s.current, s.rotatesAt = s.current, map[TicketName]issuedTicket{}, e.Time+ticketRetention
		}
		s.current[TicketName{e.Server, name.ID}] = issuedTicket{e.Target, e.Epoch, e.SentAt, e.Time, coins}
		s.mutex.Unlock()
	}
}

// findTicket returns false for a ticket that no wallet received.
func (t *ticketTable) findTicket(name TicketName) (ticket issuedTicket, isFound bool) {
	s := &t.stripes[name.ID%stripeCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ticket, isFound = s.current[name]; !isFound {
		ticket, isFound = s.previous[name]
	}
	return ticket, isFound
}
