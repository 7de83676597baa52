# Signals that misled operators

## A returned server showed no fractured coins

A server with an intact disk serves at once, and learns what it missed 2 s later.

| Option | Result |
|---|---|
| Incomplete until the first anti-entropy pass | Not built. The pass asks a random peer, which may have missed the same transfers. |
| Incomplete for a fixed time after each start | Not built. Every `fleet status` after `fleet up` would wait or fail. |
| Compare the sums of all generations at all times | Not built. Under load they always differ. |
| **Compare the sums for 15 s after a return** | Chosen. The first version failed its test: the transfer was saved on votes, and no server had the record yet. Votes now count too. |

Under heavy load, transfers in progress can hide a small deficit, or make a returned server look behind for those 15 s. The first was [fixed later](operator-signals-retried.md).

## A process ID from a container

`/proc/locks` and `F_GETLK` both translate the ID into the reader's namespace. The first is not read atomically, and the second needs
a POSIX lock, which any close of the file drops. The lock file names its namespace instead, and `fleet down` refuses another one.
A server of an earlier release leaves that file empty, so its ID is [checked in `/proc`](operator-signals-retried.md#the-process-id).

## The replacement server that exited with 1

`TestRolesSurviveALostShardAndAReplacedServer` passed 16 of 16 runs, four at a time on three cores. With the killed role's server
at idle priority on a busy core, it failed 3 of 3 with "address already in use": the coordinator admits a replacement when the role's
connection closes, before the role's child has died. A supervised server now waits for its ports, and the same set-up passes 3 of 3.

## Race reports of real servers

A killed server has no exit code, so its reports go to files that `TestMain` reads. With one lock removed,
`go test -race -run TestConcurrent ./test` fails:

| Function without its lock | Servers that reported a race |
|---|---|
| `HandlePoll` | 14 |
| `AnswerGrant` | 4 |
| `HandleIssueReply` | 6 |

On two cores, `go test ./...` ran two packages' fleets at once, and status requests timed out. Those packages now take turns through a file lock.
