# What a killed mint or send does when it is run again

## Problem

`TestKilledCommandsNeitherLoseNorDoubleCoins` had failed once. At 5d13407 it failed 2 of 40 runs on a busy machine, each
time with too few coins and consecutive IDs: 57 minted instead of 60 in one. Nothing was lost; one `mint 3` had not minted.

A command without `--idempotency-key` holds a key derived from its arguments, prints its result, and then releases the
key. The test took any output to mean that the command had finished. After a kill between the output and the release,
the next round's `mint 3` found the key and reported the same coins. A standard output that kills the process on its first
write reproduces that every time (`testdata/killed.txtar`). The test also counted an error message as output, and never
checked that a kill had interrupted anything.

## Options

The output and the release cannot be one atomic step, so one of the two orders must be chosen.

| Option | A kill in between | Verdict |
|---|---|---|
| Release, then print | No output, and the rerun mints or pays again. | Rejected: that cannot be undone. |
| Print, then release | The next identical command reports the same result. | Kept. It now says so, and a third run makes a new change. |
| Also release a send's key once its payment is seen claimed (25a8c40) | A new payee never gets a claimed payment, but a late rerun pays twice. | Built and reverted, for the reason of the first row. |

The analysis found a second window. After the release, closing the wallet waited up to 250 ms for slow servers. A kill
there gave a failed exit status, and a rerun minted again. The wait now precedes the output, which leaves one sync and
the close. Only `--idempotency-key` is exact for a script that sees nothing but the exit status.

## Result

The new test follows the documented rule, fails on any error, and runs until each command has been killed both before
and after it stored its change. It passed 100 of 100 runs.
