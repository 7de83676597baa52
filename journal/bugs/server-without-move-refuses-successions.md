# server-without-move-refuses-successions

**Found by** a tester, a model, at 23ae138.

**Symptom.** One server had not installed the fleet file of a move. A successor took the moved server's former address. The first server refused that
succession and all later ones, and so kept accepting a retired mint key. Wallets had the same limit.

**Cause.** A fleet's addresses must be distinct, and a succession was checked against the local ones, which nobody signs.

**Fix.** The 19 signers have checked the address against their files, so a conflict shows that the local entry is stale. `Fleet.Adopt` gives that entry the host
`moved-INDEX.invalid`, and applies the succession. The file stays valid for earlier releases, and `fleet status` shows the name. Proposing, signing and amending still refuse a conflict.

**Cost.** The process does not reach the moved server until it has the published file, as before.

**Test.** `TestTrackerThatMissedAMoveAdoptsTheSuccessorAtThatAddress` in `internal/fleetwatch`.
