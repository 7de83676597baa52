# A transfer between two accounts

## Problem

A custodial backend made two calls, and had to store the payment between them, or else find it again after its own crash. With amounts it would make three, and decide by itself what to do when the payee has no change.

## Options

| Option | Verdict |
|---|---|
| Move the coins in the database, and ask no server | Refused. Each account's secrets derive from its own seed, so a restore would give the coins back to the payer. |
| Store the send and the receive in one commit | Reasoned only. It needs two wallets' locks, and a commit that one wallet's damage cannot split. It still needs recovery, because the vote follows the commit, and a backup reads the two wallets at different instants. |
| A row for each transfer, with a state machine and a queue | Reasoned only. It is a second record of what the two histories say, and backups, salvage and gaps would each have to keep it consistent. |
| The send names its payee, and the host delivers every such send | Chosen. |

The send is the only new record, and has the caller's key, so the rules for keys and gaps apply unchanged. Each later step has a key that derives from the send's ID, and is therefore a repeat after a crash.
The change is a send that names the payer, and the same code delivers it. The scheduled check for claims already loads each wallet with sent coins after a start, with backoff, so it also does the recovery. That takes 5 s, and needs no queue.

## What could make it partial

| Cause | What prevents it |
|---|---|
| The payer cancels, and wins some coins | `cancel` refuses or skips such a send. A set in memory covers the time until the send is in the history. |
| The payer fetches the payment, and gives it to another | It is never returned. |
| The payee is closed, or spends its change, after the check | It refuses before it takes anything, and the host cancels. One lock covers that decision, and the cancel's key makes it final. |
| A copy of the payer has spent one coin | The receive is all or nothing, and its refund is delivered like change. |
| The payer is closed before its change arrives | Its closed account takes that one receive. |
| A restored payee has forgotten that it paid the change | The send stores the payee's restore ID, so the receive waits for the gap's acknowledgement. |

A restore can still leave a transfer whose change was withheld, as for any receive. The call then answers `outcome_unknown`.

Overpayment needs no maximum from the caller, since the host either gets the change or takes everything back. Before the send it checks that the payee has the change, so that the usual refusal leaves the key free.

## The crash test

It cuts the power at each file operation of a transfer with change, 55 to 78 by the run, and those leave 7 to 9 different states. The first version kept all crashed hosts running until the end, which starved 25 servers on two cores.
Now one host in each state finishes by itself, and the others by a repeat.

## Measurements

`BenchmarkHostPayments`, 256 pairs of accounts, a host and 25 servers on 14 cores of a shared machine, medians and ranges of three interleaved runs:

| Payment | Payments a second | CPU µs a payment | Median latency |
|---|---|---|---|
| Send, then receive | 2,831 (2,732 to 3,181) | 1,058 | 78 ms |
| Transfer | 2,744 (2,196 to 2,954) | 1,225 | 82 ms |

One pair alone makes 84 transfers a second (63 to 86), and 100 payments with two calls (96 to 101). So a transfer saves a request and the caller's recovery code, but no time.
`BenchmarkLargeTransfer`, one run: 5 coins take 22 ms (two calls: 31 ms), and 100,000 coins take 5.6 s (4.9 s).
