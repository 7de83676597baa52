# A check of the checkers' own fixes

A model that wrote none of the code read the fixes of the checks of [amounts](amounts-and-events-check.md), [the failover](failover-check.md) and [the relays](fix-and-relay-check.md),
and the other changes to the servers and the wallet since 249469ee. It ran them on 4 cores of a loaded machine.

## A new receive kept the payer's change

The servers' hint of a copy's transfer had begun to withhold change. It ignored a retransmitted ballot, but the transport also duplicates packets, which the wallet did not see.
It sends on both UDP and TCP while a server is silent, to several addresses of a silent server, and again on a new connection. The simulator has no such transport.

Behind a firewall that drops UDP replies, the datagrams created the record, and the replies over TCP said that the servers already had it.
In 5 of 5 runs with real servers, the first `receive` of 20 at a price of 15 answered `is_repeat` and `is_withheld`, and kept all 20.

| Option | Result |
|---|---|
| The hint withholds nothing | A copy pays change again, even when the servers have shown the first transfer. |
| A server remembers the requests that it has read | Not built. It needs state for each ballot. |
| **The transport tells when it last duplicated a packet for each server** | A reply is no hint if that was after its ballot was sent. 10 of 10 runs pay the change. |

That rule hid the hint from a copy whose transport duplicates, and a network could still set the hint falsely. [A salt in the memo](salted-memos.md) has since replaced both the hint and the rule.

## A target kept its raised limit

A target [learns the queue that payments cause](storm-regulators.md#a-target-that-payments-alone-saturate), and forgot it only while the queue was shorter.
Once the cause had ended, repairs filled the raised limit, so it stayed for the rest of the storm. The learned queue now also fades above the first allowance.

The first two columns come from a fluid model, in which another queue of 400 ms lasts for 2 s. The limit is 35 ms. The others are storms of 30,000 wallets in virtual time.

| The learned queue fades | Later queue at 300,000 coins a second | At 30,000 | 99% healed with 68% of the time withheld | With 75% |
|---|---|---|---|---|
| Only while the queue is shorter | 407 ms | 661 ms | 10.4 s | 20.7 s |
| Also above a quarter of the first allowance | 35 ms | 35 to 41 ms | 10.4 s | Not in 30 s |
| **Also above the first allowance** | 35 ms | 39 ms | 10.4 s | 23.6 s |

`TestRepairsInheritNoLimitFromAQueueThatHasEnded` fails without the rule.

A very slow target takes some of its repairs' own queue for that of payments. This does not grow, because learning ends at an eighth of the first allowance.
In the model, 1,000 coins a second gave 165 ms instead of 21, and 5,000 over a round trip of 150 ms gave 490 ms instead of 74. It is left, since a payment can do without that server.

## Three of 20,000 new seeds did not converge

The simulator ran the seeds 70,000,000 to 70,019,999. None violated safety, and both causes were in the simulator. `TestConvergenceAllowsForDocumentedLimits` fails without either change.
After all changes of this page, the same seeds passed.

| Seeds | Cause | Change |
|---|---|---|
| 70,003,294 and 70,012,414 | An owner gave four of five servers a wrong AN, and the fifth lost its own. No repair can then get tickets, which [harms only that owner](../docs/protocol.md). | An AN may stay missing only if a server has the owner's wrong one, and fewer than a quorum have the right one. |
| 70,018,765 | Two foreign disks met a total power loss, so the servers waited for their operators, as documented. The simulated operator missed one disk, because a snapshot had brought back an earlier foreign one. | It knows every foreign disk of a server. |

## A test depended on timing

`TestEveryCopyReportsAReceiveUnderItsKeyAndNoOther` required the hint, which a retransmitted ballot hides. On one busy core it failed in 1 of 16 runs without the changes above, and also once with them.
It now takes new wallets until both copies report a repeat, and requires all its other results of each attempt. In virtual time, `TestForgottenReceivePaysNoSecondChange` still requires the hint at once.

## What held

| Subject | Check |
|---|---|
| Change beside a forged payment | 24 combinations paid the change and left the right balance: a held or an incoming coin, three generations, with and without a price, before and after the real payment. |
| Keys and accounts that a request would alter | Read. Only `transfer` and `mint --account` send a key to a daemon, and both check it first. |
| Verifying a timeline, `confirm-move --database` | Read. A database that lacks the directory's position is a loss before the operator's word counts. |
| A host's classes of accounts | Read. The keys of the three kinds of parts cannot collide, and a third refusal still isolates an account. |
| Settling before an account closes, the store's chunks, the repair window's doubling | Read. |
| The 21 cases that became CLI scripts | Each was compared with its case, and none lost an assertion. Where a case counted the payee's coins, its script requires the refusal and that no payment is written. A kill before the output replaces SIGPIPE. |
| `TestDamageFoundDuringCatchUpRestartsTheRecovery`, whose limit of one thread now ends earlier | As strict. The store has taken its number of workers before the limit ends, and no assertion changed. |
