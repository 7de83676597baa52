# One event log in the wallets' commits

## Problem

A backend had to poll each account's history, and reread every operation with pending coins. The server-sent events were lossy, and for one wallet.
A payer learned of a claim only from its scheduled checks, after 5, 20, 80 and 320 s, even if the payee was in the same process. One such claim took 69 s.

## Where events come from

| Option | Verdict |
|---|---|
| Publish from the calls, after their commits | Reasoned only. A crash between the two loses the event, and background work has no call. |
| An index of (wallet, operation ID), resolved at the read | Reasoned only. It is smaller, but an event would show a later state than its own, and a page would make one random read for each event. |
| The writer stores each changed operation's summary, in one row for the commit | Chosen. |

The writer already has each operation's previous and new state, so the rule is a comparison: a new send, or a change of the statuses, the balance, the repayment or the key.
A transfer that is only stored has no event, which saves a quarter of a payment's events. Repairs have none, since a storm has millions. The wallets' workers encode the events in parallel, and the serial part seals one row for each 15 KiB.

A recovery is not a wallet's change. Its event joins the next commit, and the host stores its repair state only after that, because no notice repeats a recovery that the state has.
It is logged on the first server's word, as the sweep starts. Waiting for the second would add up to 25 s, and waking a phone is not irreversible.
The horizon is a logical time, which no business has for its phones, so the event also has it by the host's clock, from the stamp of the notice.

## The cursor

A sequence number alone is reused after a rollback, and the reader then skips events without a sign.

| Option | Verdict |
|---|---|
| Add the restore ID | It misses a snapshot of the whole disk, which begins no gap. It also refuses the cursors from before the fork, which are still right. |
| Add a random ID for each process | It misses a snapshot of a virtual machine with its memory. |
| Add a random number for each row, and chain the rows | Chosen: 20 bytes for each commit. A cursor is valid exactly if its event is in this log. |

The chain also settles the edge of the retention: a reader that has the last deleted event is still valid, and one before it is not.
Backups hold no events. A host's backup reads each wallet at another instant, so no point of the log would match it.

## Claims inside a host

A map in memory, from each sent coin to its payer, lets the payee's save remove the coin from the payer without a request. A stored index would cost two more rows for each coin, to cover only
the first 5 s after a start, in which the scheduled check loads the payer anyway. The claim is a hint, so it shares a commit within 50 ms.

## Webhooks

| Option | Verdict |
|---|---|
| One request for each event, in order | Reasoned only. A receiver that takes 20 ms gets 50 events a second, and a busy host makes 9,000. |
| One for each event, in parallel | Reasoned only. It loses the order, and needs a stored state for each event. |
| Batches, whose bounds are stored before the first attempt | Chosen. |

Without stored bounds a restart would form another batch under another `webhook-id`, which a receiver that follows the standard takes for new.
That write waits up to 50 ms for a commit of the wallets, so it adds no sync to a busy host. It also carries the previous acknowledgement.

The first limit of 256 events was a wrong guess: it left out that wait. With a receiver of 20 ms, 8 s of payments left 27,770 of 68,000 events undelivered.
A batch now has up to 1,000, within 1 MiB.

The URL and the secret are flags, and not rows that an API sets. That keeps a token from making the host post to an address of its holder's choice. The cost is one file to copy to a standby.

## Measurements

`BenchmarkHostPayments` runs a host and 25 servers on 14 cores of a shared machine. A payment is a send and a receive, and makes three events.
With 256 pairs of accounts, three interleaved runs gave these medians and ranges:

| Host | Payments a second | CPU µs a payment | Events undelivered at the end |
|---|---|---|---|
| Before the log | 2,403 (2,199 to 2,913) | 1,090 | |
| With the log | 2,831 (2,732 to 3,181) | 1,058 | |
| Receiver answers in 20 ms | 2,778 (2,558 to 3,218) | 1,071 | 774 to 1,224 of about 70,000 |
| Receiver never answers | 2,914 (2,610 to 3,398) | 1,004 | all |

The ranges overlap, so these runs show no cost of the log or of a webhook, and no gain.
One pair alone made 97 payments a second before the log, 100 with it, and 87 (84 to 99) with the 20 ms receiver. There each event or two is a request and a commit of the cursor, and the CPU time of a payment is 5.6, 6.0 and 7.1 ms.

`BenchmarkEventLog`, one run:

| Events in the log | Open | First page | Read all | Deliver all |
|---|---|---|---|---|
| 1,000 | 5.4 ms | 0.14 ms | 3.5 ms | 0.12 s |
| 1,000,000 | 5.1 ms | 0.12 ms | 2.4 s | 8.1 s |
