# A check of the wallet's operations

A model that had written none of it read `client/operation`, the memos, the gaps and the daemon's repeats, and then ran them on real processes.

## What ran

25 servers, two hosts with 8 wallets, two wallets of commands, and 12 clients shared four cores of a busy machine. Each order was a keyed `send` and a `receive` of 1 to 9 coins,
of which 30% were claimed up to 6 s late, and 15% had a rival key, payee or `cancel`. Clients repeated finished requests, most of all after a return.

The faults were kills and pauses of 1 to 13 servers, up to 20% lost and 60% duplicated datagrams, kills of daemons and commands, and `"recover": true` on intact wallets.
One host returned to a backup, to a copy of its directory, or to an older `wallet.db`, and rotated its restored coins after the late claims.

The script checked one payment for each key, one report for each coin, equal repeats, no void payment, no gap or restored coin without a return, the history's sum and its readers, and the total of all coins.
It excused `taken` if the payee had returned since its first attempt. No server lied or lost data, and no load reached `busy`; tests cover the findings about those. The script is not in the repository.

| Code | Runs of 60 to 90 s | Orders | Returns | Violations |
|---|---|---|---|---|
| d17f5b5 | 1 | 1,196 | 3 | One void payment, one false gap of the host, and 3 false restored coins in intact wallets. |
| With the first fix below | 5 | 11,616 | 28 | None. 901 commands and 72 daemons were killed. One order was never reported (`winner-reports-taken` below), nor was a contested one whose `cancel` was cut off by a return. |

An earlier run of d17f5b5 ended in an error of the script. Its log had a false gap too.

## Fixed

**A void payment after a restore.** The lost wallet had received a coin under a key, and sent it. The restored one repeated the `receive` before its search found the coin, and marked it only if 13 first replies had the `is_repeat` hint.
One lost packet, restart or false reply left it spendable, and the forgotten payment's claim then began a second gap. Conversely, duplicated ballots still marked honest coins in any open gap, and during a `recover`.

| Option | Verdict |
|---|---|
| Trust fewer hints | That was the first version, which duplicates broke. |
| Mark every keyed transfer during a search | A new wallet of a restored host could not spend its first payment. |
| **Store the mark with the intent, and drop it if 13 servers lacked the record** | Built. A lost packet now errs towards holding the coin back, and only during a search. |

A threshold of 14 failed, because a verdict can rest on 13 replies. So a forgotten coin stays unmarked if 13 servers, a lying one included, show no record of it by the time of the repeat.
`WasSpent` covers a whole request, so below 19 servers a keyed payment of several coins during a search is always held back.

**`busy` in an open gap** promised that a forgotten `send` had changed nothing. It is now `result_unavailable`.

## A payer can begin a gap

A payer derives the tokens of its coin's next generation, and gets `invalid`. It then rotates the coin, and a late duplicate of the payee's ballots wins. The wallet has dropped the intent, so its own record is an unexplained transfer, and the whole host has a gap.
`early-payment-begins-gap` shows it. Pausing 11 servers instead left votes, but no record.

It fails safe, and was not fixed. A pending verdict would let a payer hold a key for ever, and ignoring such records would hide real returns. A ballot that expires, or is bound to a state that the servers had at its first transmission, would end it, and needs a new wire version.

**Fixed later, in the wallet.** An expiry needs the fleet's time before the first ballot, which costs a waking phone a round trip, and the servers store no time for a coin.
The verdict was true when it was given, and only the dishonest payer loses a coin, so the harm was the false gap alone.
A wallet now stores one bit once it has refused a generation that two servers do not hold. Its own record in a later `receive` then begins no gap, as after an earlier gap.
A list of those coins would be exact, but a payer could grow it without limit. The cost is one of the signs of a traceless rollback, in that wallet only.

## The two known issues

- **`kill-after-release-repeats-mint`:** the argument holds for an unchanged command line, since only the caller can tell the two histories apart. An interface does fix it, a mandatory key, and was rejected for compatibility.
- **`winner-reports-taken`:** the argument shows a cost, not an impossibility. Servers could keep each coin's earlier tags, for ever or for a stated time, and answer only for a root that the caller derives, so no public ledger is needed.
  An outcome `uncertain` for a coin that has moved on would at least not be misread as unpaid. Neither was built.
  The issue is also wider than its script: after a return, the repeat of a keyed `receive` was `taken` whenever the lost wallet had spent the coin, over 1,000 times here. Once the first answer had been lost with the daemon, so nothing reported those coins.

## Upgrade steps

The model compared the exported Go names, the commands' flags, `openapi.yaml` and the manuals with those of 4fc1787. Every removed name had its step, except the fields `Confirm` and `DeliverClaim` of `Delivery`. Two more steps were missing:

- A hosted wallet's backup of 4fc1787 could leave its account open. Spending from it gave every wallet of the host a gap, and did not once the account was closed. Both were run.
- The rerun of a killed command is a new request in a moved directory.
