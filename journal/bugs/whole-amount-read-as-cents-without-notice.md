# whole-amount-read-as-cents-without-notice, new-phone-reads-price-as-cents, outage-denies-added-unit

Testers, which are models, found three ways to misread a typed amount. `receive --amount 12 --json` kept 0.12 USD without a word.
A new phone with the fleet's first file reported 0.12 USD as the paid price 12. And in an outage a wallet said that the fleet has no unit, with the exit code of a usage error.

**Cause.** A bare whole number had two meanings, and which one applied depended on a stored fleet that nothing had confirmed. `UpdateFleet` returned the known fleet after a timeout, and its callers took that for the servers' answer.

**Fix.**

- `fleet.Unit.ParseAmount`, the parser of every command, refuses a bare whole number if the unit has decimals, and names both spellings.
- `Wallet.ConfirmFleet` succeeds only if 13 servers answer with no later succession. The phone's `ParseAmount`, an amount that needs a unit, an unknown denomination and an unknown mint key use it.
- A running wallet without coins, and `SyncWallet`, ask once, since they send nothing else.
- The prompt of `send --coins`, and `Coin.Value`, use the stored values. Under an older fleet file the prompt counted each coin as 1, and the field held the value's internal code.

**Rejected.** Confirming before every whole number on the command line would end offline sends, offline repeats and stored receives in a fleet without a unit.
The command asks for 1 s instead. If the unit arrives later in that command, it exits with 15.

**The first version missed a case** (`late-unit-passes-price-as-cents`, by a further tester). It compared the unit while the succession was still being downloaded, and exited 0 in 6 of 20 attempts. `mint` had no such check, and `send` read its two amounts under different units.
The check now waits for the download, counts an unfinished one as a unit, and follows every command that asks the servers. Both amounts are read after one question. The table of exit codes then still said that 15 changes nothing (`exit-15-denies-finished-transfer`).

**Cost.** Scripts that pass whole numbers in a fleet with decimals must change. Without a unit, a command with an amount takes one more round trip, or 1 s more offline, and the phone's `ParseAmount` needs the servers.

**Left.** A `receive --amount 10` from such a wallet that stays pending keeps the price 0.10, and `resume` settles it, showing what it has kept. An offline `send 12` from a wallet that has never heard of the unit sends 12 coins, as its prompt says. The payer loses nothing.
`--coins 1,234` stays a list of two coins, since refusing it would refuse `100,101` too; the prompt shows the amount.

**Tests.** The four cases, `TestAmountsAreParsedExactlyOrRefused`, `TestAmounts` and `amounts.txtar`.
