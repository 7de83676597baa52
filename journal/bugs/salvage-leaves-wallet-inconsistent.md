# A salvaged wallet was inconsistent

Testers, which are models, found four cases. Each flips one bit of `wallet.db`, runs `backup --skip-damaged`, and restores the result. A host's `recover` uses the same code.

| Case | Destroyed row | Symptom |
|---|---|---|
| `salvage-frees-key-of-receive` | A keyed `receive` | Its repeat was "not new money", and another payment was saved under its key. |
| `salvage-withholds-change-that-is-not-due` | An unrelated `send` | A pending `receive` withheld its change, even if none was due. |
| `salvaged-wallet-reports-intact-receive-corrupt` | The change of a `receive` | Every repeat answered "wallet data is corrupt". |
| `salvaged-send-cannot-be-cancelled` | The progress of a large `send` | `cancel` answered the same. |

**Cause.** The salvage patched the surviving rows by separate rules, and nothing checked the references between the history and the ledger. The commit log named only the keys of sends and mints.

**Fix.** `walletstore.reconciler` derives each such reference from the surviving rows: the links between receives and their repayments, the open coins of sends and transfers, the reservations, and a credit with its memo for every held coin. The result equals a restored wallet whose search has ended, so the operations need no rule for salvage.

The commit log now has a tag for the key of every operation. That of a `receive`, `cancel` or `rotate` includes its request. After a salvage or a rollback the key admits that request, and refuses any other. The log's header has a new version, so the first start adds the tags of the stored history.

**Cost.** A keyed `receive`, `cancel` or `rotate` on a file takes two key derivations and 24 bytes of the commit log. The first start after the upgrade reads the whole history once.

**Options that failed.** Refusing a lost `receive` like a lost `send` would deny its caller the result, and stall a transfer between accounts. Memos alone show the key of a repeat, but not that another payment reuses it.

**Tests.** `wallet/salvage_test.go`, `TestSalvageEndsTheDepartedCoinsOfASendAsUncertain` and `TestLostIntentsRestartAReceiveButNotAMint`.
