# several-tenants-fill-host-backlog

An independent tester, a model, attacked [the share of one hosted wallet](tenant-fills-host-backlog.md) with ten wallets whose payments 24 servers could not decide. Every other wallet's `send` answered `busy` until the 25th returned.

**Cause.** Each such wallet took half of what was left and at least 32, and a transfer kept its part of the backlog until its outcome.

**Fix.** Once a quorum has left a transfer undecided for four passes, its cost no longer counts against sends, or against any hosted wallet's minimum of 32.
It still counts against everything beyond that minimum. This became possible when [such transfers' state was bounded](undecided-payment-exceeds-memory-limit.md).

**Wrong guess:** that a fix must refuse the eighth wallet, and so honest ones too.

**Cost.** Each hosted wallet can keep about 250 undecidable coins, of 1 KB each, beyond the backlog. Beside many of them, the others run at most 32 small payments each at once.
A host still answers `busy` while the backlog's transfers are in their first passes.

**Test.** `TestUndecidedTransfersFillNoOtherWalletsBacklog`, and the case.
