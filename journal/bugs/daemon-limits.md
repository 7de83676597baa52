# Requests took the daemon past its memory and descriptor limits

Found by testers, models, at 23ae138.

| Case | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `history-pages-exceed-memory-limit` | 200 history pages of 10,000 took 456 MiB under a limit of 256. | Pages reserved no memory. | A page of the history or of coins reserves by its `limit`. The default length stays outside the queue. | `TestLargePagesReserveMemory` |
| `encrypted-backup-exceeds-memory-limit` | The second backup took 274 MiB under a limit of 192. | scrypt allocated 128 MiB before the collector had freed the previous 128. | One derivation runs at a time, between two collections. | `TestEncryptedBackupFreesTheMemoryOfItsKey` |
| `tenant-event-streams` | With 256 descriptors, one wallet's streams stopped the host. | The limit of 256 requests ignored the descriptors, and nothing bounded the sum. | All requests share half of the descriptors, and a tenant gets no more than it leaves free. The operator's routes always get 8. Both this bound and that of idle connections follow a changed limit. | `TestTenantsLeaveDescriptorsForOthers` |
| `slow-backup-blocks-payments` | Under 128 MiB, a slow download stopped every payment above 120 coins. | Every backup reserved scrypt's memory until its last byte. | Only an encrypted one reserves, until its first byte. An export reserves before it closes the account. | `TestDownloadOfABackupHoldsNoReservation` |

**Cost.** The buffers of running downloads were outside the budget, which was [a bug](unreserved-request-memory.md). A page with a `limit` above 102 (history) or 512 (coins) can wait behind large payments. An encrypted backup forces two collections.
