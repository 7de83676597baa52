# A check of the salted memos, the signed results and the relays' backoffs

The tester is a model that wrote none of these changes: the [salted memos](salted-memos.md), the [fix's encodings](fix-bytes-and-replies.md), the allowance, the waits of queued wallets, and the checks' retries.
It did write the [limits on work without admission](work-without-admission.md), which [another model checked](fix-path-check.md).

It found no lost coin, second payment or repair that never ends.

## Findings

| Finding | How | Outcome |
|---|---|---|
| A rival won a coin and then paid it to the wallet in a priced `receive`. The salt hid the tenure, so the first `receive` ended `uncertain`, without any copy. | Reading, then a test | Fixed (8153ff59). |
| The simulator counted any second repayment with a salt as one of equal salts. Its search passed with a constant salt, and with a wallet that ignored the salt. | Two mutations | The two intents' memos must be equal, and their count is bounded (42636efa). Both mutations fail. |
| No test noticed if a refused coin's check waited beyond its first timeout. | A mutation | A test was added. |
| The tester's own wait for queued ballots delayed repairs after an outage. | Fresh generated workloads | [Fixed](work-without-admission.md#the-wait-of-4-s-was-too-long-after-an-outage) (72d162e0). |

## What ran

| Run | Result |
|---|---|
| 12,000 fresh seeds of the simulator, half of them at f5593457 | All passed. |
| Generated workloads 52000 and 52007 to 52239 in virtual time | Four missed their target. Three are the last finding. Seed 52040 took 5.8 s against 4, and 8.8 s before all these changes; [a reboot lost a first subscription](open-bugs.md#delays-and-misleading-results). |
| 53000 to 53199 at f5593457 | All met it. The mean was 2.46 s, and 2.38 before all these changes. |
| Real processes: two restores, 3 s apart, at 1.6 times the sustained rate | The audit passed. Every gate limited payments while the repairs ran. |
| `relay-faults` with a second restore, 3% loss and 5% duplication | The audit passed, and the coins healed in 14.9 s. Without the audit, a later pair of runs took 9.0 s, and 11.0 before these changes. |
| Nine further mutations of the changed rules | A test noticed each. |

The encodings, the radix sort of ticket checks and the rotation beside a lying separate relay were only read, apart from those runs.

## Changed checks

| Check | Judgement |
|---|---|
| `TestEveryCopyReportsAReceiveUnderItsKeyAndNoOther` lost its retry, and no longer requires `is_repeat` of a copy. | Right. v0.4.0 promised that field only within one wallet, and the changelog has the upgrade step. |
| `TestDoubleSpendIsReportedAfterTheCoinHasMovedOn` stops the payer earlier. | Right. Otherwise it fails only because the test has shortened the checker's history. Its assertion is unchanged. |
| `isUnrepairableByChoice` | Right, but wide: it also exempts a coin that would lack a quorum without the owner's wrong ANs. Its two seeds pass a form that does not. That form would reject a later wipe of those ANs, so it was not kept. |
| `TestWipeThatOverloadsTheRelaysHeals` replaces an expected failure, with a limit of 50 s. | Strict enough: the earlier code heals 44% in that time, and half in 40 s would have ended the old test. Seeds 1 to 5 take 43 to 48 s. Twice the wallets thus still take 2.6 to 3 times as long, not twice. |
