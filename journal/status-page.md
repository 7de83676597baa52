# The status page showed false counts and forecasts

Found in a browser by a tester, a model, at 23ae138.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "≥ 2,000" fractured after a repair and a stop of that server | The totals kept a stopped server's last count. | Only its tile does. | `TestTotalsThroughFaults`, `TestPageInBrowser/holder_stopped`; both had expected the stale count. |
| A forecast after one burst, or while only repeated fixes arrived | The rate was an average that included the past. | The count must have fallen in the latest interval and before it. | `TestForecastNeedsACountThatKeepsFalling` |
| 21,536 fractured of 20,000 coins | Each server's growth since its list was added, although all gained the same coins. | Growth is not added; the largest count still bounds the total from below. | `TestGrowthSinceTheListsIsCountedOnce` |
| "check the peer ports" whenever a server started | One sample sufficed. | The lack must last a second. | `TestTransfersInProgressAndNewConnectionsAreNoProblem` |
| Stale tiles said "serving", and a phone did not show the banner | | They say "was serving", and the banner is sticky. | `TestPageInBrowser/stale`, for the text |

I first meant to keep a stopped server's count if it had been stable. A repair and a stop can both fall between two samples, so no stored count is a lower bound.
Hiding the peer warning for 15 s after a return fails too: a server without a quorum counts as just returned for ever.

## The time left counted offline owners

It was the missing ANs divided by the heal rate. With nine tenths of the coins offline, it said 98 s when 8 were left (`TestTimeLeftOmitsTheCoinsOfOfflineOwners`).

| Option | Result |
|---|---|
| Show no time | Always true, but an operator cannot tell a storm of 10 s from one of 10 minutes. |
| Wallets report their backlog in polls | A wallet learns its backlog only from the notice, and could falsify the fleet's figure. Not built. |
| Extrapolate the relays' queues of wallets that await a grant | Chosen. Only online wallets are in them, and servers already report their lengths. |

The old figure remains as an upper bound. A large wallet that already has its grant is in no queue, so the page shows a rate and no time while only such wallets repair.
