# outdated-fleet-file-revives-mint-key, read-only-directory-revives-mint-key

**Found by** two testers, both models, at 23ae138.

**Symptom.** After the mint key was replaced and all servers restarted, the retired key minted. Either an outdated `fleet.toml` had been installed, which the
running servers ignored, or `--dir` was read-only. `fleet status` showed no problem. A closed wallet went back to retired keys in the same way.

**Cause.** `fleet.toml` was the only record of a succession, although operators replace it and it may be read-only.

**Fix.** A server or wallet writes its fleet to `adopted-fleet.toml`, in the directory that it has locked, before a succession takes effect.
A start, and every `server` command, uses that copy if `fleet.toml` lacks one of its successions. As in a running process, the outdated file's addresses are ignored too.
A start also replaces the outdated file if it can. `fleet status` names servers that are behind its file.

**Rejected.** The store's metadata goes back with a snapshot; a separate file outlasts `server restore`. Refusing to start would turn a configuration
manager's mistake into an outage.

**Limit.** A server that loses the copy and is given an outdated file depends on its peers, as before. A failed write is logged and retried every 2 s.

**Cost.** One more file after the first succession, in the fleet file's format, and two more parses at a start.

**Tests.** `TestRestartKeepsAdoptedSuccessions` in `internal/fleetwatch`, `TestClosedWalletIgnoresAnOutdatedFleetFile` in `wallet`, and
`TestRunbook` and `TestMountedVolumesAndSecrets` in `deploy`.
