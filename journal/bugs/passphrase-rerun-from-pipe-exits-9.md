# The rerun of `passphrase` read a pipe twice

Case: `passphrase-rerun-from-pipe-exits-9`. A tester, which is a model, found it.

**Symptom.** The rerun of a killed `passphrase` exited with 9 if the new passphrase came from a pipe, although that passphrase was in effect.

**Cause.** The rerun read `--new-passphrase-file` to open the wallet, and again to set the passphrase.

**Fix.** It sets the passphrase that opened the wallet. Reading the new file before the old one would block a writer that fills two named pipes in order. It costs nothing.

**Test.** `passphrase.txtar`, and the script.
