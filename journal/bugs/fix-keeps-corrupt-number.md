# A fix passed without replacing a wrong AN

Case: `fix-keeps-corrupt-number`. Found by a tester, a model, at 23ae138.

**Symptom.** A server with one flipped bit in an AN answered the owner's fix with `pass`, and kept the wrong AN.

**Cause.** The target stored the new state only if its report differed, and a report says only whether there is an AN.

**Fix.** It compares the whole state. A repeated fix still writes nothing.

**Limit.** A wallet noticed a wrong AN only for a key coin, until [checks had checksums](wrong-numbers-stay-unrepaired.md).

**Test.** `TestFixReplacesAWrongNumber`.
