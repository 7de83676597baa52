# mobile-payment-to-string-reveals-text, and a secret in place of its file

A tester, a model, found that the Java class of `mobile.Payment` prints its text in `toString`, so an app that logs a payment or a receipt gives the coins away.
It was also known that an error prints a passphrase or token that was typed in place of its file's name.

**Cause.** gobind prints every field of a type without a `String` method. An error of the file system quotes the path.

**Fix.** `Payment.String` omits the text; no other type of the package has a secret field. An error that quotes the value of a passphrase, password, token or secret file flag, and that value is no file, names only the flag.

**Cost.** That error no longer shows a mistyped path.

**Tests.** The case, `TestPaymentPrintsNoText` and `TestErrorQuotesNoSecretArgument`.
