# The gateway, pushed tickets and idle polls

[Protocol](../docs/subscriptions.md#subscriptions) has the rules. The real runs here had 14 cores of an AMD EPYC machine whose other 18 were busy with builds and tests.
Its quiet payment p99 was 17 to 59 ms, where 8 is usual, and 14 cores are too few for `storm-tenth`. **Each figure is one run, and they compare only roughly.**

## One queue

Grants had a queue of their own, and a granted request bypassed the relay's queue of requests. That queue had priority, so a flood of requests starved the grants,
and it was first in, first out, so a flood also delayed other requests by seconds.

Each target now has one queue with three classes of equal share: standing repairs, requests under a key coin, and other requests. Within the last two, senders share by weighted fair queueing.
Beside 40 senders that keep 256 requests each open, another wallet's tickets take under 100 ms in `TestFloodDoesNotDelayTheRequestOfAnotherWallet`.

| Option | Outcome |
|---|---|
| No notices: every wallet asks at once, and waits in the queue | Rejected. A million waiting wallets would repeat their requests every second. |
| A notice without an ID | Rejected. A wallet that uses another relay could not end its repetitions, and a request would not prove its address. |
| A full repair record for each queued subscription | Rejected. With 25 targets that is 3 GB for a full table, against 16 bytes an entry. |
| Self-clocked fair queueing | Replaced on paper. Senders with equal tags all go before a newcomer, which costs it 26 ms for each large request. |
| Shares by source address | Not built. Wallets behind one NAT would share with a flooder. |

A wallet with very many key coins or connections still has as many shares of its class. The limit on public-key requests is also still shared by all.

## Two datagrams

| `storm-tenth` | Healed, s | Wallet requests for repairs | Storm p99, ms | Quiet p99, ms |
|---|---|---|---|---|
| Before (a994f12) | 8.45 | 283,000 | 107 | 17 |
| One gateway | 8.72 | | 147 | 59 |
| Pushed tickets | 7.51 | 141,000 | 81 | 21 |

The last run's wallets had their results after 32.3 s. The gain is small, because the datagrams were not what limited this machine; see [below](#what-the-pacer-holds).

- **Ballots list their coins.** The design had a wallet poll after each payment. The server sees the coins in the ballot anyway, so that poll is not needed.
- **Only a paced relay defers results.** Otherwise every small repair would look unfinished for 25 s.
- **The cookie is echoed at once.** The first version padded a wallet's first poll, so that one push of tickets fitted the amplification limit. A partition then used that limit up,
  and the coin waited for the next poll. Tickets now go only to a proven address. The echo also gives the relay each wallet's round trip, so distance no longer counts as queueing.
- **Three copies of the tickets were too few.** At 10% loss each way, all three exchanges fail for 0.7% of the wallets. Five plain notices follow.

A wallet that has sent its fix has no timer, so each way to lose the fix needed a message. Runs in virtual time found these waits for a poll:

| Cause | Fix |
|---|---|
| A backup dropped a void fix after the primary had returned. | A relay that has pushed tickets stays responsible for them. |
| The wallet's poll called a lost fix busy, and the relay then dropped its notice. | An unanswered notice keeps its target pending. |
| Only the backup answered a keepalive, and nothing repeated the primary's. | The wallet polls again. |
| A push counted as the answer to a poll whose real answer was lost. | The poll is repeated. |
| In an outage of 30 s, the second lost keepalive closed the poll that the journal had. | Pushes stay under the last poll that asked for a reply. |
| The backoff of that outage delayed a lost poll by 9 s after it. | The first answer ends the backoff. |
| A bound for 25 recoveries in one answer left no room for pushes. | Their sizes are exact. |

With the last three, a wipe after a reboot of all servers for 30 s settled in 5.1 s, from 24.7. That run had 2,000 wallets and 2% loss.

## Idle packets

Two NAT paths need 294 polls an hour. The primary answered each, and the backup every third, which made 500 packets. Each now answers one in ten, which makes 323.
The benchmark reads 316 and 318. It had read about 440, because its window held each wallet's second poll, and the backup answered only the third. The phase is now random.

The cost is that a wallet notices the loss of both servers, or of its own path, after about two minutes instead of 25 s. Either server reports the loss of the other at the next poll.
A relay that hears fewer than 19 servers therefore keeps its subscriptions for 4 minutes.

## What the pacer holds

The storm's payment p99 was four to seven times the quiet one, although the pacer is meant to protect it. A trace of one relay showed that the pacer holds its set point:
a median queueing of 4 ms plus five times the quiet one, or 15 ms here against a quiet 2.2.

**Wrong guess: that a lower set point would meet the goal.** One run restored five servers in turn, with 60,000 wallets and another limit each time. A second without a restore had a p99 of 12 to 20 ms, with outliers from the shared disk.

| Limit, for a quiet queueing q | Coins | Healed, s | p50 and p99 of the first second, ms | p99 of the heal's later seconds, ms |
|---|---|---|---|---|
| 4 ms + 5q, which was kept | 71,000 | 1.84 | 18, 43 | 28 |
| 2 ms + 3q | 71,000 | 3.17 | 22, 54 | 34, 83 |
| 1 ms + 2.5q | 71,000 | 3.04 | 18, 143 | 22, 31 |
| 0.5 ms + 1.5q | 71,000 | 4.21 | 16, 57 | 20, 18, 40 |
| 4 ms + 5q | 434 | 1.32 | 7, 61 | |

**The first second decides the p99, and the pacer does not control it.** All 25 servers then compare their tables, the target loads its own, and the relays start at their initial rate.
That second is a tenth of the window, and it misses the goal even with almost no repairs. The catch-up has no pacing. [Pacing it](catch-up-pacing.md) later gained nothing. Not tried: starting the relays more slowly while it runs.

The binding signal was nearly always the wallets' queueing, not that of the links. Simulated wallets share processes, so a batch of pushes queues there as it would not in phones.

Most of the load did not depend on the rate. A relay sent 50 collections a second whatever their size, and each is 26 peer messages. Issuing and sealing hardly showed in a relay's profile.
The pacer thus fell to 700 repairs a second without removing the queue. A paced relay now collects every 75 ms, which gave about 1,080 a second at the same queueing.

## Issuers and windows

- A relay chooses the 13 issuers with the least sum of the longest round trip from itself and the longest from the target. For a European relay and an Asian target that is about 295 ms, against up to 520. Its gain was not measured alone.
- A needed issuer with syncs of 1.5 s answered after the 3 s of a collection, so every collection was repeated without end. A late reply now counts for 10 s.
- A stall of the shared disk made every issuer late, and one relay repeated 10,000 collections with all issuers. The timeout now includes the issuers' median sync time.
- **Wrong guess: that the allowance could start at half the expected install rate.** A target that installs 5,000 coins a second then got 2.4 s of work at once, and never finished.
  The first allowance now grows only with the round trip: 1,200 coins nearby, and 31,000 across continents, from 7,200.
- The pacer's rate grew by 2,500 a second in 1.1 s across continents. It now grows exponentially until the queueing first reaches half its limit.

With all of these, `continents-tenth` healed in 4.67 s, and 99% in 3.71. The target served after 1.48 s. The wallet processes were saturated for 0.5 s, and the storm p99 was 567 ms against 223.

## The tail of `phones-tenth`, on 32 cores

Two or three online wallets healed at their next poll, 11 to 15 s after the restore. In their traces, a poll had two replies, and no notice followed.
The likely sequence, from reading the code: the unanswered keepalives of a shared socket started the fallback to TCP, and the subscription moved there.
The next unanswered keepalive closed that connection after 5 s. A wallet without UDP has the same fault. A relay now answers keepalives and pushed fixes on TCP, and a shared socket needs 256 unanswered datagrams to fall back.
One run afterwards healed in 2.17 s. It was on an overloaded host, and two others timed out there. A declined notice on TCP still gets no reply.

The wallets' queueing now has only the limit of a single server, since payments do not wait behind it. `storm-tenth` went from 3.56 s to 1.56 s, and its storm p99 from 53 to 45 ms, in one run each.

## Wallets starved behind a slow issuer

`slow-issuer-starves-repair` passed when it was added, and then failed in 6 of 9 runs. Traces of the four wallets showed two causes.

| Cause | Trace | Fix |
|---|---|---|
| The case stops or wipes 12 of the 25 servers at once. Each wallet loses both of its servers with a probability of 22%, and one of four does with 63%. | The wallet heard nothing, since only every fifth poll asks for an answer. The slow disk played no part. | The servers of a wallet with more than 64 coins answer alternately, which makes 441 packets an hour instead of 323. |
| A heartbeat waits for its sync, and a peer was lost after 1 s without one. | The 13th issuer left every view for a third of the time. Relays then answered `unreachable`, and each run ended before its tickets arrived. | A peer's announced sync delay extends its timeout. |

Each has a test in virtual time that fails without its fix alone.
**A small wallet still needs up to two minutes to notice the loss of both servers.** Its coins stay spendable meanwhile.
An answer to every poll would add 2,400 replies a second to each server of `storm-full`, whose quiet load limits the heal. Only the wallet can notice, since no other server passes its NAT.

**Wrong guess:** a reply of the slow issuer can wait for two syncs, which is 3 s, and a final collection and a ticket check both end after a fixed 3 s.
With twice the announced sync delay added to both, two of four runs still did not finish in time. That change was not kept.
