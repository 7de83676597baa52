# A wallet that returns to an earlier state

**Problem.** Testers, which are models, replaced a wallet's directory with an older copy, as a phone's backup does. The wallet showed 10 coins of 57, and sent spent ones
(`older-directory-hides-coins`, `older-volume-hides-coins`). A restored host counted 17 coins of 10, and issued a void payment (`restored-host-issues-void-payment`).
A plain `rotate` after a restore took back a payment (`restored-rotate-voids-payment`). In each case the wallet had forgotten operations, and acted as if it had not.

## Noticing a copy

| Option | Result |
|---|---|
| Inode and ctime of the key file | The first prototype. `chmod`, `chown` and a new passphrase would each begin a gap. |
| Inode and birth time of the key file | A new passphrase replaces that file, and a tool that copies only changed files leaves it. |
| Inode alone | ext4 reuses a deleted inode at once. It is all that Android gives, whose system call filter kills a caller of `statx` before version 11. |
| Birth time alone | macOS and iOS preserve it in a copy. |
| **Inode and birth time of `wallet.db`** | Chosen. Only a conversion replaces that file, and it is the one that can be outdated. |

The device number is left out, since a remount can change it. So is the inode on file systems that number their files at each mount.
The identity is in `wallet.rollback`. A row of the database would travel with every copy, but would make opening a commit, also of a damaged or foreign database.
The first version took a missing record for an upgrade, so a copy of only `wallet.key` and `wallet.db` went unnoticed. An upgrade now writes the record before its commit.
That version also used up the gap when a wrong key file made every wallet unreadable.

Only Linux with ext4 was run. The other systems were cross-compiled.

## Noticing a return within the same files

The servers are the only witness. The test is in the one function through which every entry passes, so no caller can forget it, and the gap is in the same write as its evidence.
That evidence is an entry that the wallet already required a quorum for. The simulator checks that no run without a backup, a copy or leaked tokens has a gap.
A host's wallets share one database, so one wallet's gap is the host's. Otherwise a wallet that had only received would hide its coins for good.

A return that no spend reveals stays unnoticed: [the disk and the servers are the same in both histories](bugs/older-wallet-directory-pays-twice.md).
So does a second return to a state whose coins were still restored, if they were rotated and spent since: that looks like a late claim, and a new gap for each late claim would refuse keys without end.

## Coins that may have been sent

| Option | Result |
|---|---|
| Send the oldest coins first | The earlier rule. It only makes a void payment less likely. |
| Rotate every coin in the restore | A trial restore would void the live wallet's payments, and make that wallet's coins stale. |
| Mark each send on the servers | A send would no longer work offline. |
| Wait for a fixed time | A payment has no expiry. |
| **Hold the coins back until the user consents to a rotate** | Chosen. It costs one transfer for each coin, once. |

The mark is a flag of the entry, not a consequence of its kind, so the adoptions in an earlier release's ledger replay without it. A copy's mark differs from the others,
so that a move can be confirmed after the first command has already begun the gap, without clearing the marks of an earlier gap.
The watch for claims has its own timer. That of the sent coins restarts at each send, and would have checked all of a merchant's coins every 5 s.

A wrong guess: the cases of lost idempotency keys all still passed, which looked like no regression. About 20 passed only because the send was now refused for its restored coins.
They now rotate and acknowledge first.

## Cost

One run each, on 3 cores of an AMD EPYC that also ran all 25 servers, on a busy machine. A command's time includes its start.

| One wallet | 10 coins | 50,000 coins |
|---|---|---|
| `balance`, for comparison | 20 ms | 45 ms |
| First opening of a copy | 23 ms | 74 ms |
| `confirm-move`, as the first command or later | 19 or 22 ms | 59 or 64 ms |
| `acknowledge-gap` | 24 ms | 56 ms |
| `resume` of a copy | 35 ms | 1.2 s |
| `rotate --restored` | 36 ms | 7.3 s |
| Plain `rotate`, for comparison | 44 ms | 8.3 s |

`go test ./wallet -run '^$' -bench 'HostRestore$' -benchtime 1x -host-wallets N -host-coins M`, among 200,000 coins:

| Host | 10 wallets of 2 coins | 200 of 400 | 20,000 of 2 |
|---|---|---|---|
| Opening, and that of a copy | 7 and 30 ms | 51 and 91 ms | 1.0 and 1.9 s |
| Confirming the move | 17 ms | 16 ms | 1.1 s |
| Acknowledging the gap | 23 ms | 15 ms | 1.4 s |
| Search | 0.8 s | 3.6 s | 72 s |
| Rotating the restored coins | 0.2 s | 14 s | 113 s |

The first version's rotation of 20,000 wallets ended with an error, whose text was not kept. It ran 256 wallets at once whatever their size, while every wallet checked its coins for claims 5 s after the search.
The host now spaces those checks, and bounds the coins in rotation. The two changes were not measured apart. The first column predates them.
