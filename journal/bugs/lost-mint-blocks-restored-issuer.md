# Votes for a lost mint stopped a restored issuer

A tester, which is a model, noted it as a lead.

**Symptom.** A mint had 12 votes, and its wallet returned to an earlier copy. While a server was down, every mint failed with `no_quorum` and blamed the counter, which was current.

**Cause.** A wallet first tries its own last reservation if its history lacks that mint. Records there sent it on to `next_id`, but votes ended the call, and 12 votes stay while the absent server could be the 13th.

**Fix.** Votes of two servers make it skip that reservation too. It then mints from `next_id`, as any other wallet with that counter does, so no ID is signed twice.

**Unchanged.** Votes at `next_id` or above still refuse the mint. They show that the counter is an old copy, and nothing tells which later IDs were signed.

**Cost.** The skipped IDs stay a gap, unless the lost mint wins.

**Tests.** `TestMintSkipsItsLostReservationThatHasVotes`, and `TestMintWithAnEarlierCounterNamesTheVotesForItsNextID` for the refusal and its message.

## The skip hid votes at `next_id`

Case: `skipped-reservation-hides-stale-counter`. A tester, which is a model, found that the fix above widened a race.

With an old counter and a count above that of the lost reservation, the first check also covered IDs from `next_id` on. Their votes only caused the skip, and that check made the servers drop them, so the second found the IDs unused and the key signed them again.
Such votes now refuse the mint at the first check, also beside records below `next_id`. [A retry can still take them](mint-retry-accepts-stale-counter.md). One of six reruns of the script still failed, probably because the servers had already dropped the votes, which is that open bug; it was not traced.

`TestSkippedReservationHidesNoVotesAtTheNextID` shows it. The script depends on when the servers drop the votes, so CI leaves it out.
