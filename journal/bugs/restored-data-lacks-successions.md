# restored-data-lacks-successions

A lead from a tester, a model, reproduced with real processes.

**Symptom.** A snapshot was restored into a new data directory, and an outdated fleet file was installed before the first start. The server started with retired keys.

**Cause.** `server restore` checked the snapshot's `adopted-fleet.toml`, and only a start wrote one.

**Fix.** The restore writes it, unless the directory already has those successions.

**Cost.** One more small write.

**Test.** `TestMountedVolumesAndSecrets`.
