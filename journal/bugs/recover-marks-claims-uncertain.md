# Recovering an intact hosted wallet marks some claims `uncertain`

A tester, which is a model, noted it as a lead. It reproduces, and is left as it is.

**Steps.** A hosted wallet sends a coin, and the payee receives and rotates it. `Host.RecoverWallet` runs before the payer has seen the claim. The send then has `taken` 1 and `uncertain` 1.

**Why it stays.** A recovery is a restore: its caller says that the wallet may be outdated. A copy or a lost later state that cancelled the payment and spent the coin leaves the same record on the servers,
as [for any restore](restored-history-misreports-payments.md). Omitting the mark would call that payment claimed. `taken` is right in the intact case, and no coin is affected.
