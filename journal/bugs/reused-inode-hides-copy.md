# A copy went unnoticed after a failed read, or in a reused inode

Models found these by reading `walletstore` and `treefile` for failed reads that pass for an answer. Each hid a copy, which then began no gap.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| On ext4 with 128-byte inodes, a copy gets the inode of the deleted original. | Such inodes have no birth time. | The file's identity includes the inode's generation there. | `reused-inode-hides-copy` |
| The birth time cannot be read once. | The wallet stored an identity without it. | A field that is missing keeps its stored value. | `TestFailedReadOfTheBirthTimeHidesNoLaterCopy` |
| `wallet.rollback` is missing, and `lstat` of the database fails. | Any error counted as a link, which needs no such record. | The opening fails, and writes nothing. | `TestFailedReadOfALinkHidesNoCopyWithoutARollbackRecord` |

The same reading found a failed read that led to a write. With a damaged branch and an unreadable page map, the next commit stored no map, so a salvage lost the operations below that branch. That commit now fails, as `TestPageMapOfAFragmentedFileOverflows` requires.

**Cost.** None was measured: it is one `ioctl` at each opening, on those file systems only.

**What remains.** NFS reports no generation. Its file handles contain one, but change when a server is migrated, which would begin false gaps. The [witness](traceless-rollback-pays-twice.md) shows an older copy at the same path.
