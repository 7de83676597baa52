# Stored transfers stayed idle after an outage

Case: `stored-transfers-idle-after-outage`. Found by a tester, a model.

**Symptom.** After an outage of 35 s, 952 of 3,000 stored transfers to one shop waited for minutes on an idle host. In another run 20,176 were stored, and none was refused.

**Cause.** The payee refuses receives beyond its share of the backlog, but the payer's send was already stored and had left the backlog. Only the payer's check for claims retried it, with that check's backoff of up to 6 minutes.

**Fix.** A host refuses a new transfer while its payee has no room. It retries an unfinished one, or its change, every 5 s. A transfer that waits for the operator keeps the backoff.

**Cost.** Each new transfer counts its coins once more, and takes the payee's lock once more. While a wallet retries, its checks for claims back off to 2 minutes instead of 6.

**Rejected.** Restarting the backoff of the checks would make every such payer ask the servers every 5 s during an outage.

**Tests.** `TestStoredTransferToABusyPayeeIsRetriedWithoutABackoff`, `TestTransferToABusyPayeeStoresNothing` and `TestRetriesKeepTheBackoffOfChecks`.
