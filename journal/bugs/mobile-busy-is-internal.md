# mobile-busy-is-internal, mobile-balance-omits-own-receive

An independent tester, a model, found two wrong answers of package `mobile`.

- `ErrBusy` had the code `internal`, since the table of codes lacked it. It is now `busy`. A file error while a wallet is created or restored is now `storage_failed`.
- The coins of a pending receive of the wallet's own payment were in no field of the balance. The ledger counts them as rotating, which `mobile` dropped. They now count as `Incoming`.

Neither costs anything. The tests are `TestMobileErrorCodesOfLimitsAndStorage` and `TestMobileBalanceCountsThePendingReceiveOfItsOwnPayment`.
