# Wrong ANs were never repaired

Found by a tester, a model, as the limit of [another fix](fix-keeps-corrupt-number.md), and by [three simulator seeds](../late-fixes-check.md#three-of-20000-new-seeds-did-not-converge).

**Symptom.** A server can store a wrong AN, after corruption or a fix in which the owner sent one. With 13 right and 12 wrong ANs, `check` said healthy and `repair` did nothing, against the third promise.
After one more wipe no repair got 13 tickets. A restore missed the coin if the first two servers that answered had wrong ANs. The simulator allowed for all that.

**Cause.** A report said only whether there is an AN. An issuer with an AN ignored a Merkle path. A restore compared two servers' ANs.

**Fix.**

- `check`, `repair` and the audit ask for a checksum of each passing coin's AN, and count a wrong AN as missing. The existing repair does the rest.
  Once a process has met a wrong checksum or a box that does not open, all its checks ask.
- A valid path gets a ticket whatever AN the issuer stores. Only the owner knows an AN whose token has a path, and the issuer stores nothing, so a fix still needs 13 tickets.
- One wrong AN voids a box for all its coins, so such an issuer gets the paths of all of them. In virtual time, 400 coins with 12 wrong ANs each heal in 0.3 s with that rule, and in 4.3 s without.
- A restore checks every record that two servers list under the seed's label.
- The simulator now requires the owner's AN on every server.

| Option | Objection |
|---|---|
| Repair the issuers whose boxes do not open | Nobody asks for boxes while no AN is missing, so 13 right and 12 wrong would stay. A relay that alters boxes would cause fixes. |
| A Merkle path in every fix | It slows the storm, and misses corruption. |
| Checksums in every check | Built first. A storm's checks of refused coins paid for them, and `TestStormGetsAShareOfASaturatedTarget` failed. |
| One checksum for a whole reply | The wallet would need further requests to find the coin. |

**Cost.** Votes, boxes, fixes and a storm's checks do no more work. Verifying an unspent coin takes 4 more bytes and one hash at each server, and 50 hashes in the wallet: 5 µs, where the coin's root takes 10 µs on the same loaded machine.

**Limits.** A running wallet finds a wrong AN unasked only in its audit, as a key coin, or when a repair lacks tickets. A watch-only export cannot.
A restore of a seed from v0.1.0 lists unlabeled coins too, so it still relies on the ANs of two servers.

**Tests.** `TestCheckShowsWrongANsAndRepairReplacesThem`, `TestRunningWalletReplacesWrongANs`, `TestHostAuditReplacesWrongANs`, `TestScanFindsCoinsWithWrongANs` and the simulator's `TestCoinWithWrongNumbersConverges`.
`TestTenantWithWrongANsOnlyDelaysTheOtherAccounts` had required that a coin with fewer than 13 right ANs stays fractured, and now requires that it heals.
