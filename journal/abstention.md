# Ending an abandoned round

A payee that dies after 12 ballots leaves a round that is neither won nor dead. Those 12 servers issue no tickets and accept no fix. At 5d13407 only the
owner's `cancel` or `rotate` cleared them, which voids the payment.

| Option | Why, or why not |
|---|---|
| Voters drop old votes | Unsafe: a 13th vote may exist, or arrive, and be certified with reports that are in flight. |
| Non-voters move to the next round | A higher round is proof that the lower one is dead, so it cannot also be the way to end it. |
| The owner casts abstentions | Needs a new wallet operation. A running wallet learns of the votes only at a claim check, up to 10 minutes apart, and a sleeping one never. Not built. |
| **The servers abstain** | An abstention is an ordinary vote for a tag that only its server uses. Dead rounds, recovery and the stored format need no change. |

A server may always vote, so abstaining adds no risk to safety. The simulator confirms that one shared tag would: it gets certified (seed 2).
The AN of such a vote is random, because a vote's AN opens frames.

The risks are to liveness:

- **Too few abstentions block a round** that a payee could still have won. A voter asks only if those that answered suffice (`abstention_blocks_round`).
- **A slow payee looks abandoned.** 1,000 coins take about 25 s at 1 Mbit/s, and the ballots reach the servers seconds apart. One threshold cannot serve both that and
  a `repair` that should finish in a second, so there are two: 10 s unasked, and 250 ms when a check asks. Anyone can send a check, so that
  time grows fourfold each round. The effect on a slow link was reasoned, not measured.
- **The clock must not run during an outage.** The first version started it at the first failed query, and the 25th server abstained on a 12/12 split the moment that it
  returned. It now starts when abstentions could first end the round.
- **Repeated requests** schedule one query each. Repeating ones would multiply while some requests are lost.

With this the simulator no longer runs `rotate` to converge, and an abandoned mint, which nobody could cancel, is cleared too.
