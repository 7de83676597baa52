# One state machine decides what is paid and reported

## The problem

`wallet` and `walletstore` decided what counts as paid, in blocking code with files, goroutines and locks. The simulator imported neither, so
each of their bugs was found by a tester (a model) on real processes, and got a fix of its own: [reported-outcomes.md](reported-outcomes.md) lists 14 cases.
They took 79 of the last 232 commits to product code.

## Options

| Option | Verdict |
|---|---|
| Keep the blocking code, and let the simulator run it as coroutines behind a blocking storage interface. | The smallest change, but every function could still wait anywhere, and five request kinds kept five paths. Not built. |
| Callbacks on the store's goroutine, as in `client.Client`. | A wallet has one such goroutine, so the history reads and the derivation of a large payment would queue all its other answers. Not built. |
| A `Call` that its host steps, with one sequence for all kinds. | Built. A step never waits. The host blocks on a channel or schedules an event, so reads stay on the caller's goroutine, and the simulator interleaves calls at every wait. |
| Commands keep generated keys in a file of their own, and the machine knows only callers' keys. | A Go call without a key still needs a stored report state, so this adds a second mechanism, two syncs for each command, and a file that backups lack. Not built. |

A request without a key has an **automatic key**: its kind and digest, held until the report. The stored report state already meant that, so no row changes.

- The `Tracker` moved with the machine. The store passes it the queued changes, and writes the batch that it returns.
- `Delivery` is gone. It ran the command's output under the wallet's lock, and held the rule for a killed `send`. The machine now states facts (`SendResult.State`), and `cli/walletcmd/rerun.go` decides.
- A read of the history used to be a report. It no longer writes. A program without keys that credits from the history calls `MarkReported`.
- A resume no longer ends cancelled sends. That only served a return to earlier formats; the rerun ends them as before.

## Cost

Payments of one coin, with 25 servers on the same four cores of a busy machine, in ms. Commands and HTTP alternated call by call between 0d9d77a and d382b12 on one fleet; each figure is one run's median of 60 or 400 calls.
The Go row is `BenchmarkKeyedPayment`, a send and a receive, in alternating runs of 500 at 68c348d and just after the move.

| Call | Before | After |
|---|---|---|
| `wallet send` | 18.3, 17.6, 19.7 | 18.5, 18.4, 19.1 |
| `wallet receive` | 20.2, 20.6, 20.9 | 21.7, 20.0, 21.3 |
| `POST /v1/send` | 1.80, 1.78, 2.01 | 1.88, 1.82, 2.03 |
| `POST /v1/receive` | 5.78, 5.59, 6.31 | 5.77, 5.68, 6.34 |
| Go, one at a time | 6.0, 5.1, 7.7, 7.1, 6.9, 5.8 | 5.3, 5.3, 7.7, 8.5, 9.4, 4.8 |
| Go, 32 at a time | 0.74, 1.39, 0.87, 1.16, 0.82, 0.62 | 1.02, 0.63, 1.04, 0.89, 0.93, 0.59 |

The Go figures differ by less than their noise; a payment allocates 1,218 times instead of 1,194. Under a higher load, the pair of the Go row, which also differs by the first work on gaps, was 0.1 to 0.4 ms slower over HTTP and up to 3.4 ms in a command. That was not traced.

## What the simulator found

Its application repeats requests concurrently, under two keys or none, in a restored wallet and in a running copy. The first 2,300 seeds, 15 s on four cores, showed two bugs.

1. **Reported twice,** and in the code before the move too, by reading. A Go call leaves a receive unreported. A command repeats it, prints `saved`, and is killed. A request with a key then takes the operation over, and
   gets `saved` as well. A deferred call now stores that it may have delivered the result, before it returns.
2. **Never reported,** in the new rule below. After a restore, key B starts the transfer, and key A joins it. The servers have A's memo, from the lost wallet, and both keys got `already_received`.
   The tracker now gives an adopted coin to the waiting key whose memo it has.

Seed 113,702 later showed a third. A wallet receives its own payment and is restored. Its cancel then finds the lost transfer, and the history called the payment taken back, while the receive's key reported it as saved.
The memo's count of self-transfers tells the two apart, as it already did for a check.

Two other failures were the model's: it repeated one command concurrently with itself, and took a repeat of ballots for a vote without an intent.
Another, twice in 12,000 seeds, was the model's too: a cancel that had lost its coin was still in its backoff at the end, so the schedules now end with a resume.

Twelve removals of a rule each fail within the first 170 seeds. The two bugs above need about 500 seeds or more, and each change of the schedules moved them past the 1,000 of the test, so they have tests of their own.
So has keeping a derived memo across a restore, which 1,000 seeds did not notice. The fleet has one unminted coin, so the replacement of a mint's lost IDs is not simulated.

## Memos from keys

A backup and the servers are the same whether or not a lost wallet had reported a payment. A random memo therefore had to choose between no report and two. With a key the choice disappears:
every copy reports `saved` under that key, and the caller, whose own state was not restored, credits once.

- The nonce is derived for each coin, so the coins of one payment stay unlinked. A false match has probability 2^-28 for each coin, and only for one that a copy saved.
- The history keeps the memo of each coin that a restore finds, 8 bytes. Comparing with the held coin would fail once the restored wallet has spent it.
- `is_repeat` needs to know that the record was there before the ballot. A reply that shows the record does not prove that: below 19 servers a query precedes each reply, and so does a lost reply.
  Every first receive in an outage would have been a repeat. A check before the vote costs a round trip. So the reply has one flag, and only a first transmission counts. On a lossy link the hint can be missing, which is why callers must not depend on it.
- A wrong guess: the first version trusted two servers' flags, and marked such a coin as restored. A ballot can arrive twice without a retransmission, so in the hosted benchmark, with 19 servers or fewer, honest receives could not be sent on.
  The hint now needs a quorum, and marks the coin only during a gap. That [left coins unmarked](operations-check.md), so the mark no longer depends on the hint.

## Unknown keys after a gap

[older-wallet-directory-pays-twice.md](bugs/older-wallet-directory-pays-twice.md) showed that the wallet cannot tell a forgotten key from a new one, and concluded that refusing would stop it for good. That missed the caller, who knows when it made the key.
The restore ID carries that knowledge. A generated key contains the ID, so an app needs no second stored value; a flag "this key is new" would be true of the stored request's repeat as well.
The refusal does not name the current ID, since a client that copied it from the error would pay twice.

## Unknown cursors

The newest ID below the cursor is the obvious place to resume, and is wrong exactly in `history-reader-misses-newer-backup`: the newer backup has operations below it that the reader never got.
The wallet cannot tell that from a lost tail, so the only cursor that is always safe is the start. The error names both. A reader that has the preceding operation has everything before it, because histories only diverge.
A tag of the history in each ID would need bits that 2^53 microseconds do not leave.

## What no design fixes

| Case | Why |
|---|---|
| `kill-after-release-repeats-mint` | The command is killed after its last write. Every file and every server is then as after a success, and the next identical command line is a retry in one history and a second mint in the other. A helper process that awaits the exit status only moves that write, and the status can still be lost on its way to the script. The difference exists only in the caller, and `--idempotency-key` is the interface that states it. Requiring that flag would break every released script, and one that generates the key on its command line would pay twice as before. |
| `winner-reports-taken` | This wallet won and a copy spent the coin, or a rival won and spent it. Only the coin's earlier records tell those apart. The previous tag on each server, 24 more bytes a coin, covers one onward transfer; any number needs a public ledger of all transfers. `taken` is true in both histories. With a key, the copy that spent the coin reports the payment, unless it is lost. [A check](operations-check.md#the-two-known-issues) found that this shows a cost, not an impossibility. |
| `traceless-rollback-pays-twice` | The volume returns to an earlier state, with its inodes, and the forgotten payment is unclaimed. A `send` needs no server, so neither the files nor the fleet differ from a history without it. A write on the servers for each send would end offline payments. |
