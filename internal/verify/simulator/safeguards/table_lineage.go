package main

const (
	setFile               = "protocol/replica/incarnation.go"
	foreignFile           = "protocol/replica/foreign.go"
	membershipLineageFile = "server/membership/lineage.go"
	clockFile             = "server/membership/clock.go"
	clockTest             = "TestOneServersClockMovesNoOtherAndStartsNoAudit"
)

// lineageSafeguards limit what one server's incarnations, counts and clock can cause.
var lineageSafeguards = []safeguard{
	remove("Vouching needs two peers", setFile, "incarnation.Trust).Len() < 2", "incarnation.Trust).Len() < 1").
		testedBy("server", "TestOneServerCannotForgeAnIncarnationOfAnother"),
	remove("Vouching follows two peers", setFile, "incarnation.Trust).Len() < 2", "incarnation.Trust).Len() < 4").
		exposedBy("wiped_servers_forget_vouches"),
	remove("Vouching follows only the ID's own server", setFile, " && incarnation.Server == from", "").
		testedBy("server", "TestOneServerCannotForgeAnIncarnationOfAnother"),
	remove("Vouching by a recovery quorum precedes catch-up", membershipLineageFile, "t.taken, replica.TrustVouched", "t.taken, replica.TrustNone").
		exposedBy("serving_with_one_voucher"),
	remove("Vouching by a recovery quorum precedes an announcement", setFile, "incarnation.Trust < TrustEstablished", "incarnation.Trust < TrustVouched").
		testedBy("server", "TestIncarnationIsAnnouncedBeforeCatchUpEvenWithoutItsHeartbeats"),
	remove("The epoch covers every field", setFile, "uint32(incarnation.Horizon))", "0)").
		testedBy("protocol/replica", "TestEpochCoversEveryFieldButTrust"),
	remove("A foreign disk is discarded", membershipLineageFile, "		t.discardForeignDisk(now)\n", "").
		exposedBy("foreign_disk_trusted"),
	remove("A foreign disk is not confirmed by other foreign disks", foreignFile, "(incarnation)].Len() > size.RollbackBound()", "(incarnation)].Len() > 1").
		exposedBy("foreign_disks_vouch_for_each_other"),
	remove("A foreign disk is not confirmed by one peer", foreignFile, "return vouchers.Len() >= 2", "return vouchers.Len() >= 1").
		exposedBy("faulty_server_vouches_for_foreign_disk"),
	remove("A foreign disk's set is dropped", incarnationFile, "read.sets[peer] = nil", "_ = peer").
		exposedBy("foreign_disks_vouch_for_each_other"),
	remove("A foreign disk may be a last holder", incarnationFile, " && !t.checkIsAmbiguous()", "").
		testedBy(simulatorPackage, "TestRollbackAcrossAFleetRebootWaitsForTrustedDisks"),
	remove("A foreign disk has established IDs", foreignFile, "== TrustEstablished && !isConfirmed(incarnation) {", ">= TrustVouched && !isConfirmed(incarnation) {").
		testedBy("protocol/replica", "TestDiskIsForeignWithLoneEstablishedIDsOfSevenServers"),
	remove("Discarded servers count up to the rollback bound", "protocol/replica/recovery_quorum.go", "peers.Len()-excessCount", "peers.Len()-0*excessCount").
		testedBy(simulatorPackage, "TestTooManyDiscardedServersWaitForAnOperator"),
	remove("Discarded data is archived", membershipLineageFile, "t.store.RequestArchive()", "").
		testedBy(simulatorPackage, "TestArchiveHoldsTheDataThatCatchUpHasOverwritten"),
	remove("One peer's log position starts no recovery", "server/membership/heartbeat.go", "ahead.Len() >= 2", "ahead.Len() >= 1").
		testedBy("server", "TestOnePeersLogPositionStartsNoRecovery"),
	remove("One peer's new entries are bounded", setFile, " || takeQuota())", " || true)").
		testedBy("server", "TestOneServerAddsABoundedNumberOfIncarnations"),
	remove("One peer's incarnation number is bounded", setFile, "min(numbers[server], vouchedCounts[server])", "max(numbers[server], 0)").
		testedBy("server", "TestIncarnationNumberOfAPeerIsBoundedByItsIDs"),
	remove("One peer's clock moves no other", clockFile, "readings[len(readings)-2]", "readings[len(readings)-1]").
		testedBy("server", clockTest),
	remove("One peer's clock pauses in the lead", clockFile, "len(readings)+1 >= t.Size.Quorum()", "false").
		testedBy("server", clockTest),
	remove("One peer's stamp starts no audit", "client/repair/monitor.go", "m.dueServers.Len() < 2", "m.dueServers.Len() < 1").
		testedBy("server", clockTest),
	remove("One peer's stamp counts only for itself", horizonFile, "stamps.Repair-stamps.Vote <= maxStampLead", "true").
		testedBy("client", "TestOneServersHighStampPutsACoinAtRiskOnlyThere"),
	remove("One peer's list is checked under a key that it lacks", "server/recovery/requests.go", "peer == comparison.source", "false").
		testedBy("server", "TestSourceOfARangeNeverLearnsItsDigestKey"),
	remove("A discarded record resets the horizon after a rejoin too", "server/recovery/range_comparison.go", "(isReverted ||", "(isReverted && false ||").
		exposedBy("rejoined_record_below_horizon"),
	remove("A wallet lowers a false incarnation number", horizonFile, "if reported >= handledAtRequest ||", "if true ||").
		testedBy("server", "TestWalletLowersAFalseHandledIncarnation"),
}
