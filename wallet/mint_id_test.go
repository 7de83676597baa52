package wallet

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

func TestOneServerMakesNoCoinIDUsed(t *testing.T) {
	for _, test := range []struct {
		recordCount, voteCount, emptyCount int
		isUsed, isUnused                   bool
	}{
		{0, 0, 13, false, true},
		{0, 0, 12, false, false},
		{1, 0, 13, false, true},
		{0, 1, 24, false, true},
		{1, 0, 12, false, false},
		{1, 12, 12, false, false},
		{0, 2, 23, false, false},
		{2, 0, 23, true, false},
	} {
		var status client.CoinStatus
		index := 0
		for state, count := range map[client.ServerState]int{
			client.ServerSuperseded: test.recordCount, client.ServerVoted: test.voteCount, client.ServerNoNumber: test.emptyCount,
		} {
			for range count {
				status.Servers[index] = state
				index++
			}
		}
		if isUsed, isUnused := isIDUsed(&status), isIDUnused(&status, fleet.ServerCount); isUsed != test.isUsed || isUnused != test.isUnused {
			t.Errorf("isUsed is %t and isUnused is %t, expected %+v", isUsed, isUnused, test)
		}
	}
}

func TestVotesForAnEarlierMintAreNamedAsTheCause(t *testing.T) {
	var status client.CoinStatus
	for index, expected := range []string{"an outage", "2 servers show an unfinished mint"} {
		status.Servers[index] = client.ServerVoted
		if err := buildUnconfirmedIDError(&status, "an outage"); !errors.Is(err, ErrNoQuorum) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error with %d votes is %v, expected ErrNoQuorum with %q", index+1, err, expected)
		}
	}
}

func TestSkippedReservationHidesNoVotesAtTheNextID(t *testing.T) {
	const nextID = 1
	const empty, voted, recorded = client.ServerNoNumber, client.ServerVoted, client.ServerSuperseded
	for states, expected := range map[[3]client.ServerState]string{
		{empty, empty, empty}: "[]", {voted, empty, empty}: "[0]", {voted, voted, recorded}: "[0 2]",
		{voted, voted, empty}: "stop at 1", {recorded, empty, voted}: "stop at 2", {client.ServerUnreachable, empty, empty}: "stop at 0",
	} {
		statuses := make([]client.CoinStatus, len(states))
		for index, state := range states {
			statuses[index].Coin = coin.ID(index)
			for server := range fleet.ServerCount {
				statuses[index].Servers[server] = state
			}
		}
		usedIDs, unconfirmed := classifyIDs(statuses, nextID, fleet.ServerCount)
		actual := fmt.Sprint(usedIDs)
		if unconfirmed != nil {
			actual = fmt.Sprint("stop at ", unconfirmed.Coin)
		}
		if actual != expected {
			t.Errorf("states %v give %q, expected %q", states, actual, expected)
		}
	}
}
