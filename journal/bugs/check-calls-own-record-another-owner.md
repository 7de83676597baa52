# check-calls-own-record-another-owner

An independent tester, a model, ran `check` after a `cancel` that had timed out and that the servers then finished. Every server showed `S`, "another owner", although the record was the wallet's own.

**Cause.** `S` means any record that is neither the checked one nor older. A rotating coin is checked at the generation that it spends. Its health, `pending`, was right.

**Fix.** The legend and the docs say what `S` means: a newer or rival record. The health column says whose the coin is.

**Rejected.** A new character would break programs that rely on the API's pattern for `servers`. `V` would claim a vote that the server may not have cast, and `.` that the checked version passes.

**Cost.** None. The JSON is unchanged.

**Test.** `TestLegendNamesNoOwnerOfANewerRecord`.
