package checker

import (
	"cmp"
	"slices"
	"sync"
)

// ticketRetention is the least time that a ticket stays in a ticketTable. An older one may count as never issued.
const ticketRetention = 10 * ticketLifetime

// ticketSet is the tickets that a wallet received in one event. They were issued between requestedAt and receivedAt.
type ticketSet struct {
	names                   []TicketName
	target                  int
	epoch                   Digest
	requestedAt, receivedAt Microseconds
	// coins holds the versions that the tickets cover, in ascending order.
	coins []Version
}

// ticketTable holds each wallet's recent tickets, oldest first. It is safe for concurrent use.
type ticketTable struct {
	mutex sync.Mutex
	sets  map[int][]*ticketSet
}

func compareVersions(a, b Version) int {
	return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1]))
}

// listPassingCoins returns, in ascending order, the coins of e whose result is a pass, or all if e has no results.
func listPassingCoins(e *Event) []Version {
	coins := make([]Version, 0, len(e.Coins))
	for index, version := range e.Coins {
		if len(e.Results) == 0 || e.Results[index] == "pass" {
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

// addTickets adds the tickets of a ticket reply or of a tickets event.
func (t *ticketTable) addTickets(e *Event) {
	if len(e.Tickets) == 0 {
		return
	}
	set := &ticketSet{slices.Clone(e.Tickets), e.Target, e.Epoch, e.SentAt, e.Time, listPassingCoins(e)}
	for index := 0; e.Type == "reply" && index < len(set.names); index++ {
		set.names[index].Issuer = e.Server
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sets == nil {
		t.sets = map[int][]*ticketSet{}
	}
	sets := t.sets[e.Wallet]
	for len(sets) > 0 && sets[0].receivedAt+ticketRetention < e.Time {
		sets = sets[1:]
	}
	t.sets[e.Wallet] = append(sets, set)
}

// findTickets appends to found, for each of e.Tickets, the set in which e.Wallet last received it, or nil.
func (t *ticketTable) findTickets(found []*ticketSet, e *Event) []*ticketSet {
	t.mutex.Lock()
	sets := t.sets[e.Wallet]
	t.mutex.Unlock()
	for _, name := range e.Tickets {
		found = append(found, nil)
		for _, set := range slices.Backward(sets) {
			if slices.Contains(set.names, name) {
				found[len(found)-1] = set
				break
			}
		}
	}
	return found
}

// applyTickets takes tickets that a wallet collected through a relay. Each is its issuer's pass for all e.Coins.
func (c *Checker) applyTickets(e *Event) {
	c.tickets.addTickets(e)
	reply := Event{Time: e.Time, SentAt: e.SentAt, Op: "ticket"}
	c.forEachCoin(e, func(index int, state *coinState) {
		for _, name := range e.Tickets {
			reply.Server = name.Issuer
			c.checkGeneration(&reply, state, e.Coins[index][1], e.Coins[index][1])
		}
	})
}
