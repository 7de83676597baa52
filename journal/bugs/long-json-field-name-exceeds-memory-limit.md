# A long field name took the daemon past its memory limit

**Found** by a tester, a model. 23ae138 has it too.

**How it showed.** One body of 28 MiB that was an unknown field's name took the daemon to 363 to 399 MiB, with a limit of 256.

**Cause.** The decoder's error quoted the whole name, at 4 bytes for each unprintable one, before the daemon shortened the message.

**Fix.** The name is cut to 40 characters before the message is built.
A second tester showed that this was incomplete: the decoder triples each invalid byte, and repeated requests reached 300 MiB (`invalid-utf8-field-name-exceeds-memory-limit`). A JSON body that is not valid UTF-8 is now refused.

**Tests.** Each of the two cases fails without its fix.
