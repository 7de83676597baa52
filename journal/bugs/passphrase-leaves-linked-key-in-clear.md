# A seed stayed accessible through a link or an open directory

Cases: `passphrase-leaves-linked-key-in-clear`, `init-keeps-open-directory`. Found by independent testers, which are models.

**Symptom.** `wallet passphrase` replaced a linked `wallet.key` by a regular file, and left the real one unencrypted.
`init` and `restore` left an existing directory at mode 777.

**Cause.** `vfs.ReplaceFile` renamed over the link that every reader follows. `MkdirAll` keeps an existing mode.

**Fix.** `ReplaceFile` replaces the link's target, so key files, counters, fleet files and tokens are handled alike. It refuses a link without a
regular target, whose volume may be unmounted, and root follows no other user's link and keeps the target's owner, which the first version forgot. Each link has its own temporary file, because processes that
share one fleet file share no lock. A rename cannot update hard links, so a passphrase change refuses a key file that has any.
Creating a wallet or host restricts its directory, or fails; a sticky directory such as `/tmp` is refused, not changed.
A server restricts its data directory if it may, and still starts on a volume of another user, as it did before.

**Cost.** One `lstat` for each replaced file. `init` on a volume root that another user owns now needs a subdirectory.

**Tests.** `TestWriteFileReplacesTheTargetOfALink`, `TestWriteFileRefusesALinkWithoutARegularTarget`,
`TestSetPassphraseLeavesNoLinkedKeyUnencrypted`, `TestCreateRestrictsAnExistingDirectory`.
