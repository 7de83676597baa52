# Votes for a lost mint stopped a restored issuer

A tester, which is a model, noted it as a lead.

**Symptom.** A mint had 12 votes, and its wallet returned to an earlier copy. While a server was down, every mint failed with `no_quorum` and blamed the counter, which was current.

**Cause.** A wallet first tries its own last reservation if its history lacks that mint. Records there sent it on to `next_id`, but votes ended the call, and 12 votes stay while the absent server could be the 13th.

**Fix.** Votes of two servers make it skip that reservation too. It then mints from `next_id`, as any other wallet with that counter does, so no ID is signed twice.

**Unchanged.** Votes at `next_id` or above still refuse the mint. They show that the counter is an old copy, and nothing tells which later IDs were signed.

**Cost.** The skipped IDs stay a gap, unless the lost mint wins.

**Tests.** `TestMintSkipsItsLostReservationThatHasVotes`, and `TestMintWithAnEarlierCounterNamesTheVotesForItsNextID` for the refusal and its message.
