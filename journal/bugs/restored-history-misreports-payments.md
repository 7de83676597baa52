# A restored history stated what it could not know

Cases: `restored-history-misreports-payments`, `restore-flag-clears-before-history`, `history-reader-misses-newer-backup`. Independent testers, which are models, found them.

## Payments that were open in the backup

**Symptom.** A payment that was cancelled and then rotated showed as claimed, and one that the wallet itself received as taken back.

**Cause.** The history guessed from the generation: the seed's next one was a cancel, and any later one a claim. A record did not say which kind of transfer made it.

**Fix.** Twelve of the memo's 40 random bits now hold, masked by a hash of seed and version, the number of cancels and rotations since the seed received the coin, up to 7. A count that reaches back to the sent
generation shows a cancel, and one that is one short shows a claim. Otherwise the two histories leave the same record, as they do once another wallet has spent the coin on. The send then counts the coin as `uncertain`.
It also stays in `taken` or `saved`, so that a program which waits for those counts does not pay again.

**Cost.** Two copies that race for one coin draw the same memo once in 2^28 races, not 2^40. One in 256 memos of earlier releases shows a false count, which affects only the history.
Each transfer takes one or two more hashes. An operation with uncertain coins has a new flag, which earlier releases refuse.

**Tests.** `TestRestoredHistoryTellsWhatBecameOfEachPayment`, `TestTenureRoundTripsAndLeavesLabelAndNonce`.

## The flag cleared before the history had the coins

`restore_unfinished` came from memory, and the history from synced rows. A restore now syncs what it found before it ends. `TestHistoryOfAFinishedRestoreHasItsCoins` shows it.

## A newer backup after an older one: open in part

A reader's cursor from the first restore is above operations of the second backup that it never got. To the second wallet that cursor looks the same as one of the original wallet, after which nothing
is missing: both are unknown IDs above its last one. Refusing every unknown cursor would stop the reader after each ordinary restore.

The page now has `after_not_found`, and the manual says when to read from the start. `TestHistoryTellsAReaderThatItsCursorIsMissing` shows it. A reader that ignores the field still misses those operations, so the case's script still fails.

Considered and not built: a tag of the restored backup in the low bits of each ID. An ID has room for about 7 bits, so 1 in 64 such cursors would still pass, and nearly all lost cursors of earlier releases would be refused.

### No choice of IDs fixes the rest

A reader of 23ae138 sends only its last ID, processes each operation that it gets, and expects no error. Take one history with two such readers:

1. The wallet is backed up, receives payment X, and is backed up again. Reader A reads X, and reader B has not asked yet.
2. The older backup is restored and gets a new operation, with ID C. Both readers must get it, and then both hold C, since an operation has one ID.
3. The newer backup is restored, and both send `after=C`.

The requests are equal, so the answers are. An answer with X makes A credit X twice, one without X makes B miss it, and an error stops A, which has missed nothing.
The argument assumes nothing about how IDs are chosen. It needs a second field in the request or the reply, which `after_not_found` is, and which an older reader ignores.

- Renumbering the operations of each restore above every earlier cursor is the first answer. It would give every reader the whole history again after every restore, under IDs that it cannot recognize.
- An error for the cursors of other restores is the third. It stops reader A, the common one, and the second wallet can recognize such cursors only by a short hash.
