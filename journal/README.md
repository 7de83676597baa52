# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code as it was then, so [the manual](../README.md#documentation) has today's rules and figures.
[Open bugs](open-bugs.md) says why each known issue stays. [bugs/](bugs) has a file for each bug that was traced, most of them named after its case in `test/cases`, or its script in `test/scripts/testdata` or `internal/cli/walletcmd/testdata`.

To understand the main job, start with [where the time of the full storm goes](time-breakdown.md).

## The main job

- [Where the time of the full storm goes](time-breakdown.md)
- [Full-size runs of the final code](full-size-runs.md)
- [What the fixes after v0.5.0 cost](cost-of-the-money-fixes.md)
- [Where the time of the full storm went, up to commit a16d3bb](earlier-time-breakdown.md)
- [Full-size figures of earlier commits](earlier-full-size-figures.md)
- [One-machine runs of the final code](one-machine-runs.md)
- [One-machine figures of earlier commits](earlier-one-machine-figures.md)
- [A fix without Merkle paths](fix-without-paths.md)
- [The bytes of a fix, and its reply](fix-bytes-and-replies.md)
- [The CPU time of a fix](fix-cpu-time.md)
- [What a server's packets, syncs and page faults cost](quiet-load.md)
- [Regulators that starved the heal, and the tail of a slow relay](storm-regulators.md)
- [The congestion collapse after a wipe](congestion-collapse.md)
- [The CPU time of a start-up](load-in-place.md)
- [Pacing the catch-up](catch-up-pacing.md)
- [Fixes during a catch-up](early-fixes.md)
- [Five times the customer](growth.md)
- [Hundreds of wallet machines](many-machines.md)
- [Hosts on their own machines](hosts-on-machines.md)
- [The restored server is the storm's limit](storm-target.md)
- [The full storm under credit windows](storm-credits.md)
- [From process start to serving](start-up.md)
- [Start-up across continents and from a slow volume](start-up-round-trips.md)
- [Baseline](baseline.md)
- [What the fixes cost in time](cost-of-fixes.md)
- [Sharding by coin range](sharding.md)

## Repair

- [The gateway, pushed tickets and idle polls](gateway.md)
- [Separate relays](separate-relays.md)
- [Repair as a pipeline](repair-pipeline.md)
- [The new repair protocol beside the released one](repair-comparison.md)
- [Relays grant repairs from a window of credits](repair-credits.md)
- [The relays' rates](relay-rates.md)
- [A wallet learns what a server lost from one stamp](loss-horizon.md)
- [Reaching wallets after their servers restart](subscriptions.md)
- [How much a wallet repairs at once](wallet-repair.md)
- [One contested coin slowed a merchant's whole repair](contested-merchant.md)
- [Retransmitted fixes at a slow target](slow-target.md)
- [Repair used its whole deadline](repair-deadline.md)
- [Ticket signature](ticket-signature.md)
- [Ticket boxes and the repair pipeline: a review](ticket-box.md)
- [A fix's key comes from its tickets](ticket-channel.md)

## Voting

- [Voting with locks](voting-with-locks.md)
- [Migrating the votes of the earlier rules](vote-migration.md)
- [Confirm: how a vote becomes a record](confirm.md)
- [Ending an abandoned round](abstention.md)
- [Records and rounds against one faulty server](faulty-server.md)
- [Payments on 13 to 18 servers, and the cost of a vote](degraded-payments.md)
- [Saved needs 13 ANs](saved-with-13-numbers.md)
- [One `saved` among copies, and a restore by label](memo.md)
- [Minting without a counter](mint-without-counter.md)
- [Attempts to end four waits](waits-for-absent-servers.md)

## Recovery and membership

- [Catch-up: what a restored server downloads](catch-up.md)
- [The catch-up's window](catch-up-window.md)
- [Catching up while serving](background-catch-up.md)
- [One server's incarnations cannot discard another's disk](vouching.md)
- [Bounding the set of incarnations](incarnation-bound.md)
- [More rollbacks than the bound](rollback-bound.md)
- [Replacing an operator or a key](succession.md)
- [Operator keys](operator-keys.md)
- [Finding two processes with one identity](self-check.md)

## Payments, overload and the network

- [Payments beside etcd](payment-rate.md)
- [CPU time of a payment](payment-cpu.md)
- [Queries that multiplied a payment load](payment-queries.md)
- [Payments in an overload and in an outage](payment-overload.md)
- [Overload control: who decides when a wallet may come](overload-control.md)
- [Overload that ends by itself](overload-ends-by-itself.md)
- [Work that needed no admission](work-without-admission.md)
- [Fan-out: direct or through a relay](fan-out.md)
- [Transport: batching, readers, linger and idle cost](transport.md)
- [Link classes](link-classes.md)
- [Wallet connections: limits, addresses and the TCP fallback](wallet-connections.md)
- [A local wait is no outage](local-waits.md)
- [Stale NAT flows](stale-flows.md)
- [An extensible wire](wire-extension.md)

## Wallets and hosts

- [One state machine decides what is paid and reported](operation-state-machine.md)
- [Amounts, change and refunds](amounts.md)
- [Which copy of a wallet pays the change](salted-memos.md)
- [A transfer between two accounts](account-transfer.md)
- [One event log in the wallets' commits](event-log.md)
- [Scopes of tokens, and minting on a running host](token-scopes.md)
- [A host on PostgreSQL](host-on-postgres.md)
- [A host loads its wallets on demand](host-accounts.md)
- [What a payment costs a host](host-payments.md)
- [A host is one client](host-repair.md)
- [Restoring a whole host, and moving one wallet out](host-restore.md)
- [Leaving a host by payments](account-payout.md)
- [A wallet that returns to an earlier state](wallet-gaps.md)
- [Wallet store and commands](wallet-store.md)
- [What a killed mint or send does when it is run again](killed-commands.md)
- [One stored rule for operations without a key](reported-outcomes.md)
- [Answers from the stored operation](stored-outcomes.md)
- [The wallet's HTTP API](http-api.md)
- [Bounding the memory of large requests](request-memory.md)
- [What a phone app needs from package mobile](mobile-calls.md)
- [Times of wallet commands, HTTP routes and hosts](wallet-timings.md)

## Storage, operations and layout

- [Coin store](coin-store.md)
- [A database that detects its own damage](tree-file.md)
- [Wallet formats only move forward](forward-only-wallet-formats.md)
- [Checking deployment files without a container engine](deployment-files.md)
- [Counting distinct fractured coins](fleet-totals.md)
- [Signals that misled operators](operator-signals.md)
- [Five operator signals, tried again](operator-signals-retried.md)
- [Splitting Node and Client into components](components.md)
- [Prior work](prior-work.md)

## Benchmark and simulator

- [The benchmark harness](benchmark-harness.md)
- [Hosts, regions and sleeping wallets in the benchmark](benchmark-hosts.md)
- [The benchmark's set-up time](benchmark-set-up.md)
- [A runner that measures the product](fair-runner.md)
- [What the simulator and the review of the protocol code found](simulator-findings.md)
- [Checking the voting rules against a server that lies](simulator-lying-server.md)
- [Finding overload loops in virtual time](simulated-overload.md)
- [A model of the wallet's money under faults of its store](wallet-model.md)
- [Can the simulator's checks fail?](safeguards.md)
- [Real-process tests](real-process-tests.md)
- [Shell cases as `testscript` files](cases-as-testscripts.md)
- [One meaning for each of four terms](terms.md)
- [Figures of wire version 1](wire-version-1-figures.md)
- [Server and simulator figures of wire version 2](wire-version-2-figures.md)

## Checks by models that wrote none of the code

- [The promise audit on real processes](promise-audit.md)
- [Independent audit](audit.md)
- [Independent audit of wire version 3](audit-wire-version-3.md)
- [Real faults under load](real-faults.md)
- [The check after the last fixes](last-check.md)
- [A check of the voting rules and the migration](voting-check.md)
- [Review of the fenced vote](fenced-vote-review.md)
- [A check of the wallet's operations](operations-check.md)
- [A check of minting, payouts, operator keys and old data](keys-and-mint-check.md)
- [A check of the shorter fix, the store and the relays](fix-and-relay-check.md)
- [A check of the host's failover](failover-check.md)
- [A check of amounts, transfers, events and scopes](amounts-and-events-check.md)
- [A check of the checkers' own fixes](late-fixes-check.md)
- [A check of the salted memos, the signed results and the relays' backoffs](salts-and-backoffs-check.md)
- [A check of the fix path, the memtable and the limits in an overload](fix-path-check.md)
- [A check of the converted scripts, a wallet's recovery and the manual](scripts-check.md)
- [Review of changed checks](loosened-checks.md)
- [Tests that missed their subject](ineffective-tests.md)
- [Leads in the runbook's upgrade, move and signatures](runbook-leads.md)
