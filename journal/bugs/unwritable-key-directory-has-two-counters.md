# unwritable-key-directory-has-two-counters

An independent tester, a model, ran a user's first mint through a link to a key in a directory of root, while root minted under the real name.
The key signed two owners for 50 IDs: one mint saved them, and the other reported another owner.

**Cause.** A process that could not create the counter beside the link's target created it beside the link, where the key's other names do not look.

**Fix.** That fallback is gone. Without a counter beside the link, the target's applies, and a mint that cannot write it is refused before the key signs. The error names the remedies:

- In a directory of root, one mint by root creates the counter and [shares it](root-mint-locks-out-linked-key.md).
- On a read-only mount, the issuer keeps a single link in a writable directory, and writes the current counter, or `{"version":1}`, beside it.

**Rejected.** Keeping the fallback for read-only mounts: two links would have two counters, as would the mount and its writable source.
Locking the key file itself: that orders the reservations, but the second sees the first only once its ballots arrive, which a kill can delay for good.

**Limit.** A counter that the issuer or 23ae138 put beside a link still serves that name alone, like a copy of the key. Another name's mint is refused as stale once one of its IDs has a vote.

**Cost.** One manual step before the first mint from a read-only mount, which 23ae138 did not need. The changelog has it.

**Tests.** `TestLinkToAnUnwritableDirectoryStartsNoSecondCounter`. The script waited for the user's lock file; it now also accepts the refusal, and requires that the user can mint afterwards.
`TestFirstReservationThroughALinkCreatesTheCounterBesideItsTarget` lost the half that required the fallback.
