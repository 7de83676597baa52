# An own receive of v0.1.0 had twice its balance change

A tester, which is a model, found it. A payment that its own wallet received in v0.1.0 got a double balance change, and a false `spent` operation evened that out.

**Cause.** The conversion credited the receive, and the later correction of own receives, which expects the 0 of v0.2.0, credited it again.

**Fix.** The conversion gives such coins 0, as v0.2.0 does. It costs one map during the conversion. A history that is already converted keeps both operations.

**Test.** `v0.1.0-own-receive-is-counted-twice`.
