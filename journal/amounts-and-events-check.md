# An independent check of amounts, transfers, events and scopes

A model that wrote none of the code read these features, and ran them against their documents, on 2 cores of a loaded machine. It left out PostgreSQL.

## What it found

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| A forged payment made a payee keep another's change. | It names a reserved coin with false spend tokens. The coin is pending until the servers refuse it, and the settlement took that for a copy's spend. Beside such payments, 6 of 45 transfers between two accounts ended `outcome_unknown`, and the payer lost 30.00. | Only a transfer with the coin's own tokens ends a reservation. Then 49 of 49 were whole. | `TestForgedPaymentOfAReservedCoinWithholdsNoChange` |
| A copy without an open gap paid change again. | It answered `is_repeat`, and paid with other coins. | The hint behind `is_repeat` now withholds change and refunds. | `TestForgottenReceivePaysNoSecondChange` |
| `wallet transfer` paid twice under the key `"inv-9 "`. | The first run stored that key. The repeat went to a daemon, whose header lost the space. `mint --account` has the same path. | Both refuse a key that a header would alter. | `transfer.txtar` |
| A host that is not served never learned a new unit. | `transfer 0.02` said that the fleet has none. | The command asks the servers. | `amounts.txtar` |
| `--from ''` gave "status 307: EOF". | | A usage error. | `transfer.txtar` |

**Other options for the forged payment,** reasoned only. Refusing an offer of a reserved coin misses one that was stored before the reservation. Waiting for its outcome lets a sender of such payments delay the change without end.

**The hint is not a proof.** Two copies at the same moment, or retransmitted ballots, hide it, and both copies then pay. The servers hold one record for both, so only a memo for each copy could tell them apart,
and then a lost copy's transfer would no longer be reported under its key. Duplicated ballots could set the hint falsely, which withholds change and says so.
That happened in none of 23,000 seeds of `TestValueIsConservedAndEachRepaymentIsPaidOnce`, whose networks duplicate up to 30% of the messages.
The wallet's own transport did set it, as [a later check](late-fixes-check.md) found.

## What held

| Subject | Check |
|---|---|
| Selection | 299,600 amounts from random stocks equal an exhaustive search, in sum and in number of coins. Each sampled mix pays each sampled amount. |
| Transfers | Two runs of 1,500 by 12 callers among 4 accounts, with timeouts from 1 ms and 25 kills of the daemon each. Every balance equals the answers, and no coin stays sent or reserved. |
| Change | 12 concurrent receives under 3 keys paid one. The backup of a pending receive paid no second. A wallet's own change can be presented to it. |
| Events | After those kills, the latest events add up to each balance, 300 sampled ones equal the history, and the webhooks equal the log. A blocked receiver delays no receive. The statuses 307, 410 and 500 are retried. A restore gives `unknown_cursor`, and a wiped server `server.recovered`. |
| Scopes | The `read` and `receive` tokens of a wallet and of the daemon were tried on every route but the event stream, also with HEAD, for another wallet and under `/closed-accounts`. Each opens only its documented routes. Another request's key gives no payment. No log line or webhook has one. |
| Input | 16 typed amounts, 14 forms of a pasted payment, and 44 HTTP parameters and bodies were read correctly or refused. |
| Read-only | `balance`, `history` and `backup` work on a read-only mount with a pending receive, and `send` is refused. |
| 4fc1787 | Its fleet, wallets, host, payments, backups, tokens and keys work after the upgrade. 10 commands and 12 requests keep every JSON field. The fleet then got a unit by a succession, and earlier keys, payments and backups still worked. |

Package `mobile` and keystore keys were only read.

Three answers differ from those of 4fc1787. The key prefix `lodestone-transfer:` is refused, as the changelog says. `--require +4` is refused. A `required_count` above 100,000 gives `wrong_amount` instead of `invalid_request`.

## Left as it is

- A wallet that has not learned the unit mints a whole number as coins of 1. The value is right, and asking first would cost every mint a round trip.
- `resume` does not report a receive with change. The command line's page now says so.
- Beside a stream of forged payments, the named coins cannot be sent until the servers have refused them.

## Tests changed since d2cff07

| Test | Verdict |
|---|---|
| `TestInterruptedCreateLeavesAFleetFile` | Weaker: it lost its linked case. `TestInterruptedCreateLeavesALinkedFleetFile` restores that for the new behavior. |
| `TestPaymentMatchesGoldenVector` | Weaker: it lost the verb `%+v`. Restored. |
| `TestDecodeNamesOtherCauses` | One refusal is now accepted on purpose. Two new tests refuse a longer part of another payment. |
| `TestRestoreKeepsTheLinkedDatabaseOfAnotherWallet` | As strict, for a refusal instead of a rename. |
| `TestHostKeepsItsWalletsApart` | As strict. It awaits the claim, and makes another payment to test the stored state. |
| `TestHandleOutlastsTheEvictionOfIdleWallets` | It skips repairs, which a slow server may cause, and still requires the change. |
| The tests of earlier releases' histories, and of `preview` | Stricter: they also compare the new fields. |
| `test_api.py` | As strict. Its unknown field has another name, and `/readyz` needs no token. |
| The token store's tests, `lost_key_test.go`, `stored_key_test.go`, the other cases of `version1_test.go`, and the helpers | Only signatures changed, or cases were added. |
