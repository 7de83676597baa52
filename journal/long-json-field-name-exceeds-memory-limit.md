# A long field name took the daemon past its memory limit

**Found** by a tester, a model. 23ae138 has it too.

**How it showed.** One body of 28 MiB that was an unknown field's name took the daemon to 363 to 399 MiB, with a limit of 256.

**Cause.** The decoder's error quoted the whole name, at 4 bytes for each unprintable one, before the daemon shortened the message.

**Fix.** The name is cut to 40 characters before the message is built. It costs nothing.

**Test.** The case with this file's name fails without the fix.
