# A server on a slow link never caught up

Cases: `catch-up-on-slow-link` and `missed-transfers-on-slow-link`. An independent tester, a model, found both at 23ae138.

## How it showed

Behind 8 Mbit/s, an empty server had no coin after 150 s and 144 MB, for a table of 6 MB. Behind 4 Mbit/s, a serving one knew 4,096 of 20,000 missed coins after 150 s.

## Cause and fix

Each loop discarded a reply after a fixed time and asked again at full size. A peer's heartbeats queue behind its reply, so the peer also seemed dead.

| Loop | Before | Now |
|---|---|---|
| A range of the catch-up | Restarted after 2 to 8 s, or after 1 s without its source's heartbeat. | Its last 4 attempts accept replies. All ranges share one backoff, from twice the measured time. A timeout halves the window, down to one range. |
| The wait for a straggler | Restarted the range, and so discarded the source's list. | The same attempt finishes without that peer, after 1 s or the quorum's time, whichever is longer. |
| Anti-entropy | Asked another peer after 1 or 2 s. | The same timer, and the first reply to any of the last 4 requests counts. |
| Background queries | 2 of 1,024 coins, with a new one about every 100 ms, each discarded after 2 s. | A window of 64 to 2,048 coins follows the time to a quorum. A query without one accepts replies for a minute. |
| A peer link | Closed after 4 s without a whole TLS record. | Any byte counts. |

The backoff stays below 8 s while the asked peers' heartbeats arrive, since the request or its reply is then lost. It grows eightfold while only other servers hear such a peer.
Which replies form a quorum, and in which epoch, is unchanged, and so is every message.

The scripts now pass in 8 s with 6 MB, and in 30 s with 13 MB (one run each).
With built tables, 25 real servers on three cores and one run each, an empty disk of 200,000 coins served after 13 s at 5 Mbit/s and 143 s at 1 Mbit/s. One of a million took 16 s at 20 Mbit/s and 58 s at 5.

| Unlimited link, 4 million coins, alternating runs | Before, s | After, s |
|---|---|---|
| Empty disk | 3.7, 4.6, 4.8, 4.2 | 3.2, 3.4, 3.6, 3.2 |
| 4% of the coins changed | 0.8, 1.4, 1.2, 1.6 | 1.1, 1.1, 1.0, 1.1 |

## What failed

With a backoff that only doubled, one range at 1 Mbit/s was requested four times, and the copies slowed the first.

## Loops that were read and left

- A proposal is discarded after 1 s, and repeated at most 4 times ([later](large-payment-floods-peer-links.md) only if it was answered). Backup coordinators and background queries then confirm its votes.
- A query for a wallet ends after 2 s, or twice its quorum's time. The wallet repeats it, within the query budget.
- A ticket check ends after 3 s. The target's allowance limits the fixes that cause it.
- The set read was [fixed earlier](incarnation-set-floods-slow-link.md).

## Cost

A source that is cut off from this server alone is replaced after 2 s instead of 1 s. After lost messages, retries start with one range and double with each success.
A new epoch still discards every range in flight, and [can halve their number](peer-reboots-stop-catch-up.md).

## A lossy link

A model saw a catch-up make little progress at 3% loss and a round trip of 150 ms. It never stopped: each connection carried about 70 KB/s, so a range took 26 s however few were in flight.
Every range over 2 s shrank the window, until one connection of 24 was in use. Now each range within 45 s raises a floor of ranges in flight, up to 8, and a slower one halves it.

| Empty disk, real processes | Before | After |
|---|---|---|
| That link, 3 million coins: progress after 230 s, one run each | 35% | 72% |
| [A pause](pause-stalls-catch-up-again.md#a-slow-catch-up-after-the-pause) of 15 s, all 25 servers on one core: seconds after SIGCONT, alternating | 25, 17, 19 | 7, 9, 7 |

On a link that is slow as a whole, a new epoch can now waste 45 s of transfers instead of one range. Up to 8 peers are busy with a list, and later ranges skip them as stragglers.
`TestCatchUpUsesSeveralPeersOnALossyLink` fails without the floor.

## Tests

`TestCatchUpEndsOnASlowLink` (both directions), `TestBackgroundQueriesEndOnASlowLink` (missed and fenced coins), `TestAntiEntropyAcceptsALateReply` and `TestLinkStaysOpenWhileATLSRecordArrives` fail without the fix.
