package main

const (
	subscriberFile      = "client/repair/subscriber.go"
	clientAdmissionFile = "client/transfer/admission.go"
	backgroundQueryTest = "TestBackgroundQueriesAreLimitedOnlyDuringAnOverload"
	partialVoteTest     = "TestPaymentWithThreeVotesNeedsNoAdmission"
)

// loadSafeguards keep a load from multiplying. The simulator's few wallets never need them.
var loadSafeguards = []safeguard{
	remove("Load: a wallet leaves a healing primary", subscriberFile, "		primary.isHealing = true\n", "").
		testedBy("client", "TestWalletLeavesAHealingPrimaryThatHasAQueueOfGrants"),
	remove("Load: a wallet subscribes to no target", subscriberFile, "candidates&^s.getAwaited(), candidates)", "candidates)").
		testedBy("client", "TestWalletSubscribesToNoServerWhoseGrantItAwaits"),
	remove("Load: an overload limits background queries", queryFile, " && s.Now >= min(r.overloadEndsAt, r.nextScheduledAt)", "").
		testedBy("server", backgroundQueryTest),
	remove("Load: the limit on background queries ends", queryFile, "min(r.overloadEndsAt, r.nextScheduledAt)", "r.nextScheduledAt").
		testedBy("server", backgroundQueryTest),
	remove("Load: three votes need no admission", clientAdmissionFile, "int(t.manager.engine.Size)/10", "3").
		testedBy("client", partialVoteTest),
	remove("Load: two votes need admission", clientAdmissionFile, "int(t.manager.engine.Size)/10", "1").
		testedBy("client", partialVoteTest),
}
