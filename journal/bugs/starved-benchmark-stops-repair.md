# A starved benchmark shard stopped repairing

Case: `starved-benchmark-stops-repair`. It was on record as open, and an independent tester, a model, reproduced it. It did not reproduce on a real host.

**How it showed.** 100,000 wallets of one `lodestone-bench` process shared three cores with 25 servers. After a wipe they repaired 8,000 of a million coins in 90 s.

**Cause,** by reading and by the runs below. The shard keeps received envelopes in memory, and meant to handle started repairs first. But that queue also took the answers to every wallet's polls,
and a poll's answer sent a repairing wallet's tickets to the last queue. Timers fired ahead of both. Wallets thus left relays whose tickets were waiting, and each new request lengthened the queue.

**Fix.** The envelopes of a wallet that has asked for tickets in the last 30 s have their own queue, which goes first. New repairs start only when it is empty.
Expired timers wait up to 2 s for queued replies, through the `TimerQueue` of a real host. No envelope is dropped for its age.

| Shard | Coins repaired in 90 s | Ticket requests at one relay |
|---|---|---|
| Before, in the tester's two runs | 8,256 and 8,224 | |
| Timers wait | 22,582 | 16,962 |
| Repairs go first, too | 194,571, then 221,370 and 243,487 | 2,143 in the first period |

Each of the last two rows is one run. My first guess, that the timers alone were the cause, was wrong.

**Cost.** Only the benchmark changes. Under a backlog its timers are late, as a host's are. A third queue takes about 220 bytes for each wallet. The published figures were measured before this change.

**Tests.** `TestTicketsOvertakeTheAnswersToPolls` and `TestTimerWaitsForABacklogOfReplies`. The case takes six minutes.
