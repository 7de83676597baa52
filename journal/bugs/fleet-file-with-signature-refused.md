# fleet-file-with-signature-refused

**Found by** a tester, a model, of the clients, at 23ae138.

**Symptom.** An intact fleet file inside a mail was refused as "not TOML" if the signature had `=` or `[`, or a header line began with `charset=`.

**Cause.** Any `word=` began the document, and trailing prose was dropped only without those two characters.

**Fix.** The document begins at one of its leading field names, and ends with its unbroken run of statements. What follows is dropped,
unless it starts with a malformed statement or holds a second document.

**Limit.** A reply that quotes the file again is still refused, because the two could differ.

**Tests.** `TestParseIgnoresPasteArtifacts` and `TestParseNamesAlteration` in `fleet`.
