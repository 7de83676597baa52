# A restored cancel called its payment claimed

Case: `restored-cancel-reports-payment-claimed`. A tester, which is a model, found it.

**Symptom.** A backup held a pending `cancel`. That cancel then won, and its coins moved again. The restored history showed the send as claimed, with a claim time and without `uncertain`.

**Cause.** Only the restore's check marked a coin that had moved on from its next owner as uncertain. `Host.Run` and `resume` finish the restored transfers first, and a transfer that ended as `taken` removed the coin without that mark.

**Fix.** The transfer builds its removal as the check does. A claim that the servers still show stays certain.

A `receive` during the restore of a coin's later generation settled its earlier send in the same way, and now marks it too (`TestReceiveDuringARestoreProvesNoClaimOfAnEarlierSend`).
So does a won transfer that still lacks 13 ANs, which has no test.

**Rejected, by reading.** Leaving the coin to the check, which can also recognize the seed's own later rotation. The check may have passed the coin already, and the restore would then end with a spent coin.

**Limit.** The restored cancel itself still ends as `taken`, also if the original only rotated the coins, which the restore then finds. It is the answer of `winner-reports-taken`, and the send is `uncertain`.

**Cost.** A payment that was claimed and spent on before such a cancel is now `uncertain` too.

**Tests.** `TestRestoredCancelCallsOnlyAProvenClaimCertain`, and the script.

## Two outputs during a restore

The same tester noted both. `check` and `repair` printed "claimed by the payee" for a coin that the history marks `uncertain`, and now print "claimed, or taken back after the backup" during a restore.
`history --limit 0 --json` omitted `restore_unfinished`. `unfinished_restore.txtar` shows both.

**Later.** The restored cancel now [reports `uncertain`](second-cancel-reports-spent-coins-saved.md) too.
