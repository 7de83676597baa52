# A check of the voting rules and the migration

A model that wrote none of the code read the [voting rules](../docs/voting.md) and the [migration](vote-migration.md), and looked for a history within the trust model that breaks a promise.

## Findings

| Finding | Fix | Test |
|---|---|---|
| The migration ranked rival records by their supporters alone. Against a record that was saved on 13 holders, 12 rival votes and one false vote won. The upgrade then stopped, and its log told the operators to replace the disks of the saved record's holders. | A record with 7 holders ranks first. Ranking by 2 holders would be unsafe: a liar and one stale snapshot would outrank 13 votes. | `TestMigrationKeepsASavedRecordAgainstAFalseVote` |
