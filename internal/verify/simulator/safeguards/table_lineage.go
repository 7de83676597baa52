package main

const (
	setFile               = "protocol/replica/incarnation.go"
	foreignFile           = "protocol/replica/foreign.go"
	membershipLineageFile = "server/membership/lineage.go"
	admissionFile         = "server/membership/admission.go"
	replicaPackage        = "protocol/replica"
	evictionTest          = "TestDisksAreJudgedAfterTheirIncarnationsWereEvicted"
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
	remove("Vouching by a recovery quorum precedes an announcement", membershipLineageFile, "ComputeNumbers(replica.TrustEstablished)", "ComputeNumbers(replica.TrustVouched)").
		testedBy("server", "TestIncarnationIsAnnouncedBeforeCatchUpEvenWithoutItsHeartbeats"),
	remove("An unknown own ID stops a paused process", membershipLineageFile, "(hasUnknownOwnID ||", "(hasUnknownOwnID && false ||").
		exposedBy("paused_process_votes_after_failover"),
	remove("An unknown own ID stops a process with an earlier witness", membershipLineageFile, "(hasUnknownOwnID ||", "(hasUnknownOwnID && false ||").
		exposedBy("earlier_witness_votes_after_failover"),
	remove("An unknown own ID starts a recovery, whatever its number", membershipLineageFile, "return !isKnown &&", "return !isKnown && incarnation.Number > t.lineage.Number &&").
		testedBy("server", "TestNoViewServesInTheEpochOfAnUnknownOwnID"),
	remove("An unknown own ID, or the vouch for it, stops a process of an equal number", membershipLineageFile, "(hasUnknownOwnID ||", "(hasUnknownOwnID && false ||").
		and(lineageFile, "return slices.ContainsFunc(l.listOwn(self), l.isUnaccounted) ||", "return !l.Discarded && l.IsAbandoned(self) ||").
		testedBy("server", "TestProcessRecoversAfterAnotherServedUnderAnEqualNumber"),
	remove("An unknown own ID stops the service before the epoch changes", membershipLineageFile, "	// BeginRecovery precedes storeLineage", "	t.storeLineage()\n	//").
		testedBy("server", "TestNoViewServesInTheEpochOfAnUnknownOwnID"),
	remove("An unknown own ID is not missed by a restore", "client/restore/page.go", "return rpc.FindLargestEpoch(p.unfenced, &p.epochs).Len()", "return p.unfenced.Len()").
		testedBy("client", "TestScanIsNotCoveredBy13ServersInTwoEpochs"),
	remove("The epoch covers every field", setFile, "uint32(i.Horizon))", "0)").
		testedBy(replicaPackage, "TestEpochCoversEveryFieldButTrust"),
	remove("A foreign disk is discarded", membershipLineageFile, "		t.discardForeignDisk(now)\n", "").
		exposedBy("foreign_disk_trusted"),
	remove("A foreign disk's witness fails in a clone", "store/witness.go", `return bootID + " " + directoryID`, "return bootID").
		exposedBy("cloned_disks_take_coin"),
	remove("A foreign disk is not confirmed by other foreign disks", foreignFile, "(incarnation)].Len() > size.RollbackBound()", "(incarnation)].Len() > 1").
		exposedBy("foreign_disks_vouch_for_each_other"),
	remove("A foreign disk is not confirmed by one peer", foreignFile, "return vouchers.Len() >= 2", "return vouchers.Len() >= 1").
		exposedBy("faulty_server_vouches_for_foreign_disk"),
	remove("A foreign disk's set is dropped", incarnationFile, "read.sets[peer] = nil", "_ = peer").
		exposedBy("foreign_disks_vouch_for_each_other"),
	remove("A foreign disk may be a last holder", incarnationFile, " && !t.checkIsAmbiguous()", "").
		testedBy(simulatorPackage, "TestRollbackAcrossAFleetRebootWaitsForTrustedDisks"),
	remove("A foreign disk has established IDs", foreignFile, "== TrustEstablished && !isConfirmed(incarnation) {", ">= TrustVouched && !isConfirmed(incarnation) {").
		testedBy(replicaPackage, "TestDiskIsForeignWithLoneEstablishedIDsOfSevenServers"),
	remove("Discarded servers count up to the rollback bound", "protocol/replica/recovery_quorum.go", "peers.Len()-excessCount", "peers.Len()-0*excessCount").
		testedBy(simulatorPackage, "TestTooManyDiscardedServersWaitForAnOperator"),
	remove("Discarded data is archived", membershipLineageFile, "t.store.RequestArchive()", "").
		testedBy(simulatorPackage, "TestArchiveHoldsTheDataThatCatchUpHasOverwritten"),
	remove("One peer's log position starts no recovery", "server/membership/heartbeat.go", "ahead.Len() >= 2", "ahead.Len() >= 1").
		testedBy("server", "TestOnePeersLogPositionStartsNoRecovery"),
	remove("Ceiling: a catch-up below a peer's sum raises an alert", "server/membership/heartbeat.go", "	t.checkGenerationCeiling(from, heartbeat)\n", "").
		testedBy(simulatorPackage, "TestDoubleSpendIsReportedAfterTheCoinHasMovedOn"),
	remove("Ceiling: a fenced coin raises no alert", "server/recovery/generation_tally.go", "int64(highest) + 1 - int64(state.Record.Generation)", "0 * int64(highest)").
		exposedBy("unreliable_reports_clear_fence"),
	remove("Ceiling: a vote that an absent peer may hold raises no alert", "server/recovery/generation_tally.go", "len(peerReports) < int(size)-1 || ", "").
		exposedBy("absent_holder_raises_false_alert"),
	remove("Ceiling: a vote that one peer holds raises no alert", "server/recovery/generation_tally.go", " || state.CountNewerRecords(peerReports) > 0", "").
		exposedBy("lone_holder_raises_false_alert"),
	remove("Window: a set is in one heartbeat at a time", "server/membership/heartbeat.go", " && window.admitSet(t.setRevision)", "").
		testedBy("server", "TestSlowLinkQueuesNoRepeatedIncarnationSet"),
	remove("Window: a set read has one answer at a time", incarnationFile, "!t.peers.windows[from].admitReply(request.ID)", "false").
		testedBy("server", "TestSlowLinkQueuesNoRepeatedIncarnationSet"),
	remove("Window: an echo releases a lost set", "server/membership/set_window.go", "max(previous, heartbeat.Echo)", "previous").
		testedBy("server", "TestLostIncarnationSetsAreSentAgain"),
	remove("Bound: a lone entry needs its server's signature", admissionFile, "!incarnation.VerifySignature(t.signer.Fleet, t.listIdentityKeys(incarnation.Server))", "false").
		testedBy("server", "TestIncarnationsWithoutTheirServersSignatureAreIgnored"),
	remove("Bound: the set evicts entries", setFile, "len(union) <= MaxIncarnationsPerKey", "true").
		testedBy("server", "TestOneServerAddsABoundedNumberOfIncarnations"),
	remove("Bound: a peer has a quota", admissionFile, " || !a.takeQuota(a.sender)", "").
		testedBy("server", "TestOneServerAddsItsIncarnationsAtABoundedRate"),
	remove("Bound: forwarded entries use the quota", admissionFile, "a.takeQuota(incarnation.Server)", "").
		testedBy("server", "TestIncarnationsFromOtherPeersUseTheQuotaOfTheirServer"),
	remove("Bound: a message costs few verifications", admissionFile, "a.verificationCount >= maxVerifications", "false").
		testedBy("server", "TestOneServerAddsItsIncarnationsAtABoundedRate"),
	remove("Bound: a number rises in small steps", admissionFile, "uint64(incarnation.Number) > uint64(a.senderNumber)+maxNumberStep", "false").
		testedBy("server", "TestIncarnationNumberOfAPeerRisesInBoundedSteps"),
	remove("Bound: a number's limit does not wrap", admissionFile, "uint64(incarnation.Number) > uint64(a.senderNumber)+", "incarnation.Number > a.senderNumber+").
		testedBy("server", "TestForwardedEntryWithAHugeNumberBlocksNoRecovery"),
	remove("Bound: a new ID names the last served one", lineageFile, "	delete(hasSuccessor, l.LastServed)\n", "").
		testedBy(replicaPackage, "TestUnsignedIDThatNoPeerKnowsHidesNoAbandonedDisk"),
	remove("Bound: a crash loop keeps to the quota", incarnationFile, "maxIncarnationDelay = newEntryInterval", "maxIncarnationDelay = 10 * time.Second").
		testedBy("server", "TestCrashLoopTakesIDsNoFasterThanPeersAdmitThem"),
	remove("Bound: unsigned entries are outside the epoch", setFile, "s[index].KeyNumber != 0 && ", "").
		testedBy("server", "TestFleetWithUnsignedIncarnationsRecoversIntoOneEpoch"),
	remove("Eviction spares vouched entries", setFile, "incarnation.Trust == TrustNone || vouchedCount >= MaxIncarnationsPerKey", "true").
		testedBy(replicaPackage, "TestUnvouchedEntriesHideNoAbandonedDisk"),
	remove("Eviction hides no abandoned disk", lineageFile, " || l.hasUnaccountedGap(self)", "").
		testedBy(simulatorPackage, evictionTest),
	remove("Eviction hides no horizon from a disk", lineageFile, "if l.hasUnaccountedGap(self) {", "if false {").
		testedBy(replicaPackage, "TestDiskFromBeforeTheRetainedIDsIsDiscardedWithHorizon0"),
	remove("Eviction hides no horizon from a wallet", setFile, " && incarnation.Number > s.getEvictedNumber(incarnation.Server, incarnation.KeyNumber)", "").
		testedBy(replicaPackage, "TestHorizonIs0WhereAnEntryMayBeEvicted"),
	remove("Eviction of the own ID starts a recovery", lineageFile, "l.Set.getEvictedNumber(self, signer.KeyNumber) >= l.Number", "false").
		testedBy(replicaPackage, "TestServerWhoseIDIsOutrankedTakesOneThatChangesTheEpoch"),
	remove("Eviction spares a new ID", lineageFile, "entries != nil && number <= entries[0].Number", "false").
		testedBy(replicaPackage, "TestServerWhoseIDIsOutrankedTakesOneThatChangesTheEpoch"),
	remove("Eviction makes no disk foreign", foreignFile, "p.countEvictions(incarnation) >= 2", "false").
		testedBy(simulatorPackage, evictionTest),
	remove("Eviction hides no foreign disk", foreignFile, "servers.Has(holder)", "false").
		testedBy(replicaPackage, "TestEvictedIDsMakeADiskForeignOnlyWithAnUnconfirmedOwnID"),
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
	remove("A wallet lowers a false incarnation number", ledgerRecoveryFile, "case reply.Incarnations < baseline.handled &&", "case false &&").
		testedBy("server", "TestWalletLowersAFalseHandledIncarnation"),
}
