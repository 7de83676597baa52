# saved-coin-reverts

An independent tester, a model, saved a payment on 13 servers and rolled back 7 of them while the other 6 were down. The coins reverted.
The payee's repeated `receive` said `already_received` and sent nothing, so the payer could take them back.

**Cause.** The wallet treated a credited coin as finished, whatever the servers held. The servers cannot help: their disks look as they do after a plain power loss.

**Fix.** A receive repeats the ballots of each coin that was credited before the call and is still held, with or without a key. They carry the stored memo, so they equal the
ballots that won, and are as safe as a delayed packet. The transfer has no stored intent, and its outcome changes neither the ledger nor the result.

Two options were rejected. Keeping the spend tokens for `repair` stores 400 secret bytes for each coin. Checking first, and sending ballots only for `unknown`, misses a coin whose check has no quorum.

**Cost.** A repeated receive now asks the servers. In an outage it waits up to 2 s plus 1 ms for each coin before it gives the stored result.
The coin stays lost if the payer spends it first, or if the payee no longer has the payment.

**Test.** `reverted.txtar` of the commands rolls back all 25 servers.
