# A retry accepts an old mint counter (open)

Case: `mint-retry-accepts-stale-counter`. A tester, which is a model, found it.

**Symptom.** A mint was pending with 8 votes, and the counter returned to an earlier copy. The next mint was refused with "try again later". Its repeat signed the same IDs, and the first mint ended as `taken`. No saved coin is lost.

**Cause.** Servers drop abandoned votes, sooner after a check such as the refused mint's. The ID then has only a higher round, and counts as unused.

**Changed.** The refusal no longer advises a plain retry, but to check the counter first (`TestMintWithAnEarlierCounterNamesTheVotesForItsNextID`). That is no fix.

**Considered, by reading.**

- Refusing an ID with a higher round. One server's false vote leaves the same state under a current counter, and would [stop minting](false-record-stops-minting.md) again.
- `ErrStaleMintCounter` instead of `ErrNoQuorum`, which ends a script's retries. The abstentions after one false vote are votes too, so it would call a current counter stale.
- Advancing the counter past the votes. It hides the old copy, and does nothing once the servers have dropped the votes by themselves, after about 15 s.

The manual's promise needs one copy of the key and its counter. The script depends on when the servers drop the votes, so CI leaves it out.
