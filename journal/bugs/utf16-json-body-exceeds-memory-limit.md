# utf16-json-body-exceeds-memory-limit

An independent tester, a model, attacked [the refusal of invalid UTF-8](long-json-field-name-exceeds-memory-limit.md) with a field name of 28 MiB in UTF-16. A host with a limit of 256 MiB reached 286.

**Cause.** Each character grew from 2 bytes to 3, and the JSON decoder copied the longer text. The reservation follows the size of the body.

**Fix.** A body above 64 KiB that grows in UTF-8 is refused before it is parsed. Payments and coin lists are ASCII, and so shrink.

**Cost.** A passphrase of over 32,000 such characters must be sent in UTF-8.

**Test.** `TestLargeBodyMayNotGrowInUTF8`, and the case.
