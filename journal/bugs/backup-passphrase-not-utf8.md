# A backup was encrypted under another passphrase than its user's

Case: `backup-passphrase-not-utf8`. Found by a tester, a model, at 23ae138.

**Symptom.** A JSON body in ISO-8859-1 gave an export that the passphrase did not open, and closed the account.

**Cause.** `encoding/json` and the UTF-16 decoder put U+FFFD in place of invalid text, without an error.

**Fix.** Both backup routes refuse a passphrase with U+FFFD before they change anything. Validating the body as UTF-8 would have missed a lone surrogate escape.
A passphrase file in invalid UTF-16 is left alone: the same file always gives the same passphrase, and existing wallets must open.

**Cost.** A passphrase that really has U+FFFD is refused by these routes.

**Test.** `TestBackupRefusesAPassphraseThatIsNotUnicode`.
