package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// buildVersion2Lineage returns the lineage of server in a fleet whose servers have each served under ID 1.
func buildVersion2Lineage(server coin.ServerIndex) []byte {
	var entries []string
	for index := range coin.MaxServers {
		entries = append(entries, fmt.Sprintf(`{"Server":%d,"ID":1,"Predecessors":null,"Number":1}`, index))
	}
	// Only this server has heard of an aborted recovery of server 9.
	if server == 5 {
		entries = append(entries, `{"Server":9,"ID":2,"Predecessors":[1],"Number":2}`)
	}
	return fmt.Appendf(nil, `{"version":2,"set":[%s],"accounted":[1],"current":1,"last_served":1}`, strings.Join(entries, ","))
}

func TestFleetWithUnsignedIncarnationsRecoversIntoOneEpoch(t *testing.T) {
	t.Parallel()
	f := startRepairFleet(t, 1)
	for _, driver := range f.drivers {
		driver.takeQueues()
	}
	for server := range f.size.All().Members() {
		coins := f.openEmptyStore(server)
		coins.PutMeta(buildVersion2Lineage(server))
		f.startNode(server, coins)
	}
	f.runUntil(f.isServing)
	// A wiped server learns the unsigned entries, and continues their numbers.
	f.now += time.Millisecond
	f.startNode(0, f.openEmptyStore(0))
	f.runUntil(f.isServing)
	for server := range f.size.All().Members() {
		members, expectedNumber := f.getMembers(server), uint32(2)
		if server == 0 {
			expectedNumber = 3
		}
		if number, cause := members.CountIncarnations(), members.GetDiscardCause(); number != expectedNumber || (cause != "") != (server == 0) {
			t.Errorf("server %d has incarnation %d and discard cause %q, expected %d and a discard of server 0 alone", server, number, cause, expectedNumber)
		}
	}
	if wipedCount, holderCount := len(f.getMembers(0).GetLineage().Set), len(f.getMembers(5).GetLineage().Set); wipedCount != 51 || holderCount != 52 {
		t.Errorf("servers 0 and 5 have %d and %d entries, expected 51 and 52", wipedCount, holderCount)
	}
}
