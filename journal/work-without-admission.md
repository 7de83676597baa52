# Work that needed no admission

## The problem

Beyond the servers' capacity the completed rate fell, [once to a fifth](earlier-one-machine-figures.md#beside-etcd). On 32 cores, p99 jumped to over 1 s in the seventh second of `peak`, at 28,000 changes a second as at 36,000.
The [gates](overload-ends-by-itself.md) limited only small payments. Temporary counters of each request and peer message showed what kept the servers busy instead.

Unless stated, the figures are of `peak` with 20,000 wallets for 12 s. Servers and wallets shared four cores of a busy machine, which sustain about 5,000 changes a second, and 12,000 were offered.
That machine's speed varied by half within minutes, so only large differences count. The wallets started within 5 s instead of 25, which concentrates their polls.

| Work | Seen | Change |
|---|---|---|
| A payer checks for claims 5 s after its send. It postponed that only if a reply had told it of the overload, and a payer gets none. | Up to 45,000 requests a second, against 18,000 for ballots. The saved rate halved when they began. | It first asks one server, and a second after silence. Postponed checks are spread over a time that grows with the wait. |
| A merchant ran 8 transfers of 256 coins at once, without an admission, and repeated each by TCP after 800 ms. | The links' queues stayed above 150 ms at the gates' lowest rate. | Two at once, repeated after 4 s. |
| A wallet gave up on ballots that were still queued, and repaired those coins. | Up to 11,000 requests for tickets a second, for 1,800 fixes. | It waits 4 s. |
| Backup coordinators, and repetitions, proposed votes whose certificate was still queued. | Up to ten times the usual bytes of proposals and certificates for each saved coin. | They wait 2 s longer. |

No wire message and no voting rule changed.

## Each change

| Variant | Seconds until 98% were saved | Fix requests |
|---|---|---|
| Before | 34, 52, 54, 63. A fifth run had not healed 45 s after its load. | 31,000 to 53,000 in three counted runs |
| The probe alone | 33 | Not counted |
| All but the coordinators' delay | 29 | 10,100 |
| All but the merchant's window | 37 | 9,300 |
| **All** | 20, 26, 30, 33 | 700, 4,200, 5,700, 12,500 |
| All, with the wait of 4 s only for TCP | 31, 39 | 35,400, 20,500 |
| All, with that wait only after a datagram's last transmission | 42, 25 | 22,600, 13,500 |

The two rows that omit a change had an earlier form of the others. The work takes about 28 s at the sustained rate. Large transfers cost less for each coin, which is why a run can beat that.

| Offered | Saved a second in seconds 7 to 12: before; after, alternating |
|---|---|
| 5,200 | 5,097; 5,083 |
| 6,500 | 5,441; 5,414 |
| 12,000 | 4,318, 3,333, 2,877; 7,287, 6,270, 4,624 |

On 32 otherwise idle cores, `peak` ran once for 15 s before and after a near-final form. That form also had the lower floor described below.

| Offered | Completed a second | p99, s | Temporary fractures |
|---|---|---|---|
| 32,000 | 28,790; 31,282 | 4.35; 0.29 | 99,704; 1,491 |
| 48,000 | 24,710; 35,220 | 27.7; 12.0 | 345,798; 139,683 |

At 4,000 a second, the probe's CPU time did not show: 238 s before, and 234 after.

## The wait of 4 s was too long after an outage

Payments also need admission after an outage, when no queue exists. Lost ballots then waited in vain, and 3 of 234 fresh generated workloads missed their settle target by that alone.
The wait is now 16 times the queueing of the recent replies, up to 4 s. The tables above predate this.

| Seed | Target, s | Without the wait | Fixed wait | Proportional wait |
|---|---|---|---|---|
| 52020 | 5.8 | 3.25 | 6.45 | 3.7 |
| 52066 | 8.9 | 7.5 | 11.95 | 7.85 |
| 52122 | 6.1 | 3.85 | 7.35 | 3.8 |

On the four cores, 98% were then saved after 31 and 42 s, and after 41 s in a run with the fixed wait that followed them.
On 32 cores each form ran once. The proportional one also had the early request for admission described below.

| Offered | Completed a second: fixed; proportional | p99, s | CPU time withheld by the hypervisor, % |
|---|---|---|---|
| 32,000 | 31,400; 31,410 | 1.45; 0.47 | 6; 3 |
| 36,000 | 34,800; 35,550 | 1.23; 1.02 | 2; 0.2 |
| 48,000 | 43,520; 45,360 | 2.68; 1.98 | 0.1; 0.1 |

## What failed

- **Wrong guess: that a refused payment's timeout sets the p99 of about 1 s near the capacity.** Commit 3bb70081 asks for an admission right after two refusals, and was reverted.
  On 32 cores with under 1% withheld, p99 went from 116 to 104 ms at 32,000, from 1,088 to 1,292 at 36,000, and from 2,658 to 5,223 at 48,000. Two pairs favoured it, but their first runs lost 8 and 12% of the CPU time.
- The first probe took its coin from a map, so simulations no longer replayed exactly. It takes the lowest ID now.
- **Wrong guess: that the gates' floor of 60% sustains the queue.** With 30%, one run took the same 26 s, and one without the coordinators' delay collapsed. With 15%, one run had only 600 fixes, but the gates then admitted only 200 small payments a second. The floor stays.
- **Virtual time did not show the fall.** At three times the capacity for 6 s it drained in 13.8 s, for 13.1 s of work. Its payments have one coin, its payees rarely use TCP, and its wallets need no CPU time.
- An empty check, or a request for admission, as the probe. Servers reject the first, and the second would take a payment's admission.

## What remains

- `overload-after-reboots-drains-slowly` has another cause, and is unchanged at 27.5 s. Queries and requests to close rounds take up to 65% of its cores, and repairs later a fifth.
- Of generated overloads 1 to 8, only seeds 4 and 8 meet every limit. Just before this change seed 5 did too: it settled in 22.4 s with 1.84 ballots a payment, and now takes 27.5 s and 2.21.
  Seeds 2, 4 and 8 took 13.2, 11.3 and 10.4 s, and now take 11.9, 12.5 and 11.5. A change of the probed coin alone moved seed 5 between 21.9 and 30.6 s, so the loss is not established.
- A restore in an overload is slow. At 8,000 changes a second on the four cores, the restored servers served after 25 s, and the coins healed in 32 s.
- A merchant's two transfers are not fair to small payments, and many merchants can still fill the queues.
- A host's accounts postpone their checks only by the replies that they have had. They share their requests, and send no probe.
