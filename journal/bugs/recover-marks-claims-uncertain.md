# Recovering an intact hosted wallet marks some claims `uncertain`

A tester, which is a model, noted it as a lead. It reproduced, and was first left as it was.

**Steps.** A hosted wallet sends a coin, and the payee receives and rotates it. `Host.RecoverWallet` runs before the payer has seen the claim. The send then has `taken` 1 and `uncertain` 1.

**Why it stayed.** A recovery is a restore: its caller says that the wallet may be outdated. A copy or a lost later state that cancelled the payment and spent the coin leaves the same record on the servers,
as [for any restore](restored-history-misreports-payments.md). Omitting the mark would call that payment claimed. `taken` is right in the intact case, and no coin is affected.

**Later: fixed.** Only the search of a gap now marks a claim as uncertain. A recovery that finds no forgotten transfer holds back no coin either, and without it the wallet's next check would have called the claim certain.
So the mark protected no outdated wallet for long. The test is `TestRecoveryOfAnIntactWalletCallsAClaimCertain`.
