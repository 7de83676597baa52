# gap-commands-omit-unfinished-restore, merchant-reconciliation-stops-at-100-operations

Testers, which are models, found these misleading outputs. None moved a coin.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `gap`, `acknowledge-gap`, `confirm-move` and `backup --skip-damaged` did not report an unfinished restore. | They open the wallet without `useWallet`. | They warn too. | The case, `unfinished_restore.txtar` |
| The merchant's reconciliation listed 100 of 120 operations, and its checkout could not call `lookup`. | The guide read one page, and named only the scope `receive`. | It loops, and names `read` too. | The case |
| `--max` below the amount, and a wrong `--require`, printed cents. | The messages had no unit. | They use the fleet's. | `amounts.txtar` |
| The release archive's `examples/shop` does not build. | It imports the module. | Its page says that it runs in a clone. | |
