# A disconnect during an overlapping retry made an export unrepeatable

Case: `overlapping-export-repeat-refused`. A tester, which is a model, found it.

**Symptom.** An export and its retry waited for a pending transfer, and the first disconnected. The retry closed the account, and a further repeat got 410. Meanwhile an export under another passphrase was admitted.

**Cause.** Both shared one digest of the passphrase, which the first deleted when it failed.

**Fix.** The digest has a reference count. It is deleted once every export with it has left the account open.

**Rejected, by reading.** Storing the digest again after the closure: an export under another passphrase could start in between, and get the seed too.

**Cost.** None known.

**Test.** `TestDisconnectedExportLeavesThePassphraseOfARunningOne`, and the script.

## Damage during the wait

A model saw by reading that an export kept its reference if the wallet was found damaged while it waited. After `recover`, an export under another passphrase got `busy` until a restart.
The export took any error of `Host.Wallet` for a closure. It now asks for the closed accounts, which include damaged ones. `TestDamageDuringAnExportFreesItsPassphrase` shows it.
