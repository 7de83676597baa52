package main

const (
	boxFile            = "protocol/ticket/box.go"
	boxTest            = "TestBoxKeyCoversEveryInput"
	issuerTest         = "TestIssuerSealsBoxesOnlyForSyncedPassingCoinsOfItsEpoch"
	frontendRepairFile = "server/frontend/repair.go"
	relayPackage       = "server/repairrelay"
	relayServiceFile   = relayPackage + "/service.go"
	relayTargetFile    = relayPackage + "/target.go"
	collectionFile     = relayPackage + "/collection.go"
)

// relaySafeguards protect the tickets and fixes that pass through a relay.
var relaySafeguards = []safeguard{
	remove("Relay: a box key covers the ANs", boxFile, "append(input, numbers...)", "input").testedBy("protocol/ticket", boxTest),
	remove("Relay: a box key covers the target", boxFile, "byte(c.Target)", "0").testedBy("protocol/ticket", boxTest),
	remove("Relay: a box needs a passing coin", issuerFile, "state.AuthorizeTicket(version.Generation, state.Number, nil) != replica.ResultPass", "state.Record.Generation != version.Generation").
		testedBy("server", issuerTest),
	remove("Relay: boxes need the issuer's epoch", frontendRepairFile, " && view.Epoch == request.Epoch", "").testedBy("server", issuerTest),
	remove("Relay: boxes wait for the sync", frontendRepairFile, "SubmitMessages(f.config.Store.Position(),", "SubmitMessages(0,"),
	remove("Relay: a late issuer is replaced", collectionFile, "c.isLate && (!c.isFinal || elapsed > finalTimeout)", "false").
		exposedBy("lost_boxes_end_repair"),
	remove("Relay: an unanswered fix is repeated", relayTargetFile, "now-r.changedAt > timeout)", "now-r.changedAt > 100*timeout)").
		exposedBy("lost_pulled_fix_ends_repair"),
	remove("Relay: a void fix gets new tickets", relayTargetFile, "if issuers.Len() < s.size.Quorum() || !canCheck && t.isReady && now-t.issuerLostAt > absenceGrace {", "if false {").
		testedBy(relayPackage, "TestVoidFixIsNotForwardedAndGetsNewTickets"),
	remove("Relay: only the target answers a fix", relayTargetFile, " || r.target != from", "").
		testedBy(relayPackage, "TestInvalidFixesAndRepliesAreDropped"),
	remove("Relay: fixes stay within the allowance", relayTargetFile, "allowance-t.coinCounts[stateForwarded]", "allowance").
		testedBy(relayPackage, "TestUnansweredFixesStayWithinTheAllowance"),
	remove("Relay: a repair belongs to one session", relayServiceFile, "r.session != origin.Session", "false").
		testedBy(relayPackage, "TestRequestOfAnotherSessionCannotRedirectARepair"),
	remove("Relay: a key coin's repairs are bounded", relayServiceFile, " || s.openCounts[r.sender] >= maxOpenCount", "").
		testedBy(relayPackage, "TestOpenRepairsOfOneKeyCoinAreBounded"),
	remove("Relay: a new address is not proven", "server/route/route.go", "p.IsProven && p.Endpoint == endpoint", "p.IsProven").
		testedBy(relayPackage, "TestNewAddressGetsTheMessagesButIsNotProven"),
	remove("Relay: a malformed fix is answered", "server/frontend/request.go", "MalformedRequests++; request.Route.Kind == route.PeerRepair", "MalformedRequests++; false").
		testedBy("server", "TestTargetRefusesAPulledFrameThatIsNoFix"),
	remove("Relay: merged fixes have equal expiries", fixFile, " || f.expiries != other.expiries", "").
		testedBy("server/repair", "TestOnlyFixesWithEqualTicketsMerge"),
	remove("Relay: merged fixes keep their own results", fixFile, "append(f.coins, other.coins...)", "append(other.coins[:len(other.coins):len(other.coins)], f.coins...)").
		testedBy("server", "TestEachFixOfABatchGetsItsOwnResult/merged_fixes"),
	remove("Relay: a wallet leaves one that fails", "client/repair/target.go", ">= failuresBeforeOtherRelay", "> maxFailureCount").
		testedBy("server", "TestRepairSucceedsDespiteARelayThatAltersBoxes"),
	remove("Relay: a refused coin asks every issuer", "client/repair/part.go", " || t.scheduler.verifier.isChecked(version.Coin)", "").
		and("client/repair/target.go", ">= failuresBeforeOtherRelay", "> maxFailureCount").
		testedBy("server", "TestRepairSucceedsDespiteAnIssuerWithWrongBoxes"),
}
