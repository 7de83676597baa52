# older-wallet-directory-pays-twice

An independent tester, a model, replaced a wallet's directory with an earlier copy, ran `check`, and repeated a keyed `send`. It paid again. The wallet now [notices the gap](../wallet-gaps.md) and refuses the key. The argument below still holds for a return that leaves no trace.

**Why.** After the copy is made, the wallet receives a coin and sends it under key K, or else under key L. A send works offline, and neither the payment nor the payee's transfer contains the key.
The copy and the servers are therefore the same in both histories. A send under K must be refused in the first, and made in the second.

Only a record of the key outside the directory separates them. Considered:

- **On the servers.** A send would need a quorum and a write, and no longer work offline. Putting a hash of the key into the payment relies on the payee's software, and the next transfer overwrites it.
- **In the choice of coins.** If the key selected the coins, a spent first coin would hint at a used key. In a small wallet every key selects the same coins, so new payments would be refused.
- **Elsewhere on the machine.** A second commit log in the user's state directory would catch this script, but not a snapshot of the machine or a move to another. It would make every wallet write outside its directory.
  Linking `wallet.db.commits` to another volume does not work for root, which opens the log without following links. A tester, a model, saw it work for another user.

**Fixed parts.** The directory's evidence is now used for [a lost database](restore-ignores-intact-commit-log.md), [an older database](older-wallet-database-hides-coins.md), [a destroyed row](restored-key-is-freed-by-damage.md) and [a lost key file](restore-sets-aside-intact-database.md).
