# A lost page of a host's log dropped every later commit

A developer, which is a model, noted it. If both copies of a page of the write-ahead log were lost after a kill, `backup --skip-damaged` kept only the commits before that page: up to 64 MiB of intact records were dropped.

Reading the code showed a second bug. `Open` searched only 256 slots for a later record. After the loss of a longer record it took that record for an interrupted append, and opened without the later commits. Those stayed in the ring, where they could follow a new record.

**Cause.** The replay ended at the first unreadable record.

**Fix.** A salvage skips the record and applies the later ones. The lost record may have changed any row, so every wallet is [reconciled](salvage-leaves-wallet-inconsistent.md) as a damaged one, and the commit log names the lost keys. The restore begins the gap. `Open` searches the whole ring unless it finds the end marker.

**Cost.** A start without that marker, as after a power loss, reads the rest of the ring: at most 128 MiB.

**Option that failed.** Opening in place with a gap. A later record can build on a lost compaction, which leaves authentic but stale ledger rows, and nothing names the wallets that the lost record changed. The host therefore still refuses to open, and names the salvage.

**Tests.** `TestSalvageOfALostCommitKeepsEveryOtherSend` and `TestCommitsAfterALostRecordOfAnyLengthAreSalvaged`.
