# second-address-record-stops-server

**Found by** a tester, a model, of public bug reports and dependencies, at 23ae138.

**Symptom.** A server did not start if the first A record of its name was another machine's, as during a move.

**Cause.** The status port used `net.Listen`, which binds only the first address of a name.

**Fix.** It binds each of the name's addresses that the machine has, as the other two ports do. A dual-stack name thus gets an IPv6 status listener too.

**Cost.** The limit on status connections applies to each address.

**Test.** `TestHostNameWithAnotherMachinesAddress` in `deploy`.
