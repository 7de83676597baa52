# Which copy of a wallet pays the change

## The problem

A keyed memo was the same in every copy of a wallet, so that a restored wallet can [report a payment under its key](operation-state-machine.md#memos-from-keys).
Two copies therefore voted for one record, and each took it for its own. If the `receive` had change or a refund, each paid that, perhaps with other coins.

A gap refuses such a `receive`, but a snapshot of a volume has no gap. Its only guard was a hint: 13 servers said that they had the record before the first ballot. The hint failed in both directions.

| History | With the hint | Test |
|---|---|---|
| The copy's first ballots are lost. | It paid again. | `TestCopyWithoutAGapPaysNoSecondChangeAfterALostBallot` |
| Its transport sends each ballot on UDP and TCP, behind a firewall that drops UDP replies. | It paid again in 3 of 3 runs on real sockets. | `TestCopyWhoseTransportDuplicatesBallotsPaysNoSecondChange` |
| Two copies run at once. | Both paid. | `TestConcurrentCopiesPayChangeAtMostOnce` |
| There is no copy, and the network duplicates ballots and loses the first replies. | The only wallet withheld its change. | `TestDuplicatingNetworkWithholdsNoChange` |

Each of these tests failed before the change.

## The options

Besides its label, a memo has 40 bits. They must show the key to a restored wallet, and tell two copies apart. With *k* bits for the key, another key matches with the probability 2^-*k*, and two copies collide with 2^(*k*-40).
Only the chosen option was built.

| Option | A snapshot pays again | A concurrent copy pays again | Another key matches | Other cost |
|---|---|---|---|---|
| A random memo | 2^-28 | 2^-28 | Never | No restored wallet reports the payment under its key. |
| A quorum's check before the first ballot, with a durable result | Never, unless the first copy runs again later | Always | 2^-28 | A round trip, a sync and 25 requests for each such `receive`, and a stored flag. |
| 20 bits for the key, and 20 random ones | 2^-20 | 2^-20 | 2^-20 | See below. |
| **28 bits for the key, and a salt instead of the tenure** | 1 in 4,080 for each coin | The same | 2^-28 | No tenure in these memos. |
| The salt, and a check that avoids the salts on the servers | Never, unless the first copy runs again later | 1 in 4,080 for each coin | 2^-28 | The check's. |
| A longer memo | 2^-28 | 2^-28 | 2^-28 | It changes the tag in every table, vote and wallet. |

- **The check is not exact for copies that run in turn.** One copy passes it and stops before its ballots arrive. A second passes it too, and pays. When the first runs again, its stored result says that the record is its own.
- **The key's bits are worth more than the salt's.** A payer can present an old payment to a restored wallet under one new order after another, and a match credits it again. Nobody can repeat the draw of a salt.
- **The salt leaves the decision to the vote,** which already withstands crashes, lost and duplicated ballots and a lying server. It is stored with the intent. The wire and the stored formats are unchanged.
  A copy of a stored intent has its salt, and also its reserved change, so both copies make the same payment.
- **A check beside the salt was not worth its cost.** It would load every priced `receive` of several coins, to remove 1 in 4,080 from a snapshot that pays each repeated `send` again.

A copy that loses adopts the winner's record, which begins a gap. So a snapshot now learns what it is at its first such `receive`, and refuses the unknown keys of later sends too. The hint began no gap.

## Time

A keyed `receive` with change, on a local fleet that shared four cores of a loaded machine with the wallet. Each cell has the medians of three alternating runs, in ms, of 21 small or 3 large payments each.
The differences are within the noise, as expected of a change that adds no message and no write.

| Interface | 3 coins, before | After | 1,000 coins, before | After |
|---|---|---|---|---|
| Go | 8.1, 4.5, 5.9 | 7.1, 7.0, 7.2 | 126, 104, 164 | 112, 125, 164 |
| CLI | 25.4, 27.7, 27.2 | 27.1, 25.7, 26.3 | 178, 166, 165 | 175, 167, 196 |
| HTTP | 10.4, 7.8, 7.3 | 8.1, 8.3, 11.5 | 173, 171, 126 | 147, 131, 139 |

## What remains

- **Equal salts.** Change is paid twice only if every coin's salt is equal: 1 in 4,080 for one coin, 1 in 17 million for two, and 1 in 68 billion for three. For a refund, the coins that both copies save count.
  `TestCopiesWithEqualSaltsBothPayChange` is the expected failure.
- **Nobody pays** if concurrent copies each win some coins, or if the ballots of a lost copy win late. The result says `is_withheld`.
- **A salted memo states no tenure.** A copy cannot then tell that the coin was received rather than taken back, so it may report an earlier payment or `receive` of that coin as uncertain.
  A reviewing model found that the first version did so without any copy: a pending `receive` ended as uncertain when its rival had won and then paid the coin to the same wallet.
  A wallet now takes its own memo without a tenure for that of a `receive`, as `TestPendingReceiveIsTakenOnceTheWinnerHasPaidTheWallet` requires. After a rotation of that coin the result is still uncertain.
- **`is_repeat`** no longer appears when a copy without a gap repeats a keyed `receive` that cannot pay back. It was documented as unreliable. With the hint went the transport's record of duplicated packets.

## The simulator

The random schedules had missed the bug, because each of their copies began with a gap. One move now presents a payment to a wallet and to its snapshot, at once or in turn, and often loses the first ballots or replies.
The checker had accepted two repayments with the same coins. It now requires one stored `receive`, and only counts those of equal salts.

With the hint, 10 of the 500 default seeds failed, the first at seed 8. With the salt, 6,000 seeds passed, in which a snapshot repeated 2,066 receives.

**Later,** [one rule](bugs/change-and-refund-rule.md) replaced the other inferences, and [transfers during a search](bugs/forgotten-key-after-gap.md) got a salt too.
