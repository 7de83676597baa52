# The congestion collapse after a wipe

## Problem

On 25 four-core servers, `empty-disk` [healed a quarter of its coins and then collapsed](earlier-time-breakdown.md#other-workloads). A relay received 90,000 packets a second, and dropped 60,000, without any new payment.

A relay has 83,000 waiting wallets and serves about 30,000 packets a second. So each wallet may send one packet in three seconds, and its periodic polls already take a fifth of that.
Any rule that sends most waiting wallets into a retry loop exceeds it.

| Cause | Evidence |
|---|---|
| Notices and requests had equal shares, but a request for 30 coins costs two notices. Half of the notified wallets piled up in the queue of requests, and repeated them. | A relay got 12,000 to 22,000 requests a second for 500 fixes. |
| After six polls a wallet asked without a notice, however long the queue. It repeated that request every 1.3 s, and moved to another relay every 29 s. | By reading. Six polls take 60 to 150 s, and the collapse began after 90. |
| Any reply, and any answered probe, reset a wallet's timeouts. Polls timed out after 100 ms whatever their answers had taken. | One wallet's trace in virtual time. |
| The pacer did not see the socket. At its floor it also learned the overload as quiet queueing, and then allowed five times as much. | In virtual time its rate rose to 17,000 a second while the sockets dropped nine of ten datagrams. |

## Decision

1. **A request that answers a notice precedes further notices.** The queue of requests is then bounded by the notices in flight.
2. **A queued wallet sends no request.** To escape a lying primary it rotates its servers, which costs no poll. All relays order their queues by the wallet's ID, so it keeps its position.
   One liar costs up to 100 s, where it cost 150.
3. **Only a result or a prompt reply resets the backoff of requests,** and a poll's timeout follows the delay of the latest answer.
4. **The pacer yields to a standing queue in the socket,** and repairs add at most 50 ms to the quiet queueing.

The first two remove the trigger. The last two end an overload that something else has caused.

## On four-core machines

One run each, with 130 s of load and without the final audit. The rows ran on different machines, and the last also has a changed allowance. Neither of the last two failed a payment.

| `empty-disk` | Healed, s | Serves, s | Repair requests | Tickets expired | Payment p99, quiet and in the heal, ms | The target's share of payments |
|---|---|---|---|---|---|---|
| Before | never | 29 | | | | |
| 1 and 2 | 147.5 | 21.9 | 13.8 million | 3.4 million | 108, 325 | 31% |
| All four | 118.9 | 16.5 | 4.4 million | 3,579 | 69, 238 | 47% |

**The target of 100 s is missed.** The wiped server now sets the pace, at 550,000 coins a second beside payments and 880,000 without.

**Wrong guess: that the allowance's cap was the limit.** The allowance stayed at that cap, with 95,000 coins awaiting their issuers and 0.75 cores idle.
With `maxInstallRate` doubled, one run on the same machines took 128.7 s at a p99 of 791 ms, and the target was no busier. That change was not kept.

With only 1 and 2, the relays got up to 28,000 requests a second for some seconds after the target began to serve. That subsided within a minute, and was not traced. It did not occur in the last run.

## On one machine

`wipe-tenth` ends before the old wallets would have asked, so it shows no collapse even on saturated cores. One run each, on a busy machine:

| Cores | Before: healed, s; repair requests | After |
|---|---|---|
| 8 | 38.7; 750,000 | 37.4; 460,000, with 1 and 2 |
| 4, with 60 s of load | 85.5; 1,150,000 | 80.5; 623,000 |

Other workloads ran alternately on 8 saturated cores, with all four changes and with them reverted. The machine's other load makes differences of this size meaningless, so they show only that nothing broke.

| Workload | Reverted | With the changes |
|---|---|---|
| `storm-tenth`, healed, s | 6.4 | 6.7 |
| `phones-tenth`, healed and 99%, s | 3.1 and 1.7; 2.7 and 1.9 | 5.3 and 4.8, with a payment p99 of 5 s before the fault; 3.4 and 2.0 |
| `six-at-peak`, healed, s | 61.7 | 40.6 |
| `host-storm-fails-payments`, storm p99 on 4 cores, ms | 67, 126, 100, 62 | **133, 142,** 202, 128, 76, 82, and two passing runs without a figure |

The bold runs exceeded that case's limit. So did one of five runs of 242af0de, at 202 ms. The cause was not traced.

## In virtual time

The small wipe has 6,000 wallets on servers at 200 times their service times, whose sockets hold 50 datagrams. That is less than one read, so no queue shows there.
The large one has 16,000 wallets of 12 coins at 80 times, and sockets of 250. Its servers are five times slower still for 8 s in mid-heal.
Each cell is one deterministic run, with the heal time and the requests for each wallet. Small changes move these by 10 s or more.

| Changes beside 1 and 2 | Small | Large |
|---|---|---|
| None | 85 s, 120 | 144 s, 175 |
| Poll timeouts follow the answers | 83 s, 104 | |
| Requests back off with every second loss | 61 s, 65 | |
| Both, with every third loss | 64 s, 78 | 94 s, 50 |
| The socket's queue | | 97 s, 61 |
| Repairs add at most 30 ms | 43 s, 25 | |
| All, as committed | 43 s, 40 | 68 s, 31 |

`internal/verify/settle/wipe_test.go` has the small wipe, and a large one of 10,000 wallets at 100 times. That takes 59 s, and took over 120.
Changes 1 and 2 alone do nothing for the small wipe, since the first notices already reach every wallet. The 120 workloads of the settle tests took 325 s in all with 3 and 4, and 333 s without.

| Option | Outcome |
|---|---|
| A window of unanswered notices | Rejected on paper. Suspended phones answer none, so slots must expire, and the window becomes a rate. |
| A window of tickets without a fix | Rejected on paper. The owner of a few thousand coins could fill it for minutes. |
| Let overdue wallets ask, and have busy relays refuse | Rejected on paper. It needs a new reply, and the wallet loses its position. |
| Never learn the quiet queueing while repairs wait | 49 s and 19 requests in the small wipe. Rejected: a machine that became slow during a heal would stay at the floor. |
| A fixed cap of 100 ms on the limit | 50 s and 29. Rejected for the same reason. |
| Back off with every loss, or every second | 48 s and 32, or as above. Rejected: leaving two dead relays would take 9 s or more, in place of 5. |
| Batch the collections at the pacer's floor too | No gain: 80 s and 120. |

**Wrong guess: that the fragments of large fixes mattered.** A relay joins the fragments of all transmissions, so a lost one wastes none of the others. They were left alone.

## What remains

- After two silent relays a wallet probes all servers, with up to 48 datagrams, once for each run. That is 30% of the requests in the small wipe, and about 1% in the large one.
- A wiped server opens a ballot under its public key until the wallet has a key coin there, and limits the rate of those. [Virtual time shows](open-bugs.md#a-wiped-servers-share-of-the-payments) that this lowers its share of payments.
