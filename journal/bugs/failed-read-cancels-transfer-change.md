# A failed read was taken for an answer

Cases: `failed-read-cancels-transfer-change`, `stored-transfer-answers-busy`. Testers, which are models, found them. A review of the other reads in `wallet` and `walletapi` found the rest.

| Failed read | Wrong result | Result now |
|---|---|---|
| The cancel of an addressed send | `cmp.Or` evaluated `takeBackSend`, which cancelled the change. The answer was `transfer_returned`, while the payee kept everything. | The error, and no write. |
| The wallet of a refused request | `busy` or `too_large` for a stored key. | `result_unavailable`. |
| The first of two loads in `WalletForRepeat` | `account_closed` for a stored transfer. | The error. It loads once. |
| A closed account, in the check of its token | The same. | The error. |
| The send, when a transfer lacks coins | A final `outcome_unknown`. | `transfer_unfinished`. |
| A token's row, after a revocation | The revoked token's requests kept running. | They end with `token_replaced`. |
| The open receives, in the background settlement | Change waited for a repeat or a restart. | A retry after 5 s. |

A transfer whose change v0.5.0 has cancelled answers `outcome_unknown`, and names that send.

**Cost.** None on the path of a payment.

**Tests.** `TestFailedReadDecidesNoTransfer` fails each read of a transfer in turn. The others are `TestRepeatInAWalletThatDoesNotLoadGetsNoRefusal`, `TestClosedAccountThatDoesNotLoadDeniesNoRepeat`, `TestFailedTokenReadEndsARunningRequestAtARevocation` and `TestSettlementContinuesAfterAFailedRead`.
