# Repair used its whole deadline

A model reviewed 4a46ee0, which counts the runs of `Repair` for each target, and tried the two suspicions that the [audit](audit-wire-version-3.md) had left.
The commit does what it says. Its test ends the failing target's grants after a minute, which hid the second bug below.
All were shown in virtual time, not on real processes.

| How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| `Repair` without a timeout never ended if a target confirmed each fix and kept no AN. | Every fix reset the count of idle rounds. | Only a coin's first fix on a server is progress. | `TestRepairEndsDespiteATargetThatKeepsNoNumber` |
| A target whose grant never came got no attempt in 10 minutes, while another target's runs kept failing. | Any grant reset the count of polls after which the wallet asks without one. | A target waits at most 150 s and one poll. | `TestGrantsForAFailingTargetDoNotStarveAnother` |
| Behind stalling relays, `Repair` ended after 6 min 24 s, and checked its coins on all servers 85 times. | A round that only waited took 3 s. | Such rounds double, up to 24 s. | `TestRepairBacksOffItsChecksBehindStallingRelays` |
| Seed 20062 of the generated workloads settled in 21.6 s, once the [catch-up's timing](bugs/catch-up-on-slow-link.md) had changed. | A primary that was cut off from its wallet used up the amplification limit on lost pushes. The wallet heard of two recoveries only at its next poll. | A wallet polls when its primary times out as a relay. | `TestWalletPollsWhenItsPrimaryTimesOutAsARelay`, `TestKnownCausesOfLateRepairs` |

**Cost.** After a long wait, `Repair` notices a lost fleet up to 24 s late. A wallet with a real queue of over 150 s for one of several targets now joins a relay's queue, as it did with one target.

**Left.** `Repair` still waits for minutes if all relays stall, since that looks like a queue. The tails of 17 s in `overlapping-faults` and the minute on a saturated disk were not reproduced.
The last row gives a tail of that length, but nothing shows that it was their cause. A wallet that sends its primary nothing during such a partition can still wait for its next poll.

## Load that amplifies itself

In an outage, idle wallets and [those with a fractured coin](bugs/fractured-wallets-retry-without-backoff.md) now back off, and both scripts pass.
The [step to 2.5 times the capacity](payment-overload.md) and `empty-disk` were not run again, since three cores cannot carry those workloads. They remain open as load.
