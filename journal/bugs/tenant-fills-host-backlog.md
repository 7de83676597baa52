# tenant-fills-host-backlog

An independent tester, a model, stopped one server and let one hosted wallet post 192 payments that 24 servers cannot decide. Every other wallet then got `busy` until that server returned.

**Cause.** A transfer stays in the host's backlog until its outcome, and one wallet could fill all of it.

**Fix.** A hosted wallet may hold only as much of the backlog as it leaves free below the limit for sends, and always the cost of one large payment. The first such wallet gets half, the next a quarter.

Eight wallets together [could still fill it](several-tenants-fill-host-backlog.md).

**Cost.** One hosted wallet has at most 2,048 unfinished transfers instead of 6,144. A wallet with its own directory is unchanged.

**Test.** `TestHostedWalletsLeaveRoomInTheBacklog`.
