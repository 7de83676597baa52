# killed-setup-command-rerun-fails

An independent tester, a model, killed `init`, `backup` and `passphrase` at their output. The reruns said that the wallet or file exists, or that the passphrase is wrong.

**Cause.** None of the three could recognize its own finished work.

**Fix.** Like an operation, each is unreported until its output.

- `init` writes `init.unreported` first and removes it last. A rerun with the same request reports the wallet if it opens and is unused.
- `backup` and `export-account` keep a second hard link, whose name derives from the key file and the request. A rerun that finds both names on one file reports it, and replaces nothing.
- `passphrase` tries the new passphrase if the old one fails.

Accepting any empty wallet, or any backup of the same seed, was rejected: a second `init` would have reused a seed silently, and a daily `backup` to one name would have succeeded with a stale file.

**Cost.** A kill can leave either marker. Without hard links, the rerun of `backup` is refused as before.

**Test.** `killed_setup.txtar` of the commands.
