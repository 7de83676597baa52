# The status page showed false counts and forecasts

Found in a browser by a tester, a model, at 23ae138.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "≥ 2,000" fractured after a repair and a stop of that server | The totals kept a stopped server's last count. | Only its tile does. | `TestTotalsThroughFaults`, `TestPageInBrowser/holder_stopped`; both had expected the stale count. |
| A forecast after one burst, or while only repeated fixes arrived | The rate was an average that included the past. | The count must have fallen in the latest interval and before it. | `TestRateNeedsACountThatKeepsFalling` |
| 21,536 fractured of 20,000 coins | Each server's growth since its list was added, although all gained the same coins. | Growth is not added; the largest count still bounds the total from below. | `TestGrowthSinceTheListsIsCountedOnce` |
| "check the peer ports" whenever a server started | One sample sufficed. | The lack must last a second. | `TestTransfersInProgressAndNewConnectionsAreNoProblem` |
| Stale tiles said "serving", and a phone did not show the banner | | They say "was serving", and the banner is sticky. | `TestPageInBrowser/stale`, for the text |

I first meant to keep a stopped server's count if it had been stable. A repair and a stop can both fall between two samples, so no stored count is a lower bound.
Hiding the peer warning for 15 s after a return fails too: a server without a quorum counts as just returned for ever.

## The time left counted offline owners

It was the missing ANs divided by the heal rate, although only online wallets repair.

I first extrapolated the relays' queues of wallets that await a grant, capped by the old figure (d0dc632). I assumed that only online wallets are in them, and a unit test agreed.
Real processes did not. The run wiped one server under 20,000 wallets with 400,000 coins, 60% of them offline, on 3 cores:

| Actual time left, s | 3.8 | 3.3 | 2.7 | 2.2 | 1.6 | 1.0 | 0.5 |
|---|---|---|---|---|---|---|---|
| Estimate, s | 4.0 | 8.7 | 9.1 | none | none | 8.8 | none |

Three of the four estimates were the cap. A second run showed why. A wallet that has just gone offline stays subscribed, and 12,002 such grants lapsed. The queues fell in bursts, from 7,368 to 3,670 in 0.6 s
after 2 s of almost no change. And when the offline wallets woke, they healed 240,000 coins while at most 6 were seen waiting.

| Option | Result |
|---|---|
| Extrapolate the queues | Wrong, as above. |
| Wallets report their backlog in polls | A wallet learns its backlog only from the notice, may leave afterwards, and could falsify the fleet's figure. Not built. |
| Show the rate and the count, and no time | Chosen. |
