# Wrong ANs were found and then forgotten

Covers `daemon-start-confirms-known-wrong-ans` and `host-discards-wrong-ans-found-in-repair`. A tester, a model, found both after [the fix for wrong ANs](wrong-numbers-stay-unrepaired.md).

**Symptom.** A check stored coins with wrong ANs as suspect, and a daemon's start cleared them without a repair.
A host that met wrong ANs during the repair of a wiped server repaired only that server. Both then showed no suspect coin until the audit.

**Cause.** The reason to ask for checksums was only in memory, so the first check of a new process confirmed every server with any AN.
A host repairs a coin only on the servers that a sweep or its account names, and no sweep follows a wrong AN.

**Fix.**

- A check asks for checksums if one of its coins has been suspect ever since the wallet was opened.
- A host asks for them when it checks a submitted coin before any repair.
- A host returns a coin with a wrong checksum to its account, which stores those servers and submits the coin.

| Option | Objection |
|---|---|
| Store the reason in the log | It needs a new format. |
| Checksums in all checks of a process that opens with a suspect coin | One server that was down at the start would make every later storm pay. |
| Return every coin that fails outside its targets | A storm with several wiped servers would load accounts. |

**Cost.** One map element for each coin that is suspect at the start, until it heals, and the checksums in checks of such coins. It was not timed.
A wallet that restarts during a storm pays them for its refused coins. A host loads each account that has a wrong AN.

**Tests.** `TestRestartedWalletReplacesStoredWrongANs`, `TestRestartedHostReplacesStoredWrongANs`, `TestHostReplacesWrongANsThatARepairFinds`.
