# What a phone app needs from package mobile

## The problem

A phone client on 4fc1787 had no history, preview, cancel or notification, and no way to know when a background task could end.
Ten cycles of `Suspend` and `Resume` took 5,172 ms with a passphrase and 83 ms without (`resume-repeats-key-derivation`, 2 cores).
That was the worst gap of all calls: `Resume` opened the wallet anew, with a scrypt derivation of 128 MiB.

## Resume

| Option | Result |
|---|---|
| Keep the directory open while suspended | Rejected by reading. iOS ends an app that holds a file lock in a shared container, and an extension could not open the wallet. |
| Keep the decrypted seed, and skip the key file | Rejected. The platform or another process can replace the directory meanwhile, and the old seed would meet another wallet's database. |
| Keep the seed with the text of its key file (`KeyCache`) | Chosen. `Resume` reads the file and compares it. A cycle takes 3 ms at 10 coins on 14 cores. The passphrase is no longer kept, and creating or restoring a wallet derives one key instead of two or three. |

## A key from the keystore

A new recipient type for the key file would have been a new format. Instead the key's hexadecimal form is the passphrase, at age's lowest work factor.
A random key of 256 bits needs no stretching, every release reads the file, and the command line can open a phone's wallet. A key of one repeated byte is refused, since an unfilled buffer looks like that.

## SyncWallet

It opens a suspended wallet itself. With `Resume`, `SyncWallet` and `Suspend` as three calls, a task that ends after the user has opened the app would suspend the wallet under the user.

It asks every server about every coin: 6, 30 and 594 ms for 10, 1,000 and 100,000 coins on 14 cores. The same check by `wallet repair` moved 0.74 MB for 1,000 coins on loopback, after subtracting the servers' idle traffic.
That is now the largest gap between a small and a large wallet. Repairing only the coins at or above a reported horizon would remove it, and was not built:

- The protocol audits every coin after six hours, because a horizon is only a hint. A daily task would pay for that audit anyway.
- Success would rest on the answers of two servers, while the call promises that the coins pass on all.
- With values, 12.50 is three coins instead of 1,250, so a phone holds tens of coins.

The first version also ran the wallet's background work during the call. By reading, a daily task then checked every coin twice, once for the audit. A wallet that is open only for `SyncWallet` now runs none. That gain was not measured.

## Results beside errors

gomobile turns an error into an exception, and drops the result. So a refund, a late cancel and an unclaimable preview are results with a state, not errors.
An `int` parameter is 64 bits in Java and 32 in a 32-bit Go program, so new calls take IDs and amounts as `int64`, and check the range.

## Read-only directories

Opening a wallet writes: it may convert an earlier format, replay a log or begin a gap. A copy in a temporary directory would have put the seed on another disk.
So a read-only open runs on a copy-on-write overlay in memory, and refuses every commit afterwards. It needs no second code path for any of those steps.
