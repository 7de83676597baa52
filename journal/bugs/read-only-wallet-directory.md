# A wallet on a read-only file system does not open

A tester, which is a model, noted it as a lead. It reproduces, and nothing was changed.

On a read-only bind mount, `balance`, `list`, `history` and `backup` exit 1 with `open wallet: lock DIR/wallet.db: open DIR/wallet.db: read-only file system`, which names the file and the cause.

The manual promises read-only directories only for a server's `--dir` and a mint key. Every wallet command opens and locks the database for writing, because an open can convert it or start a restore.

Nothing is lost. `restore DIR/wallet.key --fleet FILE` into a new directory found the coins, and a `cp -r` to a writable disk opened with its balance. Retire the original afterwards, as with any copy.
