# enact-reverts-move

**Found by** a tester, a model, at 23ae138.

**Symptom.** A server moved while a proposal collected signatures. The published `successor.toml` had its former address, which it bound at its next start.

**Cause.** "Enact a proposal" amended the working directory's copy of the fleet file, made before the proposal.

**Fix.** It amends the file that the enacting server uses. That costs nothing.

**Test.** `runSuccession` of `TestRunbook`, in `deploy`.
