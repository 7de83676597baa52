package simulator

import (
	"fmt"
	"strings"
)

// path is something that a schedule has to reach for its checks to mean anything.
type path int

const (
	pathSaved path = iota
	pathRoundAdvance
	pathRollback
	pathIncarnation
	pathDiscard
	pathAdoption
	pathFenceClearedWhileServing
	pathMissedRecord
	pathAbstention
	pathFix
	pathFixRefused
	pathTicketExpired
	pathRelayedReply
	pathReplyDropped
	pathCheckpoint
	pathCrashInDiskOperation
	pathWalletCrash
	pathSavedByCopy
	pathCount
)

var pathNames = [pathCount]string{
	"transfer saved", "round advanced", "disk restored or wiped", "incarnation taken", "disk that had served discarded",
	"record adopted", "fence cleared while serving", "missed record learned", "abstention cast",
	"fix applied", "fix refused", "tickets expired in a wallet",
	"reply relayed", "chosen reply dropped", "checkpoint", "crash in a disk operation", "wallet crashed", "transfer saved by a copy of the wallet",
}

// Coverage counts how often one schedule reached each rare path, or how many schedules of a search did.
type Coverage [pathCount]int

// AddSchedule adds 1 for each path that one schedule reached.
func (c *Coverage) AddSchedule(schedule *Coverage) {
	for index, count := range schedule {
		c[index] += min(count, 1)
	}
}

// String returns one line per path.
func (c *Coverage) String() string {
	var text strings.Builder
	for index, count := range c {
		fmt.Fprintf(&text, "%9d  %s\n", count, pathNames[index])
	}
	return text.String()
}
