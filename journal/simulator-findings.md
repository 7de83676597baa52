# What the simulator and the review of the protocol code found

The server and wallet state machines were read against the protocol design and then run in the simulator
(docs/simulator.md). No safety bug turned up. Four liveness bugs did. Seeds replay only on the commit that they
were found on, so each bug has a test of its own, which failed before the fix except where noted.

| Bug | Found by | Fix | Test |
|---|---|---|---|
| A wallet kept the highest round that it had ever seen. Votes split 2/2/1, only S4 moved to round 1, and S4 was wiped. Every later ballot named round 1, which no server was in, and the coin stayed undecided with all servers up. | A mutated trace, 1 of the first 20,000 schedules | Ballots name the highest round in the latest reports. | `wallet_keeps_rolled_back_round` |
| A coin that was saved during a wallet's sweep of one server was not in that sweep. If the server was rolled back before the sweep ended, the wallet marked it as checked at the new incarnation, and the coin stayed fractured until the audit hours later. | A random schedule with 9 servers, 1 of the next 150,000 | The coins that a full sweep did not cover become suspects. | `coin_saved_during_sweep_skipped` |
| A coin that a scan found was not suspected on servers that had not answered, and no repair was scheduled for it. | Reading, while fixing the bug above | Every server without a pass is a suspect, and is swept. | `TestScannedCoinIsRepairedOnAServerThatTheScanMissed` |
| Each incarnation listed all earlier IDs of its server, so the set grew with the square of the recoveries. At 8 bytes an ID, about 290 recoveries on each of 25 servers would exceed the 8 MiB peer message limit, and no server could have recovered again. | Reading; the figure is computed | An entry lists only the IDs without a successor, and the discard rule follows them transitively. | `TestSetGrowsLinearlyAndStillRevealsAnOldDisk` (not run against the old code) |

The second bug hid behind another mechanism. The first version of its trace wiped the server and passed without the
fix, because the wallet's next request missed its key coin, tried the new coin as a key, missed again and so marked it
as a suspect. A restore, which keeps the key coin, exposes it.

## False alarms of the checks

| Alarm | Cause | Change to the check |
|---|---|---|
| "Saved, but too few servers attested it"; "a message shows an unsynced set" | The checks sampled a server only at each sync. A reply made between two changes of one batch shows a state that is durable by then, but was never sampled. | Every intermediate state is kept, and counts once its log position is synced. |
| "Trusts a disk older than a served incarnation" | The process died between writing and syncing the ID under which it serves, and the write survived. | A disk also covers the incarnation because of which it was discarded. |
| "A wallet drops a coin of which no transfer was saved", in 1 of 250,000 schedules | Generation 2 was attested by only two servers before a power cut; recovery adopted generation 3, which was saved. The wallet was right to drop generation 1. | Any later saved generation counts. This also makes the check of fixes stricter. |
| A coin never converged | The simulated owner scanned for a record that a wipe had removed, instead of cancelling the votes. | It looks at the records that servers hold now. |

## Design of the checks

Judging only what wallets saw would need a dishonest wallet to ask at the right moment. Instead every synced report of a
serving server counts as an attestation that some wallet holds. A rival certificate is then a violation as soon as it could
be assembled, and a lost save as soon as too few disks hold it. Direct checks on discards, witnesses and unsynced messages
notice most removed safeguards within a few hundred seeds, long before a coin would go wrong (safeguards.md).

Three traces at first depended on latency. A recovering server usually finishes with exactly a recovery quorum and stays
fenced, but if its source replies last it has every report and rejoins at once. They now drop one peer's comparison. The
traces and situations were then run with 40 further sets of seeds.

## Left as it is

- A block's comparison waits for its one source. If that peer sends heartbeats but does not answer, the block waits
  up to 8 s for each new random source, although a recovery quorum of other peers has answered.
- A scan counts the holders of a coin over all replies, not over those of one epoch. It repeats a batch once if the epochs
  differ. No schedule made it credit an unsaved coin.

## After lookups were added

A million schedules at 25e5364 had two liveness failures, seeds 402541 and 721807; the 40,000 run just after the change had not
shown them. In the first, a server acknowledged a vote and was then restored. A peer's lookup told the wallet that the coin was fractured, but the
transfer ended later and cleared that suspect on the strength of the old acknowledgement. Before lookups, the restored server's own reply had always raised
the count that voids it. A transfer now also distrusts a vote from before an announced recovery (338765d). Both seeds and the same million then passed.

## After horizons replaced lookups

One of 318,000 schedules at e136845 failed, seed 921321. A wallet saw two votes in round 0, then a quorum of final records, and counted the vote of a
server that had since voted for a rival in round 1 as a stored AN. The coin would have stayed fractured there until the audit. A vote now counts only if
the wallet has seen a quorum of votes of its round, since no later round can follow one.

One of the next 1,000,000, at 4e63063, failed too: seed 795895. A server had adopted a record without its AN, which replaced the previous owner's AN. After a restore, too few voters answered, so it went back to the
earlier record, fenced, and kept its horizon, because the discarded record held no AN to lose. The earlier owner still relied on it. Any discarded later state now resets the horizon (`reverted_record_below_horizon`).

## Seeds 0 to 1,006,999 at 79725d1

984,200 schedules are known to have finished, and five of them failed. Six ranges of 3,800 seeds did not finish in 200 s, where 30 s is usual: those from 345800, 353400, 558600, 634600, 733400 and 999400.
The one that was inspected was merging a set of 1,600 incarnations, which a faulty server can forge.

| Seeds | Cause | Outcome |
|---|---|---|
| 408293, 763418 | The wallet took a record's memo from the first server that showed its root. One corrupt memo made a restore miss the coin. | Fixed: the memo with most supporters counts. |
| 537790, 590580 | Two foreign disks after a total power loss, one on the faulty server. The fleet waited for operators, whom the simulator did not send. | The simulated operators now act. |
| 749584 | The same faults. Every server stays in recovery while the faulty one is stopped. | Fixed; see below. |

Seed 9189 failed earlier: a faulty server's notice gave a false horizon for another server, which hides a lost AN until the wallet's audit. **That is not fixed.**
It is a stated limit, and the horizon check exempts a server whose recovery was falsified.

## One voucher kept a foreign disk

Seed 749584 looked like a missing operator, but shrank to a safety violation in four steps. A disk was foreign only if no peer vouched for its IDs.
The faulty server had a disk from the same copy and claimed to serve, so its word counted, and a correct server served the copy's records.

| Option | Result |
|---|---|
| Distrust a serving peer whose own set is unconfirmed | Rejected by reasoning: it can vouch for the IDs without marking them as established. |
| Discard unless two peers vouch | Rejected by reasoning: two recovery quorums share only two peers, so one denial could discard an intact disk. |
| **Count no lone voucher toward the set read** | 30bcc53. The read waits for another peer, and neither verdict rests on one. |

`faulty_server_vouches_for_foreign_disk` and `faulty_server_vouches_after_power_loss` both end with two final records without the fix.

## 114,000 seeds at 30bcc53

The search covered seeds 1 to 87,400, the six ranges above, and 3,800 from 748000. No check failed. It now reports a schedule that exceeds a timeout,
and 15 exceeded 20 s on busy cores: 398, 20300, 67300, 347700, 353900, 560900, 561900, 635800, 734900, 999600, 1000300, 1000600, 1001900, 1002000 and 1002400.
With a timeout of 240 s, 9 of them passed; 347700, 353900, 561900, 635800, 734900, 1001900 timed out again.
In 347700, a faulty server among 25 caused about 200 epochs in under 2 simulated seconds.

The set of incarnations had no bound. It now has one, and the six seeds pass ([incarnation-bound.md](incarnation-bound.md)).

**The false horizon of seed 9189 is still a limit.** A design without more packets, not built: the wallet stores which server reported a recovery, and names it in
its next answered poll of the other server. A lower horizon there makes it apply horizon 0. That needs a new kind of stored entry.

A test noticed every removed safeguard at 30bcc53, except that the edit for ticket verification no longer applied. That removal was noticed at 174c531.

## Searches with signed incarnations

| Commit | Seeds | Result |
|---|---|---|
| 6473179 | 3,000,000 to 3,079,999 | One false alarm, 3060063: the dishonest wallet altered four MACs whose changes cancelled in their aggregate, so its fix was the valid one. It now alters another bit of each. |
| b362149 | 3,100,000 to 3,349,999 | No failure |
| 0704c05 | 3,400,000 to 3,529,999, and 4,000,000 to 4,249,999 | No failure |
| b20a726 | 5,000,000 to 5,149,999 | **One failure, 5037985,** which a5416eb has too |
| f2431a0 | 6,000,000 to 6,099,999 | No failure |
| 4a46ee0 | 6,100,000 to 6,149,999 | No failure |

The timeout was 180 s, and no schedule reached it.

**Seed 5037985 reaches the [stated limit](../docs/protocol.md#trust-model) of one lying server in the narrowest vote, through corrupt data alone.** Five servers vote 3 to 2, and then one of the three
has its round corrupted to the highest value. The others count it as abstaining and end the round, and the payer wins the next. The checker sees two certificates in one epoch.
No server had installed the first, and no wallet had reported it saved. Had one server done so, the same corruption could give two owners.
The checker was left as strict as it is, so the seed still fails. Not counting a lone higher round would instead let one server block a split vote (`lone_higher_round_blocks_split`).

## Searches with failovers and cloned disks

These faults changed every generated schedule, so earlier seed numbers name other runs now. [The corrupt round](bugs/corrupt-round-gives-two-records.md) of seed 5037985 is fixed, and has a trace.

| Commit | Seeds | Result |
|---|---|---|
| Before de388f5 | 7,000,000 to 7,024,999 | Nine [false alarms](bugs/earlier-witness-double-spend.md#tests) on heartbeats |
| Before 2accdef | 7,100,000 to 7,119,999 | No failure |
| b7a75df | 7,300,000 to 7,329,999 | No failure |

## Search with failovers and cloned disks

Seeds 8,000,000 to 8,299,999 ran at 177532c. Two failed the horizon check, and [are fixed](bugs/incarnation-number-hides-lost-an.md).
With the [narrowed checks](loosened-checks.md), seeds 14,000,000 to 14,299,999 ran at d662258, and 16,000,000 to 16,299,999 at 89ba039. None failed.

## A false alarm at the restart of a catch-up

Seeds 18,000,000 to 18,199,999 ran at d3306fa. Three failed, 18014368, 18070233 and 18104783, and each fails at a25c163 too: "a message shows ... but its synced and trusted state is 0".

In each, a server with a discarded disk compared a block, and built a reply from its new state. Its catch-up restarted in the same epoch before the sync released that reply.
The checker judged the reply by the last synced state, in which the block is untrusted again. But the reply was true when it was built, and its state is durable, so it equals one that the network delayed.

**Change.** The checker judges such a reply by the compared state in which its request arrived, if one sync covers both (`TestRestartedCatchUpDistrustsOnlyLaterSyncsAndOtherEpochs`). The product is unchanged.

**What failed.** The first version, 80f5c2d, accepted any compared state of that sync, and overwrote two tests by mistake. A second model agreed that the checker was wrong, restored the tests and wrote the stricter version.
It tried six mutations that report discarded or unsynced state on 150 schedules. The stricter version failed as many of them as the original checker; the first missed two for a server that reports until its restart is synced.

## A false alarm after a lost, unsaved record

Seed 20125510 failed at 83a9947, and also at 221f25c: "coin 0 has not moved". A model that had written none of the code traced it.
One server alone installed a payment's record, which no wallet saved, and then lost its disk, while another voter's data was corrupted. The coin rightly stayed the payer's, but the checker kept asking the payee to move it.

**Change.** It asks the payer if no wallet has saved the record and no correct server has it (`TestOnlyAnUnsavedRecordThatNoServerHasIsIgnoredAsOwner`). The coin must still move in the same time. The product is unchanged.

A second model checked that change and agreed. It alters only which wallet is asked; a lost saved record and a server that goes back fail other checks, which are unchanged.
The two removed safeguards that "has not moved" had noticed are still noticed. The first test passed with the old caller too, so `TestPayerMovesACoinWhoseUnsavedRecordWasWiped` runs the whole history, and fails with it.

## A million seeds, and a restore that misses a coin

Seeds 20,000,000 to 20,999,999 ran at 83a9947. Two failed: 20125510, above, and 20542126, "the scan of B succeeded without its saved coin {0 2}", which fails at 221f25c too.
The second was [a bug, since fixed](bugs/restore-misses-coin-behind-unsaved-record.md): the coin's holders that answered had a later, unsaved record, which one rollback can undo.

[The checks of voting with locks](simulator-lying-server.md) have their own file.

## After the gateway, hosts and early fixes

Of 47,000 schedules from seed 50,010,000 on, run on a new commit every few minutes, one failed: 50055872 at 0c401d3. The check was wrong.
A machine had a foreign disk during a failover, and got its own disk back after the failback. Its witness matched, so it served as a replaced process, in an epoch without a quorum.
The check had identified that process by the disk at the failback, and now also does by the machine's witness (`TestDiskRestoredAfterAFailbackServesOnlyAsAStaleProcess`).

## A million seeds with salts and signed results

Seeds 80,000,000 to 80,999,999 ran at a7b22c52: 602,240 with 5 servers, 382,760 with 9 and 15,000 with 25. Four failed, all with five servers, and the next two sections have their causes.
After two more changes to the wallet, seeds 81,000,000 to 81,049,999 passed at c05a03b1.
One process with 26 workers took about 90 ms of CPU time for a seed. Processes with one worker each took about 60 ms, on a machine that ran other tests too.

## A sole holder and a leading server among five

Seeds 80124605, 80546627 and 80876936 never converge, and still fail. All have five servers and one cause. A model that had written none of the code traced them. Neither the product nor a check was changed.

One server alone installs a payment's record. The faulty server leads a rebooting one two rounds ahead of all others, and later gets an empty disk.
A fenced server [rejoins](../docs/voting.md) only once a recovery quorum of peers has not left its round, or the next. The holder and the leading server have left both, and nobody follows one server's word.

By reasoning, no third correct peer can be in that position: the others follow two leading servers, and adopt a record that two hold. So the wait ends once two more peers run than the quorum needs.

| Servers | Peers needed, if most are fenced | Peers without those two | Result |
|---|---|---|---|
| 5 | 3 | 2 | The coin never moves. `TestSoleHolderAndLeadingServerKeepFiveServersFenced` is the expected failure. |
| 9 | 6 | 6 | It waits for all 9, as in [seed 41191255](simulator-lying-server.md#a-million-new-seeds). |
| 25 | 18 | 22 | It waits with 20 servers running, and moves with 21. |

`TestSoleHolderAndLeadingServerMakeFencedServersWaitForMorePeers` checks the last two rows. They are within the documented wait after 12 or more simultaneous reboots.

**The attempt to refute that.** `TestRebootedVotersAdoptTheRecordOfASoleHolder` builds ten such histories for 9 and for 25 servers. They have up to three leading servers, rival votes, a rebooted holder, or wipes up to the rollback bound.
With all servers running and no wallet, every server had the record 10 s later. So it was in five single runs with 25 servers in which the faulty one kept its disk and told one of the five lies.

## A false alarm between damage and the failed sync

Seed 80957008 fails the horizon check: "P has handled incarnation 3 of S4 and relies on it". The same model traced it, and a second one confirmed the trace against `store/async_load.go` and the daemon. The check is unchanged, so the seed still fails.

A server with a slow disk starts on a snapshot with a corrupt segment. Its load finds the damage, which makes every later sync fail. Before the next sync, its catch-up ends and it begins to serve in memory.
The check judges that state, which can never become durable: the server lacks an AN below its horizon.

Meanwhile the server sent its peers only comparisons and pings, and answered wallets' polls. The daemon would not even do that, since it handles their packets only after a load without damage.
The run was continued past the alarm. The sync failed 19 ms later, the server took incarnation 4 with horizon 0, and the coin was repaired 0.6 s after the alarm. The fleet then converged.

**Not built:** the check could skip a server whose load has found damage.
