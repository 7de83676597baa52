# salvaged-cancel-denies-its-key

**Found by** the wallet model (`test/walletmodel`), on code that had the other salvage fixes.

**Symptom.** A keyed `cancel` takes a payment back, and the coins are then rotated. The cancel's row is lost, and the wallet is salvaged. The repeat of the key answered `already_received`, so a caller that had lost the first answer never credited it.

**Cause.** The send still showed the coins as taken back. `attributeDecidedCoins` gave them to "another request" whenever it found no proof for this key, also if it found none for any other.

**Fix.** In a wallet that has had a gap, a keyed `cancel` reports such a coin as `uncertain` unless an operation or a memo attributes it.

**Cost.** In such a wallet, a second `cancel` under a new key may answer `uncertain` too, if the first one is forgotten.

**Test.** `TestLostCancelOfMovedCoinsIsUncertain`, which fails without the fix.
