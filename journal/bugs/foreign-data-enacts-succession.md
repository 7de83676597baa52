# A copied data directory brought its fleet along

Cases: `foreign-data-enacts-succession`, `copy-ignores-own-fleet-file`, `renamed-data-enacts-succession`. Testers, which are models, found them in the fix that keeps successions in `data/adopted-fleet.toml`.

**Symptom.** One server on a rehearsal's data spread the rehearsal's succession, which retired a production server. A drill copy dropped its test addresses and joined production.

**Cause.** A start preferred the file in the data directory, before peers could tell whether that directory was foreign.

**Fix.** The file's first line names the inode and birth time of its directory, and a copy never uses it. At first a copy ignored it, which [revived retired keys](copied-data-revives-mint-key.md); now it refuses to start. Wallets teach no server, so their copies keep the file.
Refusing to start with an outdated fleet file was the alternative; after each succession it would stop every server with a read-only `--dir` at its next start.

**A rename** keeps both values: after `mv`, all 25 fleet files were rewritten, and server 24 was retired. The file's second line therefore names the directory's absolute path, and a start under another path is refused like a copy.
It never ignores the file, so a legitimately moved directory revives no key. Only `server run` compares the path, since other commands may use a second mount.

**Cost.** A moved data directory, or one that is named through another link, needs a current fleet file for its next start.

**Limit.** A block-level clone or a volume at the same path keeps all three values (`cloned-data-enacts-succession`; it renames the directory back, and no real clone was run).
[Operator keys](../operator-keys.md) closed that: a rehearsal cannot sign.

**Tests.** `TestRestartKeepsAdoptedSuccessions`, `TestMountedVolumesAndSecrets`, and the scripts.
