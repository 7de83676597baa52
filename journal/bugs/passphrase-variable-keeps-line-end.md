# `LODESTONE_PASSPHRASE` kept a line end

Case: `passphrase-variable-keeps-line-end`. Found by an independent tester, a model.

**Symptom.** A backup made with a variable that ended in LF did not open with the same secret as a file.

**Cause.** Only the file's reader removed line ends.

**Fix.** They are removed where a passphrase becomes a key, which also covers HTTP, Go and `mobile`. Decryption then tries the passphrase with its line end, so earlier files open as before.

**Cost.** A second key derivation for such an earlier file. An earlier release opens a new file only without the line end.

**Test.** `TestLineEndIsNoPartOfANewPassphrase`.
