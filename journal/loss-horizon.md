# A wallet learns what a server lost from one stamp

## Problem

After any recovery, even a reboot that lost nothing, every wallet listed all its coins to a peer or to the recovered server. The work followed the number of
wallets, not the loss. Peers kept a list of the server's fractured coins to answer for it, and a wallet deferred its checks for up to four minutes
when many servers had recovered ([wallet-repair.md](wallet-repair.md)).

## Options

| Option | Requests after a recovery | Status |
|---|---|---|
| Each wallet asks the target (admit), or a peer that has its list (lookup) | One or more for each wallet and recovered server | Release 5d13407. Deleted in 48f6810. |
| **Each incarnation has a horizon, and each coin in a wallet a stamp** | None for a wallet whose stamps are all below the horizon | Chosen, 48f6810. [Rules](../docs/subscriptions.md#loss-horizon). |

No other design was built. A stamp has a resolution of 250 ms, so a wallet may repair a coin that was not lost; a repeated fix is harmless.
A horizon that is too high would hide a fractured coin. It cannot authorize a fix, the audit stays as the backstop, and its due time is now stored.

A relay pushes only to wallets whose stamps reach the horizon, so it must know of coins that arrived since the last poll. Ballots therefore raise the subscription's stamp.

## Numbers

**The horizon's own gain was not measured.** It landed in one commit with [credits](repair-credits.md), the new loss recovery and the
[ticket-keyed channel](ticket-channel.md), and none of the four was run without the others.

`settle-reboot` depends on it most. One run on a busy 32-core machine, with a shortened duration, settled in 1.98 s with 10,772 repair requests.
[repair-credits.md](repair-credits.md#numbers) has the other workloads.

## Failures and wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A poll has the wallet's newest stamp, so it can replace the subscription's. | A poll overtook the ballot that covered a new coin and undid that cover. The wallet waited 25 s, for its next poll. | A poll never lowers the stamp (43b2af8). |
| A server that gave a check no answer lacks the coin. | A check that ended without a quorum marked servers that had voted. The run made 411,000 repair requests. | Such a check marks none of them: 22,000 requests. |
| A server loses no AN that is older than its disk's stamp. | The simulator's horizon invariant found two exceptions: a discarded vote that was still undecided, and a winning vote that a higher round dropped. | The server recovers again with horizon 0, and keeps a vote for a record that a peer holds (5992595). |
| One of a wallet's two servers always keeps its subscription. | When both restarted, the wallet heard of no recovery for up to 25 s. | The [subscription journal](../docs/storage.md#subscription-journal) (0741e6d). |
