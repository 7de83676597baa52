# The move to PostgreSQL left files in force

A tester, a model, found both with a restored backup.

| Case | How it showed |
|---|---|
| `moved-token-database-revives-token` | The restore procedure copies `tokens.db`, which dated from the move. A token that was replaced later spent the whole account. |
| `moved-host-ignores-deleted-restore-mark` | Deleting `host.restored` had no effect, so every new account searched all servers for good. |

**Cause.** The move turned both files into rows, and disabled only `wallet.db`.

**Fix.** Before it activates the database, the move deletes `host.restored` and the tokens in `tokens.db`. Each start on PostgreSQL does so too, for a host that v0.5.0 has moved. The procedure names the route that ends the searches.
Removing `tokens.db` was rejected: it would lose the closures, and leave the target of a link as it was.

**Test.** `TestMoveLeavesNoTokenAndNoRestoreMarkInTheDirectory`.
