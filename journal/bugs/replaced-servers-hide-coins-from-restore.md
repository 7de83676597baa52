# Replaced servers kept serving, and hid coins from a restore

Case: `replaced-servers-hide-coins-from-restore`. An independent tester, a model, found it.

**Symptom.** After 13 successions whose old processes ran on, the restore of an older backup exited 0 with none of 5 coins.

**Cause.** Peers close a retired key's link before they announce the succession, so the old server never heard of it. A scan counted any 13 replies, and kept those of servers that the wallet had since learned to be replaced.

**Fix.**

- Each second a server asks one peer without a link for the next succession, as a wallet would. It verifies the 19 signatures, so no single server can stop it. Earlier releases answer that request too.
- A scan counts replies of one epoch, and a successor's recovery changes the epoch.
- A restore waits for the successions that servers have reported, and starts over if it has adopted one.
- A `--fleet` file with fewer successions than the backup's no longer replaces it.

**Limit.** Thirteen former operators who keep old processes running in one epoch, cut off from the fleet, look like the fleet to a wallet that has an old file and reaches no current server.

**Cost.** One TCP connection a second from each server while a peer is down. A restore with an outdated fleet file may search twice.

**Tests.** `TestReplacedServerWithAnOldFleetFileStops`, `TestRestoreStartsOverAfterItLearnsASuccession`, `TestRestoreIgnoresAFleetThatIsOlderThanItsBackup`.
