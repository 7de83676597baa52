# One stored rule for operations without a key

Cases: `caller-key-with-reserved-prefix-pays-twice`, `mint-repeats-after-resume`, `killed-cancel-hides-claimed-coins`,
`receives-with-and-without-key-both-saved`, `retries-with-and-without-key-both-saved`, `copy-of-finished-receive-saves-again`,
`receive-without-key-unreported-after-restart`, `resume-forgets-unreported-receive`, `resume-drops-saved-part-of-receive`, `rotate-repeat-reports-success`,
`killed-send-returns-claimed-payment`, `send-rerun-delivers-cancelling-payment`, `free-key-skips-confirmation`, `upgrade-refuses-pending-rotate`.
Independent testers, all models, found them at 23ae138.

The code has since [moved into one state machine](operation-state-machine.md), where a read is no report and `Delivery` is gone.

## How it showed

A repeat paid or minted again, two calls reported one payment as `saved`, no call reported a paid one, or a rerun exited 0 with a void payment, a hidden claim or an unfinished rotation.

## Cause

Two mechanisms remembered that a result was still owed. The commands gave themselves a key with the prefix `unfinished-`, and four places released it, each by its own rule.
The library kept a list in memory, which a restart lost, `Resume` cleared, and a keyed call left stale. `cancel` and `rotate` had neither.

## Fix

The operation stores a report state. `reportResult` in `wallet/report.go` is the only function that ends it: under the request's lock, after the final result is delivered.
The commands pass a `Delivery` and hold no keys. A key that takes over an operation clears the state in the same commit.

| Question | Choice | Why not otherwise |
|---|---|---|
| Does `resume` report a finished receive? | No, only what it or a killed `resume` has taken up, [what was printed as pending](bugs/upgrade-hides-pending-receive.md), and mints. | The rerun of `receive` names the payment, and its exit code is what users are told to trust. A mint has only its count, so an unreported one would pass for a later mint. |
| Does a read of the history report? | Yes for a Go call, as documented before. Never for a command. | A program that polls `Operation` after `pending` would otherwise be told of a replayed payment as new money. |
| What does a repeated `cancel --all` or `rotate` cover? | Its unreported operations and a new one for the other coins. | Repeating only the old one would exit 0 and leave later payments claimable. |
| What does a restored backup report? | Only coins that were pending, under new memos. | The original may have reported the rest. |
| What does an older copy of `wallet.db` report? | The same. | Its lost commits may have held the report. A review of the rollback check found that it kept the old states and memos. |
| What if the payment of a killed `send` is claimed? | Exit 4 without a payment, until `resend` ends it. | This replaces the last row of [killed-commands.md](killed-commands.md): neither a void payment nor an unasked second one. |
| How are old command keys converted? | When their row is decoded; the key stays until the report. | Rewriting at open would make `balance` fail on a full disk, and would take the key from a Go program that chose the same text. |

The first version let a key take over any unreported receive. `test/walletmodel` then had a command killed after its output, and a second order credited with the same payment.
A key now takes over a command's receive only while it is pending.

An independent tester, a model, read two more ways to pay twice in that version. The run after exit 4 was a new `send`, which a loop until success reaches; and one cancelled coin counted as a cancel
of the whole payment. Both now refuse, so a scheduled `send` with fixed arguments stops there until someone acts.

A first draft had `IsClaimed` in `SendResult`. A `Deliver` that ignored it would have handed over the void payment, so the claim has a function of its own.

## Cost

A receive, mint or cancel without a key takes one more sync in the Go package; the commands already paid it. A row with a report state has a flag that 23ae138 refuses as corrupt,
until the report rewrites it. A Go `Mint` without a key now continues an unreported mint of the same count.

Still open: a kill between the last sync and the return looks like a success, and a copied directory shares an unreported operation with its original.

## Tests

`wallet/report_test.go`, `internal/walletstore/report_test.go` (with a wallet that 23ae138 wrote), and `killed.txtar` and `repeats.txtar` of the commands.

`TestRetriesTakeEffectAndAreReportedOnce` in `test/walletmodel` mixes retries with `resume`, `--all`, restarts, backups and concurrent calls. On 23ae138 its default seed
finds payments reported 0, 2 and 3 times, repeated mints and sends, hidden claims, unfinished rotations, and restored backups that report again.
