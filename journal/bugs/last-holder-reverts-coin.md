# A payment that 24 servers lose is undone

`last-holder-reverts-coin` saves a payment, returns 24 servers to earlier snapshots at once, and lets the payer take the coins back. That is four times the rollback bound.
This is reasoning by a model; only the script was run.

## No fix exists if the last holder is silent

| History | The 24 disks | The right answer |
|---|---|---|
| The payment was saved, 24 servers were rolled back, and the 25th is down or was rolled back too. | The payer owns the coin. | Refuse the payer. |
| No payment was made, the fleet lost power, and the 25th is down. | The same bytes. | Serve the payer, or no fleet could start after a power loss. |

A rollback replaces everything that a server stores, in any format, and the payee may be offline. So no protocol separates the two.
Only a record outside the servers' disks would, such as a hardware counter, and that cannot tell which coins changed.

## If the last holder answers

Its word looks like that of one corrupt server, from which nothing irreversible may follow. Two changes would help in this narrower case. Neither is built.

| Change | Gain | Cost |
|---|---|---|
| Store a transferable certificate with each record: signatures instead of MACs | One holder proves the record. | 14 signatures for each batch and a Merkle path for each coin, beside a record of 44 bytes. Every server verifies them on the payment path. |
| Keep a coin fenced while one unfenced peer shows a newer record, unless 13 unfenced peers deny it | The coin waits instead of reverting. | One faulty server can freeze any coin after a power loss until it is stopped. Operators need a command to adopt its record, and nothing tells them whether to use it. |

Neither removes the known issue, since the holder may be silent, and the second cannot end well either. No further evidence can arrive, so its wait has two exits:
adopting on one server's word, which the trust model forbids and which lets a liar take any coin during a disaster, or the same revert, later.
With two holders one is correct, so there the coin [does wait](cloned-rehearsal-disks-overwrite-coins.md#clones-of-memory-images-have-no-complete-fix).

Today the coin reverts with an alert, and the payee's repeated `receive` [gets it back](saved-coin-reverts.md) unless the payer has spent it.
