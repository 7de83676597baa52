# A check of the voting rules and the migration

A model that wrote none of the code read the [voting rules](../docs/voting.md) and the [migration](vote-migration.md), and looked for a history within the trust model that breaks a promise.

## Findings

| Finding | Fix | Test |
|---|---|---|
| The migration ranked rival records by their supporters alone. Against a record that was saved on 13 holders, 12 rival votes and one false vote won. The upgrade then stopped, and its log told the operators to replace the disks of the saved record's holders. | A record with 7 holders ranks first. Ranking by 2 holders would be unsafe: a liar and one stale snapshot would outrank 13 votes. | `TestMigrationKeepsASavedRecordAgainstAFalseVote` |
| A running wallet took its ballots' round from every server's latest report. Two servers that stopped in a round which no peer had seen made the other 23 ignore each ballot, still after 600 s. The window is narrow, and only scripted servers showed it. | After a pass with a quorum, only that pass's servers set the round. | `TestRoundOfTwoStoppedServersDoesNotBlockAPayment` |
| With 14 to 18 servers, the first answer of a keyed `receive` had `is_repeat`: 27 of 36 times on real processes. A server's own query had decided the coin, and it then reported the coin as spent before the ballot. | The server sets that flag before it waits: 0 of 36. | `TestFirstKeyedReceiveWith18ServersIsNoRepeat` |
| In the migration, 13 intact servers refute a record with one holder and 6 voters. A server that restarts there no longer counts as intact, so after 6 restarts a liar and 6 spend tokens take a coin. The earlier release needed reboots for that. | A migrating server now keeps its witness, which no second model has checked. **Reboots still admit the record.** Requiring 13 supporters would end that and keep every saved record, but costs a correct lone holder its disk whenever one of its 12 voters has lost data. Tried: 7 of the 8 seeded fault runs then did not finish, and neither did two simulator seeds. | `TestRestartedServersRefuteACorruptRecordInAMigration`, `TestRebootsInAMigrationAdmitNoCorruptRecord` (since [fixed](vote-migration.md#why-it-is-safe)) |

The reading found no history with two owners, a wrong `taken` or `invalid`, or a dropped confirmed AN under the current rules. That is an argument, not a proof.

## Runs

Each had 25 real processes on 4 or 8 cores of an overloaded machine, so none measures time. No server lied in them. The scripts are not in this repository.

| Runs | Load and faults | Checked | Result |
|---|---|---|---|
| 7 | Up to 5 rival payees for each payment, some killed, each reaching a random part of the servers. Kills, pauses and partitions left 13 to 19 servers, beside reboots of all, restores and wipes. One run had payments of up to 8,000 coins. | One winner for each version, no `invalid`, no `taken` for a winner, every coin in one wallet and healed, all votes and fences ended without a wallet, no further queries. | No violation. |
| 11 | That load on 4fc1787, stopped server by server. The upgrade had a late old server, and kills or reboots after each phase's log line, once with 1 and once with 6 servers finished. Runs also had empty disks and old snapshots, during and after it. | The same, and that no server serves before the last has started. | No violation. |
| 4 | Daemons, hosts, commands and the Go package raced under such faults, three times with lost unsynced writes: 49,000 calls. | About 70 rules on the record of calls. | Two runs showed the false `is_repeat`. The two after its fix passed. |
| 5 | `lodestone-bench` with rivals for half of the payments, and 13 to 19 servers for most of the time. | Its checks, and `lodestone-audit`. | No violation. |

## Left open

- Those benchmark runs missed their settling target, with 21 to 230 s against 5 to 13. The wallet process lagged by up to 53 s, and a run of 4fc1787 had not settled after 40 s either. They were not repeated on an idle machine.
