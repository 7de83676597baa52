# Repeats in a salvaged wallet gave wrong answers

A tester, which is a model, found three cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `salvaged-cancel-repeat-voids-later-payment` | The repeat of a lost request ran again, even if it selects its coins. | A lost `cancel` of whatever is sent now, or a lost `rotate --restored`, answers `outcome_unknown`. | `TestRepeatOfALostCancelVoidsNoLaterPayment` |
| `salvaged-receive-repeat-denies-saved-payment` | The repeat ran as a new request, whose refusal says that no coin was taken. | For a known repeat, a lack of change and the balance limit become `outcome_unknown`. | `TestRepeatOfALostReceiveWithoutChangeIsNoRefusal` |
| `salvaged-mint-repeat-asks-to-mint-again` | A mint that had lost its outcome called the coins that had moved on invalid or taken. | The salvage saves each coin whose first version the wallet holds, or has sent or rotated. | `TestSalvagedMintKeepsTheCoinsThatTheWalletHasSent` |

**Cost.** Those repeats get no result, so their callers settle by the history. Payments do no more work.

**Limit.** A minted coin stays denied if the salvage has also lost every operation that moved it.
