# cancel-all-reports-paid-coins-saved, killed-resume-rerun-reports-nothing

An independent tester, a model, found both while trying to break [the stored report state](../reported-outcomes.md).

**A late report of a cancel listed paid coins.** The fix itself caused this. A daemon finished a pending `cancel --all`, the same coins were sent again and claimed, and the next `cancel --all`
reported the old operation: exit 0, with the payee's coins as `saved`. The plan had excluded such coins, and the result had not. A late report, by the repeat or by `resume`, now omits a coin that was
taken back and has been sent since. `TestRepeatedCancelOmitsCoinsThatWerePaidAgain` shows it.

**The rerun of a killed `resume` said "0 of 0".** The transfers were finished, so it no longer listed them. `resume` now marks the unreported operations that it takes up, and lists them until one run has printed them.
That costs it one sync, and adds report state 3. A finished rotate or keyed operation has no report state, and is still omitted. `killed.txtar` of the commands shows it.
