# false-record-stops-minting

An independent tester, a model, flipped a bit of an unminted coin's generation on one server. Every mint that covered the ID was refused as "stale mint counter", although the counter was current.

**Cause.** The reservation believed one server's record. It also asked about generation 1, so a server with a vote for an earlier mint counted as one without the coin.

**Fix.** It asks about generation 0, which shows those votes. Two records make an ID used. It is unused if 13 servers have neither a record nor a vote, and at most one has either;
those 13 share a server with every certificate, so the single record is false. Anything else is `no_quorum`, and nothing is signed.
With votes on two servers, that message said that fewer than 13 servers agreed. It now names the unfinished mint and the counter (`TestMintWithAnEarlierCounterNamesTheVotesForItsNextID`).

**Rejected.** Skipping the ID: a server that lies about every ID would stop the mint as before, and use up the IDs.

**Cost.** The new coin may not pass on the faulty server until that is replaced. By reading, a false vote can delay a mint while other servers abstain on it.

**Test.** `TestOneServerMakesNoCoinIDUsed`. The tester's script also accepted a refusal with another message; it now requires the mint.
