# copied-data-revives-mint-key

**Found by** a tester, a model, in [the fix that binds `adopted-fleet.toml` to its directory](foreign-data-enacts-succession.md).

**Symptom.** Servers with a read-only, outdated fleet file moved their data to new volumes, and the retired mint key minted again.

**Cause.** A copy ignored its adopted fleet, because it may be a rehearsal's. The server cannot tell the two apart, and each guess does irreversible harm.
`server restore` had the same gap: neither a snapshot nor a restored data directory brought the successions along.

**Fix.** The server no longer guesses. If copied data has a succession that the fleet file lacks, every `server` command exits with 7 and names both ways out:
install the current fleet file, or delete a rehearsal's `adopted-fleet.toml`. Snapshots include that file, and `server restore` checks it before it changes anything.

**Rejected.** Serving while refusing the disputed keys needs a protocol extension: peers that are in the same dispute report the old sequence number, like peers that never saw the succession.
Waiting for peers to settle it has the same flaw, and servers that missed the succession could outvote it.

**Cost.** Availability: such a server used to learn the succession from its peers, and now stays down until its operator acts.
That includes a restore with an outdated fleet file, and a file system whose inode numbers change between mounts. A snapshot has one more small file.

**Limit.** A server that has neither the file nor a current fleet file, as after a wipe, depends on its peers.

**Tests.** `TestRestartKeepsAdoptedSuccessions`, `TestMountedVolumesAndSecrets`, and both scripts. Each script took a refusal to start for a set-up error.
Now each follows the message, and then makes its earlier checks.
