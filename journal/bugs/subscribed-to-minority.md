# A wallet believed its own two servers

Case: `subscribed-to-minority`, found by an independent tester, a model. The false notice was found by the simulator (seed 9189), and exempted there.

## How it showed

- With the peer links between 8 servers and 17 down, about 12 of 100 wallets repaired nothing, even on request. They reached all 25 servers.
- One faulty server's false horizon or incarnation number hid another server's lost ANs until the audit, 6 to 9 hours later.

## Cause

The latest notice replaced the wallet's set of serving servers, even with fewer than a quorum. Both subscriptions then stayed in the minority,
which sends no grant, and the repair without a grant was limited to that set. A notice's recovery was stored at once, so no other server was asked about it.

## Fix

- A subscription leaves a server that hears no quorum, for one outside that server's set: after 1 s, then 4, 16 and 25 s, since the fleet may have no quorum.
- A repair without a grant needs only one of the two servers to call the target serving. Grants for other targets and incomplete answers no longer postpone it.
- One server's recovery marks the coins at once, but its number is **tentative**: it is not stored, and the other server's poll has the stored one.
  That answer stores the number, and marks the coins again only if its horizon is lower. No stored format changes.
- A server's own number, which a wallet without a coin there takes from a reply, is tentative too. A faulty server could state the number that its replacement
  takes later, so the second notice counts only in the same epoch. Otherwise its horizon applies.
- A reply that refutes a handled number now also schedules the repair. Before, it only marked the coins.

Rejected: storing a number only after two notices without a tentative one. A vote from before the recovery would confirm a coin in between.

## Costs

- After a recovery, the backup answers one more poll.
- A wallet that stops between the two notices repairs those coins again. See also [new-wallet-repairs-intact-coins](new-wallet-repairs-intact-coins.md).
- Without a quorum in the fleet, each poll interval costs a few more polls.

## Tests

`TestWalletsLeaveServersThatHearNoQuorum`, `TestFalseNoticeOfOneServerHidesNoRecovery`, `TestServersOwnIncarnationNumberCountsOnlyInTheEpochOfItsReply` and
`TestWalletBacksOffWhileNoServerHearsAQuorum` all failed before. The simulator's horizon check now exempts only a server that is faulty at that moment,
and no manual repair follows its replacement.
