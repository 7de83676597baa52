# A check of minting, payouts, operator keys and old data

A model that wrote none of this code read it, and then ran it on real processes with 25 servers. The machine was busy, so there are no timings.
The scripts were used once and are not in the repository; each fix has a test that failed without it.

## What held

| Subject | What ran | Result |
|---|---|---|
| Racing mints | 5 wallets made 6 mints of 60 coins each, with 36 kills of the command, 22 kills of servers and one wiped disk. | Each has 360 coins, and the IDs are 0 to 1,799. |
| A lying server | A patched server gave 7 kinds of false answer about free IDs, with 25, 15 and 14 servers running. It voted honestly. | All 21 mints got the lowest 200 IDs. |
| Lost IDs | A mint that had lost its IDs was resumed, repeated, moved, copied, and restored from backups. | It never created more than its count, or reported fewer as a success. |
| Closed accounts | The account's token, another tenant's, and those for backups and metrics tried the payout's routes and idempotency keys. The account's token tried again after a kill and a restore. | None got a payment, and only `backup.token` got the host's backup. |
| Closing under load | 6 accounts were closed during sends, rotations and a receive, under the race detector. | The user got every coin once. |
| Wallets of all four releases | Wallets with a pending receive, cancel or rotate, and hosts of the last two, were killed at 214 system calls of their conversion. | Balance and history equalled those of a conversion without a kill, and the transfers finished. |
| Tokens of the three releases with hosts | The first `wallet serve` was killed at 38 system calls. | Current tokens worked, and replaced or closed ones did not. |
| Mints and backups of all four releases | Each release was killed with a stored mint, of whose IDs another wallet took half after the upgrade. | The repeat ended with its count. The backups restored. |
| The runbook | Its command blocks upgraded a fleet of 4fc1787, registered operator keys, and replaced the mint key, an operator key and a server key. `systemctl` was a stand-in. | All servers and both wallets followed. 18 signatures, a retired key and a fork by copies of the servers were refused; a replay changed nothing. |
| The trust mark | Marked data was copied, restored, and brought back after a wipe, with and without answering peers. | Only the marked recovery kept its data. |
| Truncated copies | The log, `log-end` and the manifest of snapshots and copies of three releases were cut or deleted. None had a segment. | Refused, except for the limits below. |
| Input files | 25 variants each of an operator key, its public half, a server file, a registration and a fleet file of version 3. | 21 each were read correctly. The others lack a value or quote the version, and the error says so. |

## What was found

- **A revert could block the next upgrade.** It left `log-end` in the data, where the old release ignores it. Once that release had restored a snapshot, the next
  upgrade's copy refused the intact log as truncated. The revert now deletes the file. The program cannot ignore it instead, since the upgrade's copy has the same format and needs it.
- **The error for a fork swapped its two sides,** so a server logged the refused succession as the adopted one.
- **An error quoted a key's value** that was passed in place of a file. Only the text of a whole key file was recognized.
- **Two copies of one wallet that mint at once** vote for one root, so the loser reports `already_received` and creates nothing. That is safe, but the manual promised otherwise.
- The steps of a payout omitted the account's earlier unclaimed payments, and the acknowledgement of its gap.

## Limits that stay

- `server restore` accepts a cut log from an earlier release's data directory, and a cut between batches from its snapshot: neither records an end.
  A directory with a lock file also passes without `log-end`, as after a crash. It accepted a cut of the last 4 bytes too, which lie beyond the recorded end.
- Copies of 19 server identities can still sign a rival to the registration. Whoever has adopted the registration refuses it; see [Operator keys](operator-keys.md).
