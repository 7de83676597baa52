# A check of the converted scripts, a wallet's recovery and the manual

The reviewer is a model that wrote none of these changes. It changed no product code.

## The 63 scripts

Each [script](cases-as-testscripts.md) was read beside its shell case at 242af0de. None has lost its main assertion, and most are stricter.
Only the 11 below were run again.

| Script | Finding | Now |
|---|---|---|
| The three `restore-accepts-*` | They are stricter: the cases never cut the log, and accepted any exit code. But the cases had, by accident, tested a truncated `log-end`. | Each requires the reason of the refusal, and two also truncate `log-end`. |
| `recover-of-unnamed-wallet-frees-keys` | It lost the request before `recover`, and the check of the zeroed leaves. | That request must report a damaged wallet without a name. |
| `unnamed-replacement-revives-older-wallet` | It lost that request after the second damage. | It has it, and the host must count a damaged wallet. |
| Both `zeroed-branch-*` | Like their cases, they did not check that the damage hits the wallet. | The wallet must answer `data_damaged`. |
| `restore-blocked-by-unrelated-coin` | It lost its `check`. Neither version looked for the fence. | The coin must be fenced on 18 servers, and the wallet's coins must pass on those. |
| `lost-cancel-counts-as-incoming`, `refused-restore-revives-older-wallet`, `closed-account-repeat-never-ends` | They accepted any result of `check`, any error, and any status but 5xx. | Each requires its one result. |

Two differences remain. Three scripts damage every ledger row of a wallet, where their cases damaged the first.
Steps of the set-up wait up to 60 s, and repeat a `repair`; the limits of the assertions are unchanged.

## The truncated snapshot

`restore-accepts-truncated-snapshot` passed without the comparison with `log-end`, because two guards refuse its log. The reader of a snapshot finds the incomplete batch first.

| Removed | `truncated-snapshot` | `log-cut-between-batches`, `truncated-upgrade-copy` |
|---|---|---|
| The reader's check | Fails, as the comparison gives another message. | Not run |
| The check of `log-end` | Fails, as the truncated `log-end` is accepted. | Both fail with exit code 0. |
| Both | Fails, as the truncated log is accepted. | Not run |

## The second attempt of `RecoverWallet` (c1549209)

- **It cannot loop.** There are at most two attempts, and the second is what a caller's repeat did before.
- **It replaces no intact wallet.** A replacement needs damage that the wallet's own store has met, and is decided under a mutex. Any other `ErrCorrupt` only repeats the restore.
- **It frees no key of a `send` or `mint`.** The replacement is the same as in a first attempt. Its test now requires that each of 800 keys is kept or refused, and fails if the replacement drops them.
  It also fails without the second attempt.

Two guesses of the reviewer were wrong, and each failed the test's first versions. `recover` does not read every page, so damage that neither the load nor the restore meets stays until a request meets it.
And the test's damage sometimes costs an operation, whose key is then refused. Neither frees a key.

## Two tests that failed on a busy machine

Neither is looser, by reading. With bb2933ae the test still fails if it stops no server.
With a7b22c52 every request that must be refused keeps the timeout of 1 ms, and a budget that is not released still fails the last request.

## Three relaxed rules of the promise audit

The [audit](promise-audit.md#mistakes-of-the-audit) changed these after they had failed. Each ran again on the records of five of its runs, which all pass, and on altered copies.

| Rule | Judgement |
|---|---|
| `key_pays_once` lets a restored host give its change a new ID. | Sound. The payment's text must be equal, and that can be claimed once. Other change from a restored host is rejected. |
| A mint may answer `spent`. | Each `taken` coin needs another mint's save, but the code alone passed. An intact wallet's `spent` now needs a `taken` coin. No rule checks that the coin had moved on. |
| `intact_wallet_withholds_nothing` exempts an `uncertain` coin. | Too wide: it accepted records in which every refund was uncertain and withheld. The exemption now needs another call with that key, or a call of 10 s. Those records then have 65 to 89 violations. |

## The manual

It lacked that a relay can read a fix's result, the term "salt", the promise on change and refunds, and one cause of `withheld` in an app. The pacer's limit and the share of notified requests were imprecise.
The changelog lacked the unencrypted result and the promise audit.
