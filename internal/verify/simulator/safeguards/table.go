package main

import (
	"slices"

	"example.com/lodestone/internal/verify/overlay"
)

func remove(name, path, original, replacement string) safeguard {
	return safeguard{name: name, testPackage: simulatorPackage, edits: []overlay.Edit{{Path: path, Original: original, Replacement: replacement}}}
}

// and adds an edit, for a safeguard that several lines enforce.
func (s safeguard) and(path, original, replacement string) safeguard {
	s.edits = append(s.edits, overlay.Edit{Path: path, Original: original, Replacement: replacement})
	return s
}

func (s safeguard) exposedBy(trace string) safeguard {
	return s.testedBy(simulatorPackage, "TestTraces/"+trace)
}

func (s safeguard) testedBy(testPackage, test string) safeguard {
	s.testPackage, s.test = testPackage, test
	return s
}

const simulatorPackage = "verify/simulator"

const (
	reportFile         = "protocol/quorum/report.go"
	transferFile       = "protocol/replica/transfer.go"
	repairFile         = "protocol/replica/repair.go"
	recoveryFile       = "protocol/replica/recovery.go"
	lineageFile        = "protocol/replica/lineage.go"
	membershipFile     = "server/membership/table.go"
	reporterFile       = "server/recovery/reporter.go"
	fixFile            = "server/repair/fix.go"
	issuerFile         = "server/repair/issuer.go"
	targetFile         = "server/repair/target.go"
	ticketFile         = "protocol/ticket/ticket.go"
	horizonFile        = "client/ledger/horizon.go"
	ledgerRecoveryFile = "client/ledger/recovery.go"
	subscriptionFile   = "server/subscription/service.go"
	queryFile          = "server/transfer/query.go"
	incarnationFile    = "server/membership/set_read.go"
	catchUpFile        = "server/recovery/catch_up.go"
	abstentionFile     = "server/transfer/abstention.go"
	stallFile          = "server/transfer/stall.go"
	antiEntropyFile    = "server/recovery/anti_entropy.go"
)

var safeguards = slices.Concat(protocolSafeguards, lineageSafeguards, relaySafeguards, successionSafeguards, loadSafeguards)

var protocolSafeguards = []safeguard{
	{name: "None (control)", testPackage: simulatorPackage},

	// Transfer.
	remove("Saved needs a fast quorum of votes", reportFile, "len(reports) < n.FastQuorum()", "false").
		and(reportFile, ">= n.FastQuorum()", ">= n.Quorum()").
		and("client/transfer/item.go", "count < size.FastQuorum() && ", "false && ").
		exposedBy("saved_at_bare_quorum"),
	remove("Saved needs a fast quorum of votes among more replies", reportFile, ">= n.FastQuorum()", ">= n.Quorum()").
		testedBy("protocol/quorum", "TestIsSavedMatchesReference"),
	remove("Saved needs a quorum of ANs", "client/transfer/item.go", " && item.findNumberHolders(size).Len() >= size.Quorum()", "").
		exposedBy("saved_without_numbers"),
	remove("A saved coin does not wait for its transfer", "client/transfer/pass.go", "t.releaseSavedCoins(t.passCount - 1)", "").
		testedBy(simulatorPackage, "TestSavedCoinIsRepairedWhileAnotherOfItsTransferIsPending"),
	remove("A wallet counts replies of one epoch", "client/check/report_set.go", "range rpc.FindLargestEpoch(s.Answered, &s.Epochs).Members()", "range (s.Answered | rpc.FindLargestEpoch(s.Answered, &s.Epochs)).Members()").
		and("client/transfer/item.go", "return rpc.FindLargestEpoch(", "return holders | rpc.FindLargestEpoch("),
	remove("Query replies are of the current epoch", queryFile, "return q.request.Epoch == r.members.GetEpoch()", "return true").
		and(queryFile, "reply.Epoch == q.request.Epoch", "true").
		exposedBy("no_epoch_in_queries"),
	remove("Endorsements are bound to the epoch", "protocol/ticket/ticket.go", "labelEndorsement), epoch,", "labelEndorsement), 0,").
		exposedBy("no_epoch_in_endorsements"),
	remove("A certificate needs a quorum", reportFile, "r.Supports(record, round) }) >= n.Quorum()", "r.Supports(record, round) }) >= n.Quorum()-1"),
	remove("A certificate has votes of one round", reportFile, "r.Record == record || r.Round == round && r.IsVoteFor(record)", "r.Record == record || r.IsVoteFor(record)"),
	remove("A dead round ends", transferFile, "size.IsRoundDead(reports, s.Record, round)", "false").
		exposedBy("no_rounds"),
	remove("A round is dead only with the missing votes counted", reportFile, "+int(n)-decidedCount < n.Quorum()", " < n.Quorum() && decidedCount >= n.Quorum()").
		exposedBy("round_advanced_while_undecided"),
	remove("An attested record is adopted without a certificate", transferFile, "awaitedCount, s.Record.Generation); ok", "awaitedCount, s.Record.Generation); ok && false").
		exposedBy("saved_record_frozen_by_two_outages"),
	remove("An attested record that a quorum refutes is not adopted", reportFile, "Count(reports, isRefuting)+awaitedCount < n.Quorum()", "Count(reports, isRefuting) >= 0").
		testedBy("protocol/quorum", "TestFindAttestedRecordBoundaries"),
	remove("An attested record awaits the peers that may refute it", queryFile, "reports, q.awaitedCount)", "reports, 0)").
		testedBy(simulatorPackage, "TestRecordThatAQuorumRefutesIsNotAdoptedFromTheFirstReplies"),
	remove("An attested record needs more holders than the rollback bound", reportFile, "countAttestedRecords(reports, record) >= n.AdoptionThreshold()", "countAttestedRecords(reports, record) >= n.RollbackBound()").
		testedBy("protocol/quorum", "TestFindAttestedRecordBoundaries"),
	remove("A corrupt round hides no vote from a complete query", reportFile, "r.Round-round != 1 ||", "r.Round == round ||").
		exposedBy("corrupt_round_ends_certified_round"),
	remove("A corrupt round hides no vote while a server is absent", reportFile, "|| !hasAllAttestations)", "|| hasAllAttestations && false)").
		exposedBy("corrupt_round_ends_round_of_absent_holder"),
	remove("A corrupt round is not assumed of a correct server", reportFile, "|| !hasAllAttestations)", "|| hasAllAttestations || true)").
		exposedBy("lone_higher_round_vote_blocks_split"),
	remove("A dead-round proof is for the current generation", reportFile, "r.Attests(record) && r.HasUsedRound(round)", "!r.Fenced && r.HasUsedRound(round)"),
	remove("The request's round is not obeyed", transferFile, "	if s.Fenced || s.HasVote ||", "	s.advanceRound(ballot.Round)\n	if s.Fenced || s.HasVote ||").
		exposedBy("request_round_obeyed"),
	remove("One vote per round", transferFile, "s.Fenced || s.HasVote ||", "s.Fenced ||"),
	remove("A vote needs the record that it spends", transferFile, "s.Record.Generation != ballot.Generation || ", "").
		and(transferFile, "	switch {\n	case s.Record.Generation == 0:", "	if s.HasVote = false; ballot.Generation > s.Record.Generation && ballot.TokenRoot != nil {\n"+
			"		s.installRecord(quorum.Record{Generation: ballot.Generation, Tag: coin.BuildTag(*ballot.TokenRoot, coin.Memo{})})\n	}\n	switch {\n	case s.Record.Generation == 0:"),
	remove("A vote needs the spend token", transferFile, "s.Number.DeriveToken().Equal(ballot.Token)", "true"),
	remove("A vote without an AN needs the token's path", transferFile, " && *ballot.TokenRoot == s.Record.Tag.GetRoot()", ""),
	remove("A mint needs the signature", transferFile, "return ballot.HasMintSignature", "return true"),
	remove("Confirm keeps only the AN of a vote for the record", transferFile, "if s.IsVoteFor(record) {", "if s.HasVote {"),
	remove("Lagging servers are confirmed", "server/transfer/vote.go", "state.Fenced || state.Record.Generation < version.Generation", "state.Fenced").
		exposedBy("lagging_servers_not_confirmed"),
	remove("A wallet syncs its intent first", "client/transfer/manager.go", "if len(newEntries) == 0 {\n		start()", "if start(); true {\n		transfers = nil"),
	remove("Each intent has a nonce of its own", "client/transfer/manager.go", "Version.Coin, m.engine.DrawSecret())", "Version.Coin, 1)").
		exposedBy("copy_saves_again"),
	remove("Only the winning memo is saved", "client/transfer/item.go", "item.record.Tag.GetMemo() != item.intent.entry.Memo", "false").
		exposedBy("copy_saves_again"),
	remove("A restored intent gets a new memo", "client/transfer/manager.go", "pending := range m.engine.Ledger.ListIntents()", "pending := range m.engine.Ledger.ListIntents()[:0]").
		exposedBy("restored_intent_saves_again"),
	remove("A scan lists votes", "server/scan/scan.go", "state.HasVote && s.isSelected", "false && s.isSelected").
		exposedBy("scan_hides_votes"),
	remove("A scan does not count a server with a fence", "client/restore/page.go", "!reply.Scan.HasFence", "true").
		exposedBy("scan_hides_fences"),
	remove("A wallet follows a round back", "client/transfer/item.go", "Round: item.findCurrentRound()", "Round: item.round").
		exposedBy("wallet_keeps_rolled_back_round"),

	// Repair.
	remove("The issuers are asked", fixFile, "claimed.ticketed & valid &^ claimed.refused", "claimed.ticketed&valid").
		exposedBy("no_issuer_check"),
	remove("An issuer approves only its own generation", issuerFile, "return generation == version.Generation", "return generation > 0").
		exposedBy("no_issuer_check"),
	remove("No approval despite a vote", repairFile, "s.Record.Generation > 0 && !s.HasVote && ", "s.Record.Generation > 0 && ").
		exposedBy("issuer_approves_despite_vote"),
	remove("No ticket despite a vote", repairFile, "s.Record.Generation > 0 && !s.HasVote && ", "s.Record.Generation > 0 && ").
		and(repairFile, "	result := s.Classify(generation)\n", "	unvoted := *s\n	unvoted.HasVote = false\n	result := unvoted.Classify(generation)\n").
		exposedBy("ticket_despite_vote"),
	remove("No ticket from a fenced server", repairFile, " && !s.HasVote && !s.Fenced", " && !s.HasVote").
		and(repairFile, "	result := s.Classify(generation)\n", "	unfenced := *s\n	unfenced.Fenced = false\n	result := unfenced.Classify(generation)\n"),
	remove("A ticket needs the AN", repairFile, "s.HasNumber && s.Number.Equal(number) ||", "s.HasNumber ||"),
	remove("A fix checks the generation", repairFile, "case s.Record.Generation < record.Generation:\n		s.installRecord", "case s.Record != record:\n		s.installRecord").
		exposedBy("no_generation_check"),
	remove("A fix waits for the target's own vote", repairFile, "	case s.HasVote:\n		return ResultTransferPending\n	}\n	s.HasNumber",
		"	}\n	s.installRecord(record)\n	s.HasNumber"),
	remove("A fix keeps the fence", repairFile, "s.HasNumber, s.Number = true, number", "s.HasNumber, s.Number, s.Fenced = true, number, false").
		exposedBy("fix_clears_fence"),
	remove("A fix needs a quorum of issuers", fixFile, "claimed.approved.Len() >= size.Quorum() &&", "claimed.approved.Len() >= size.Quorum()-1 &&").
		and(targetFile, "if fix.issuers.Len() < t.size.Quorum() {", "if fix.issuers.Len() == 0 {").
		and(targetFile, "(entry.issuers&b.answered).Len() >= t.size.Quorum()", "true"),
	remove("The target verifies each separate ticket", fixFile, "!key.VerifyTicket(f.view.Epoch, presented.Expiry, digest, presented.MAC)", "false").
		exposedBy("fix_with_foreign_number"),
	remove("The target verifies the aggregate MAC", fixFile, "!ticket.EqualMACs(aggregate, request.AggregateMAC)", "false").
		exposedBy("aggregated_fix_with_foreign_number"),
	remove("Tickets expire", ticketFile, "min((time.Duration(expiry)-time.Duration(uptime))*TimeUnit, TTL)", "TTL").
		exposedBy("expired_ticket_accepted"),
	remove("An approval expires", fixFile, "now >= f.deadline, ", "false, ").
		exposedBy("approval_outlives_ticket"),
	remove("The shortest approval counts", fixFile, "min(f.deadline, askedAt+lifetime)", "max(f.deadline%math.MaxInt64, askedAt+lifetime)").
		exposedBy("longest_approval_counted"),
	remove("A restart voids tickets", membershipFile, "t.random.Fill(secret[:])", "secret[0], secret[1] = byte(t.Self), byte(peer)").
		exposedBy("ticket_outlives_issuer_process"),
	remove("An approval is of the ticket's process", fixFile, " || v.process != f.view.Processes[issuer]", "").
		exposedBy("approval_from_later_process"),
	remove("An approval is of the current epoch", fixFile, "f.view.Epoch != epoch", "false").
		exposedBy("approval_outlives_epoch"),

	// Key shares.
	remove("A key share needs a ticket", issuerFile, "		result := state.AuthorizeTicket(", "		if index == 0 {\n			reply.Share = key.DeriveShare(epoch, version)\n		}\n		result := state.AuthorizeTicket("),
	remove("A ticket key needs a quorum of shares", targetFile, " || header.Issuers.Len() < t.size.Quorum()", "").
		testedBy("server", "TestTicketKeyOpensOnlyAFixUnderAQuorumOfShares"),
	remove("A ticket key opens only a fix", "server/frontend/request.go", "header.Kind == channel.KindTicketKeyed && request.Op != wire.OpFix", "false").
		testedBy("server", "TestTicketKeyOpensOnlyAFixUnderAQuorumOfShares"),

	// Horizons and stamps.
	remove("A recovery marks the coins at risk", horizonFile, "if held.stamps.IsAtRisk(server, horizon) {", "if held.stamps.IsAtRisk(server, horizon) && false {").
		exposedBy("horizon_misses_vote"),
	remove("A vote's stamp is stored", "client/transfer/confirmation.go", "item.Answered&^entry.UnconfirmedServers", "0").
		exposedBy("horizon_misses_vote"),
	remove("Compaction keeps the stamps", "client/ledger/ledger.go", "entries[len(entries)-1].setStamps(l.holdings[id].stamps)", "").
		exposedBy("horizon_misses_vote"),
	remove("A repair's stamp counts", "wire/poll.go", " || s.Repaired.Has(server) && s.Repair >= horizon", "").
		exposedBy("horizon_misses_repair"),
	remove("The horizon is the disk's stamp", membershipLineageFile, "t.getHorizon())", "t.shared.Clock.GetStamp(now))").
		exposedBy("horizon_misses_vote"),
	remove("The lowest unhandled horizon applies", "protocol/replica/stamp.go", "incarnation.Number > from && incarnation.Number <= to", "incarnation.Number > from && incarnation.Number == to").
		and("protocol/replica/stamp.go", "isFound[:to-from]", "isFound[:0]").
		exposedBy("only_latest_horizon_applied"),
	remove("A recovery applies only after the handled one", ledgerRecoveryFile, "recovery.From != known && recovery.From != stored", "false").
		testedBy("client/ledger", "TestRecoveryThatSkipsAnIncarnationIsRefused"),
	remove("Only a wallet with nothing to lose skips a recovery", ledgerRecoveryFile, " || l.HasConfirmedCoin(server)", "").
		exposedBy("reply_skips_recovery"),
	remove("An abandoned timeline lowers the horizon", lineageFile, "horizon = min(horizon, incarnation.Horizon)", "").
		exposedBy("horizon_of_abandoned_timeline"),
	remove("An acknowledgement from before a recovery confirms nothing", horizonFile, "return ack.Incarnation >= current.handled &&", "return true ||").
		exposedBy("old_acknowledgement_confirms"),
	remove("An acknowledgement's number alone does not date it", horizonFile, "ack.baseline == current ||", "true ||").
		testedBy("verify/simulator", "TestVoteWithAFalseIncarnationNumberConfirmsNothingOnTheReplacement"),
	remove("A server accounts for every vouched own ID", lineageFile, "return slices.ContainsFunc(l.listOwn(self), l.isUnaccounted) ||", "return !l.Discarded && l.IsAbandoned(self) ||").
		testedBy("verify/simulator", "TestSecondIncarnationOfOneNumberHidesNoLostNumber"),
	remove("A discarded, undecided AN resets the horizon", "server/membership/horizon.go", "if t.getHorizon() == 0 {", "if true {").
		exposedBy("undecided_vote_below_horizon"),
	remove("A discarded record without an AN resets the horizon", recoveryFile, "return s.Record.Generation > generation ||", "return s.HasNumber && s.Record.Generation > generation ||").
		and("server/recovery/range_comparison.go", "(isReverted ||", "(isReverted && stored.HasNumber ||").
		exposedBy("reverted_record_below_horizon"),
	remove("A higher round keeps a vote that has won", transferFile, "return s.IsVoteFor(r.Record)", "return false").
		exposedBy("higher_round_drops_winning_vote"),
	remove("A resumed memory image has horizon 0", "server/membership/horizon.go", "if t.hasServed {", "if false {").
		testedBy(simulatorPackage, "TestResumedMemoryImageHidesNoLostNumber"),

	// Grants.
	remove("A recovery is pushed to its wallets", subscriptionFile, "if !s.isRestored && s.stamps.IsAtRisk(server, v.unsent[server].recovery.Horizon) {", "if false {").
		exposedBy("repair_waits_for_poll"),
	remove("A backup subscription takes over", subscriptionFile, " || !v.view.Serving.Has(s.partner) || v.hasPartnerRestarted(s)", "").
		exposedBy("repair_waits_for_poll"),
	remove("A ballot extends the subscription", subscriptionFile, "s.stamps.Vote = max(s.stamps.Vote, covered); s.twin != nil", "s.twin != nil").
		exposedBy("received_coin_waits_for_poll"),
	remove("A lost grant is repeated", "server/subscription/grant.go", "v.unanswered.Push(g, int(g.sendCount), now)", "").
		exposedBy("lost_grant_waits_for_poll"),

	// Fences and adoption.
	remove("A fenced server does not vote", transferFile, "if s.Fenced || s.HasVote ||", "if s.HasVote ||"),
	remove("A fenced report is no attestation", reportFile, "return !r.Fenced && (r.Record == record ||", "return (r.Record == record ||"),
	remove("The fence is durable", "store/entry.go", "flags |= entryIsFenced", "").
		exposedBy("fence_not_durable"),
	remove("Recovery keeps its own vote", recoveryFile, "		s.Fenced = false\n", "		s.Fenced = false\n		s.installRecord(s.Record)\n").
		exposedBy("recovery_drops_own_vote"),
	remove("Rule A adopts only a newer record", recoveryFile, "if newest != s.Record {", "if true {").
		exposedBy("rule_a_readopts_own_generation"),
	remove("Rule A needs the adoption threshold", recoveryFile, ">= size.AdoptionThreshold()", ">= 1"),
	remove("Rule A needs a quorum of votes", recoveryFile, "votedInRound) >= size.Quorum()", "votedInRound) >= size.AdoptionThreshold()"),
	remove("Adoption keeps the fence", recoveryFile, "	s.adoptRecord(size, peerReports)\n",
		"	before := s.Record\n	if s.adoptRecord(size, peerReports); s.Record != before {\n		s.Fenced = false\n		return\n	}\n").
		exposedBy("adoption_clears_fence"),
	remove("Rule B needs reports without a vote", recoveryFile, "!r.HasUsedRound(round)", "r.Round <= round"),
	remove("Rule B needs reports that have not left the round", recoveryFile, "!r.HasUsedRound(round)", "(r.Round != round || !r.HasVote)").
		testedBy("protocol/replica", "TestResolveFencedCoin"),
	remove("Rule B applies in any round", recoveryFile, "r.HasUsedRound(round)", "r.HasUsedRound(round&0)").
		exposedBy("ended_round_keeps_fence"),
	remove("Rule B counts fenced reports as unreliable", recoveryFile, "!r.Fenced && isClean(r)", "isClean(r)"),
	remove("Rule C needs every peer", recoveryFile, "len(peerReports) == int(size)-1", "len(peerReports) >= size.Quorum()"),
	remove("Recovery takes the shared round", recoveryFile, "s.advanceRound(s.findRecoveryRound(peerReports))", "").
		exposedBy("rejoin_ignores_higher_round"),

	// More rollbacks than the bound.
	remove("No fence clears below a newer record", recoveryFile, "s.CountNewerRecords(peerReports) < MinHolderCount && ", "").
		testedBy(simulatorPackage, "TestRecoveryWaitsForTheLastHolders"),
	remove("Catch-up waits for every reachable peer", "server/recovery/range_comparison.go", "awaited := peers &^ c.stragglers", "awaited := quorum.Set(0)").
		testedBy(simulatorPackage, "TestRecoveryWaitsForTheLastHolders"),
	remove("A fence waits for every reachable peer", queryFile, "q.before[index].Fenced == isComplete && ", "").
		testedBy(simulatorPackage, "TestRecoveryWaitsForTheLastHolders"),
	remove("A peer's peers count as reachable", "server/membership/heartbeat.go", "reachable |= t.peers.heartbeats[peer].Live", "reachable = reachable.With(peer)").
		testedBy(simulatorPackage, "TestRecoveryWaitsForTheLastHolders"),
	remove("A surviving record is adopted", recoveryFile, "!s.Fenced || !hasAllReports(size, peerReports)", "true").
		testedBy(simulatorPackage, "TestNewerRecordSurvivesTooManyRollbacks"),
	remove("The own vote counts toward adoption", recoveryFile, "supporterCount++", "supporterCount += 0").
		testedBy("protocol/replica", "TestResolveFencedCoin"),
	remove("Catch-up skips only empty ranges", "server/membership/range_set.go", "rangeSet(heartbeat.EmptyRanges).has(index)", "index != 0"),

	// One faulty server.
	remove("One newer record keeps no fence", recoveryFile, "s.CountNewerRecords(peerReports) < MinHolderCount", "s.CountNewerRecords(peerReports) < 1").
		exposedBy("corrupt_record_fences_coin"),
	remove("One holder's record is no survivor", recoveryFile, "holderCount < MinHolderCount", "holderCount < 1").
		exposedBy("corrupt_record_counts_as_survivor"),
	remove("A clean quorum precedes adoption", recoveryFile, "if !s.canClearFence(size, peerReports) {", "if true {").
		exposedBy("uncertified_record_adopted"),
	remove("A scan tests each version on two servers", "client/restore/page.go", "page.answered.Len() == 2 && seekVersion(&first, entry.Version)", "first == nil").
		exposedBy("corrupt_number_hides_coin_from_scan"),
	remove("Servers follow the second-highest round", reportFile, "return shared", "return highest").
		exposedBy("one_server_raises_round"),
	remove("Wallets follow the second-highest round", "client/transfer/item.go", "FindSharedRound(item.Reports[:],", "FindSharedRound(append(item.Reports[:], item.Reports[:]...),").
		exposedBy("wallet_follows_one_server"),
	remove("A peer in a higher round counts as abstaining", reportFile, "r.Attests(record) && r.HasUsedRound(round)", "r.Attests(record) && r.Round == round && r.HasVote").
		exposedBy("lone_higher_round_blocks_split"),
	remove("A request to abstain raises no round", abstentionFile, "		if stalled.isAbandoned(state.Round,", "		if state.Round = asked.Round; stalled.isAbandoned(0,").
		exposedBy("one_server_ends_round_at_once"),
	remove("Receivers enforce the stall time", stallFile, "now-s.since >= limit", "limit > 0").
		exposedBy("one_server_ends_round_at_once"),
	remove("One abstainer is not followed", stallFile, "s.abstainers.Len() >= 2", "s.abstainers.Len() >= 1").
		exposedBy("one_server_ends_round_at_once"),
	remove("Two abstainers are followed at once", stallFile, " || s.abstainers.Len() >= 2", "").
		exposedBy("abstainers_stay_a_minority"),
	remove("One peer allocates few blocks", abstentionFile, "r.createdBlockCounts[peer] > MaxCreatedBlocks", "false").
		testedBy("server", "TestOnePeerCannotFillTheStoreWithAbstentions"),
	remove("Anti-entropy compares tags", antiEntropyFile, "if needsTags {", "if false {").
		testedBy(simulatorPackage, "TestEveryServerReportsOneServersOtherRecord"),

	// Missed records and abandoned votes.
	remove("A serving server catches up", antiEntropyFile, "generation <= missed.Generation", "generation <= missed.Generation && false").
		exposedBy("missed_record_never_learned"),
	remove("Catching up waits for late ballots", antiEntropyFile, "s.Now+LateBallotDelay", "s.Now").
		exposedBy("late_ballot_refused"),
	remove("A discarded vote keeps its AN", recoveryFile, "else if stored.IsVoteFor(s.Record)", "else if false").
		exposedBy("discarded_vote_loses_number"),
	remove("A returning peer restarts the queries", queryFile, "r.schedule.resetAt = s.Now", "").
		exposedBy("votes_wait_for_backoff"),
	remove("A silent peer counts as down", "server/transfer/reply_timeout.go", " &^ e.replies.silent", "").
		testedBy(simulatorPackage, "TestPaymentOnThirteenServersTakesTwoRoundTrips"),
	remove("A ballot's query is repeated", "server/transfer/waiter.go", "if w.isRepeated ||", "if true ||").
		testedBy(simulatorPackage, "TestQueryThatOvertakesABallotIsRepeated"),
	remove("Servers end an abandoned round", abstentionFile, "if len(rounds) > 0 {", "if false {").
		exposedBy("abandoned_votes_stay"),
	remove("Each round may stall longer", stallFile, "minStallTime << (2 * min(round, stallGrowthRounds))", "minStallTime").
		exposedBy("check_ends_any_round_at_once"),
	remove("Abstentions must suffice", reportFile, "+int(n)-countAttestedRecords(reports, record) < n.Quorum()", " > 0").
		exposedBy("abstention_blocks_round"),
	remove("Abstentions have distinct tags", transferFile, "byte(server)}", "byte(server) & 0}"),
	remove("An abstention replaces no vote", transferFile, "if s.HasVote || s.Fenced {", "if s.Fenced {").
		exposedBy("abstention_replaces_vote"),
	remove("An abstention is for the attested record", abstentionFile, "state.Record != asked.Record || ", "").
		exposedBy("abstention_in_later_generation"),
	remove("A request to abstain is of the current epoch", abstentionFile, " || request.Epoch != r.members.GetEpoch()", "").
		exposedBy("abstention_from_old_epoch"),
	remove("A fenced server does not abstain", transferFile, "if s.HasVote || s.Fenced {", "if s.HasVote {").
		exposedBy("fenced_server_abstains"),
	remove("An abstention has a random AN", abstentionFile, "r.random.Fill(number[:])", ""),

	// Incarnations, witness and syncs.
	remove("An abandoned disk is discarded", lineageFile, "l.Discarded, l.NeedsArchive = true, true", "").
		exposedBy("abandoned_timeline_trusted"),
	remove("Only a successor of the last served ID discards", lineageFile, "; l.LastServed == 0 {", "; true {").
		exposedBy("unknown_own_id_discards_disk"),
	remove("The served ID is stored first", membershipFile, "		t.store.PutMeta(t.lineage.Encode())\n", "").
		exposedBy("serving_before_id_stored"),
	remove("Discarded state is not reported", reporterFile, "if !r.catchUp.isDiscarded(int(id / store.BlockSize)) {", "if true {").
		exposedBy("discarded_bytes_reported"),
	remove("Discarded state is not compared", reporterFile, "if isDiscarded[index] {", "if false {"),
	remove("Discarded state is replaced", recoveryFile, "if isDiscarded {", "if false {"),
	remove("No coin report before the new incarnation", queryFile, "if r.members.GetPhase() == membership.PhaseIncarnation {", "if false && r.members.GetPhase() == membership.PhaseIncarnation {").
		exposedBy("reports_before_incarnation"),
	remove("Comparisons are of the current epoch", "server/recovery/range_comparison.go", "c.findComparison(reply.Exchange)", "c.findComparison(wire.Exchange{ID: reply.ID, Epoch: c.members.GetEpoch()})").
		and("server/recovery/digest.go", "uint64(h)", "0").
		and(membershipLineageFile, " || heartbeat.Epoch != t.epoch", "").
		exposedBy("comparison_from_other_epoch"),
	remove("The set is read from a recovery quorum", incarnationFile, "t.findConfirmedQuorum(stable)", "read.answered"),
	remove("Unreliable set replies are read twice", incarnationFile, "Quorum(stable)", "Quorum(read.answered)"),
	remove("The witness is checked", membershipFile, "intact := t.store.GetIntactIncarnation()", "intact := t.lineage.Current"),
	remove("The witness is advanced before the write", "store/flush.go", "err = s.witness.update(incarnation, end); err == nil && len(entries) > 0", "len(entries) > 0").
		and("store/flush.go", "	if err != nil {\n		s.flushErr =", "	if err == nil {\n		err = s.witness.update(incarnation, end)\n	}\n	if err != nil {\n		s.flushErr =").
		exposedBy("witness_advanced_after_write"),
	remove("A later position in a heartbeat starts recovery", "server/membership/heartbeat.go", "seen.Position <= t.store.Position()", "true").
		testedBy(simulatorPackage, "TestServerResumedFromMemoryImageRecovers"),
	remove("Heartbeats wait for the sync", "server/membership/heartbeat.go", "heartbeat, step.SendAfterSync|step.SendUrgent", "heartbeat, step.SendUrgent").
		exposedBy("heartbeat_shows_unsynced_id"),
	remove("Set replies wait for the sync", incarnationFile, "}, step.SendAfterSync|step.SendUrgent)", "}, step.SendUrgent)"),
	remove("Query replies wait for the sync", queryFile, "reply, step.SendAfterSync|step.SendUrgent", "reply, step.SendUrgent"),
	remove("Endorsements wait for the sync", "server/transfer/certifier.go", "c.buildEndorsement(request), step.SendAfterSync|", "c.buildEndorsement(request), "),
	remove("Replies wait for the sync", "server/outbox/sealer.go", "reply.Status == wire.StatusOK", "false"),
	remove("The log is synced", "wal/wal.go", "err = l.file.Sync()", ""),
}
