package simulator

import (
	"fmt"
	"strings"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/wire"
)

// path is something that a schedule has to reach for its checks to mean anything.
type path int

const (
	pathSaved path = iota
	pathSavedByLocks
	pathSavedInLaterRound
	pathLock
	pathPermitForOneTag
	pathVoteWithoutBallot
	pathVoteDropped
	pathRejoined
	pathInvalidPayment
	pathEarlierVoteDiscarded
	pathRoundAdvance
	pathRollback
	pathStaleProcessServed
	pathReplacement
	pathBoundRequest
	pathIncarnation
	pathDiscard
	pathAdoption
	pathFenceClearedWhileServing
	pathMissedRecord
	pathHorizonReported
	pathNotice
	pathNoticeFromBackup
	pathNoticeDeclined
	pathTicketsPushed
	pathBoxOpened
	pathRepairWaited
	pathTargetUnreachable
	pathMerklePathTicket
	pathTicketKeyedFix
	pathFix
	pathEarlyFix
	pathCrashAfterEarlyFix
	pathDamageDuringRecovery
	pathFixRefused
	pathTicketExpired
	pathRelayedReply
	pathReplyDropped
	pathCheckpoint
	pathCrashInDiskOperation
	pathWalletCrash
	pathSavedByCopy
	pathDiskCorrupted
	pathMessageFalsified
	pathMovedWithoutFaultyServer
	pathWaitedForFaultyServer
	pathFaultyServerDecided
	pathCertificateForged
	pathSharedFix
	pathAccountLoaded
	pathReferral
	pathFixThroughSeparateRelay
	pathLostRelayReported
	pathRelayLied
	pathResultForged
	pathCount
)

var pathNames = [pathCount]string{
	"transfer saved", "transfer saved by locks", "transfer saved after round 0", "vote locked", "one tag permitted",
	"vote cast without a ballot", "vote dropped", "fenced server rejoined", "payment found invalid",
	"vote or round of an earlier release discarded",
	"round advanced", "disk restored or wiped", "stale process served after a failback",
	"operator replaced", "request bound to a successor's key",
	"incarnation taken", "disk that had served discarded",
	"record adopted", "fence cleared while serving", "missed record learned",
	"recovery with a horizon above 0 reported", "notice received", "notice received from a backup", "notice declined",
	"tickets pushed",
	"box opened", "repair waited at its relay", "target unreachable from a relay", "ticket requested with a Merkle path", "fix keyed by tickets",
	"fix applied", "fix applied during a catch-up", "crash between such a fix and serving",
	"damage found during a recovery",
	"fix refused", "tickets expired in a wallet",
	"reply relayed", "chosen reply dropped", "checkpoint", "crash in a disk operation", "wallet crashed", "transfer saved by a copy of the wallet",
	"disk corrupted", "peer message falsified", "coin moved after the faulty server stopped", "transfer waited for its replacement",
	"record stored that needed its vote or lock", "certificate forged",
	"fix covered several accounts", "account loaded for a repair",
	"wallet referred to a separate relay", "fix forwarded by a separate relay", "backup reported a lost relay",
	"separate relay lied", "result of a fix forged",
}

// Coverage counts how often one schedule reached each rare path, or how many schedules of a search did.
type Coverage [pathCount]int

// AddSchedule adds 1 for each path that one schedule reached.
func (c *Coverage) AddSchedule(schedule *Coverage) {
	for index, count := range schedule {
		c[index] += min(count, 1)
	}
}

// addDecision counts the paths of the first decision of a generation.
func (c *Coverage) addDecision(key *tallyKey) {
	c[pathSaved]++
	if key.isLock {
		c[pathSavedByLocks]++
	}
	if key.round > 0 {
		c[pathSavedInLaterRound]++
	}
}

// addPacket counts the paths that an honest wallet's packet shows.
func (c *Coverage) addPacket(packet []byte) {
	for envelope := range wire.ParseEnvelopes(packet) {
		if bundle, ok := wire.ParseBundleHeader(envelope.Frame); ok && bundle.Declined != 0 {
			c[pathNoticeDeclined]++
		}
		if header, ok := channel.ParseHeader(envelope.Frame); ok && header.Kind == channel.KindTicketKeyed {
			c[pathTicketKeyedFix]++
		}
	}
}

// addReply counts the paths that a reply to an honest wallet shows. A push has no Poll in its request.
func (c *Coverage) addReply(request *wire.Request, reply *wire.Reply) {
	switch {
	case reply.Op == wire.OpTicket:
		c[pathMerklePathTicket]++
	case reply.Collect != nil && reply.Collect.State == wire.CollectWaiting:
		c[pathRepairWaited]++
	case reply.Collect != nil && reply.Collect.State == wire.CollectUnreachable:
		c[pathTargetUnreachable]++
	}
	if reply.Notice == nil {
		return
	}
	for _, repair := range reply.Notice.Repairs {
		if repair.Tickets != nil {
			c[pathTicketsPushed]++
		}
	}
	if reply.Notice.Referral != nil {
		c[pathReferral]++
	}
	if reply.Notice.IsPartnerRelayLost {
		c[pathLostRelayReported]++
	}
	c[pathNotice] += len(reply.Notice.Repairs)
	if request.Poll != nil && request.Poll.IsBackup {
		c[pathNoticeFromBackup] += len(reply.Notice.Repairs)
	}
	for _, recovery := range reply.Notice.Recoveries {
		if recovery.Horizon > 0 {
			c[pathHorizonReported]++
		}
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
