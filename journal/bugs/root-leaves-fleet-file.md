# root-leaves-fleet-file, killed-root-restore-keeps-root-files, trust-leaves-root-owned-archive

**Found by** three testers, all models, at 23ae138.

**Symptom.** After a command run by root, the owner could not open its wallet or its `data/discarded`: after two successions, after a killed
`wallet restore`, and after `server trust`.

**Cause.** Wallet commands changed the owners at their end, of the files whose inode number had changed. A kill skipped that, and ext4 reuses inode numbers.
Server commands changed only the data directory and its direct children.

**Fix.** `vfs.OS` gives each file that root creates or locks to the owner of its directory, before the file gets its content or its final name.
That also covers the mint counter, tokens, and programs that use package `wallet`. `fileowner` assigns every directory that it creates.
The comparison at a command's end remains only for output files and the control socket, and uses names.

**Also fixed.** A kill between an archive's marker and its log left a marker that a later log made valid. The next start then replaced the
intact archive with one that lacked its logs. A start now removes such a marker.

**Limit.** A kill between the `mkdir` of a new directory and its `chown` leaves that empty directory to root.

**Cost.** One `stat` for each file that root creates.

**Tests.** `root.txtar` in `internal/cli/walletcmd` and `TestRootCreatesSubdirectoriesAndFilesForTheOwner` in `internal/fileowner`, which need root;
`TestMarkerWithoutItsLogReplacesNoArchive` in `internal/store`.
