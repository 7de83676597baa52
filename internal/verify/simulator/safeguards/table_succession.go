package main

const (
	chainFile      = "../fleet/chain.go"
	chainTest      = "TestApplyRefusesInvalidSuccessions"
	successorTrace = "former_operator_poses_as_successor"
	retiredKeyTest = "TestSetKeysDropsTheRetiredKeyAndAnnouncesFirst"
)

// successionSafeguards protect the replacement of a server or of the mint key.
var successionSafeguards = []safeguard{
	remove("Succession: 19 signatures", chainFile, "len(signers) < SignatureThreshold", "len(signers) < SignatureThreshold-1").testedBy("../fleet", chainTest),
	remove("Succession: signatures are verified", chainFile, "!ed25519.Verify(f.Servers[signer].IdentityKey, message, signature[1:])", "len(message) < ed25519.SeedSize").testedBy("../fleet", chainTest),
	remove("Succession: no key returns", chainFile, "if f.hasUsedKey(key) {", "if key == nil {").testedBy("../fleet", "TestProposalsNeedNewValidKeys"),
	remove("Succession: one signature for each sequence number", "serverdir/signature.go", "earlier.GetFingerprint() != proposal.GetFingerprint()", "false").
		testedBy("serverdir", "TestServerSignsOneProposalForEachSequence"),
	remove("Succession: an older fleet file is ignored", "fleetwatch/fleetwatch.go", "loaded.CheckDescent(t.GetFleet())", "nil").
		testedBy("fleetwatch", "TestTrackerStoresSuccessionsAndNeverGoesBack"),
	remove("Succession: the retired key's link is closed", "transport/succession.go", "connection != nil && !link.isPinned(connection)", "false").testedBy("transport", retiredKeyTest),
	remove("Succession: it precedes later peer messages", "transport/peer_link.go", "slices.Concat(pinned.announcement, batch)", "slices.Concat(batch)").testedBy("transport", retiredKeyTest),
	remove("Succession: requests are bound to the new key", "client/rpc/call.go", "case k.binding != nil && ", "case false && ").exposedBy(successorTrace),
	remove("Succession: issuers draw new keys", membershipFile, "t.drawSigningKey(peer)\n\t\tt.peers.heartbeatsDue", "t.peers.heartbeatsDue").exposedBy(successorTrace),
	remove("Succession: open calls are sealed again", "client/rpc/path.go", "c.hasRetiredKey(k)", "false").exposedBy("retransmission_keeps_retired_key"),
	remove("Succession: earlier key shares seal no fix", "client/repair/part.go", " || p.binding != caller.Engine.Config.Fleet.GetBinding(t.server)", "").exposedBy("key_shares_outlive_operator"),
	remove("Succession: replies under a retired key are ignored", "client/rpc/call.go", " || c.hasRetiredKey(k)", "").exposedBy("former_operator_answers_late"),
}
