# usage-error-prints-payment

An independent tester, a model, passed a payment's text to `cancel --payment`, which expects an ID. The error quoted all of it, and another wallet received the coins from the error log. `restore --fleet` printed a seed likewise. 23ae138 has the bug too.

**Cause.** The flag parser and the file system quote an argument in their errors. Only the argument that names an input file was checked.

**Fix.** If an argument and the error both hold the start of a payment, backup or private key file, a fixed message replaces the error.
Refusing every argument with a payment's prefix was the first idea, but the address `lodestone-server-07:7400` has such a prefix.

**Elsewhere.** The same tester saw the hosted backup route log an unknown wallet ID, which can be a misplaced token. It no longer does (`TestBackupOfAnUnknownWalletLogsNoID`).

**Limit.** A passphrase or token in place of its file's name has no prefix to recognize.

**Cost.** None.

**Tests.** `TestErrorQuotesNoSecretArgument`, and the script.
