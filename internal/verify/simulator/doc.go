// Package simulator runs the shipped server, store and wallet logic on a seeded
// clock, network and disks, injects faults and dishonest requests, and checks
// the promises of the protocol after every event.
//
// A [Schedule] is a list of steps. [GenerateSchedule] derives one from a seed,
// [GetTraces] returns the named ones, and [Run] executes one. The same schedule
// always gives the same [Result]. docs/simulator.md has the commands.
//
// # Faults
//
//   - Network: Loss, duplication and reordering; one-way and two-way partitions; dropping, delaying or holding chosen
//     message kinds on chosen links.
//   - Server: Pause; slow syncs, during which messages keep arriving; forward steps of the boot clock; a crash at any
//     disk operation that loses memory, also tears unsynced writes, or also loses the witness; a reboot of the whole
//     fleet.
//   - Disk: Restore of any earlier snapshot, a wipe, a foreign disk or a new operator, within the rollback bound.
//     So is a damaged segment. A start may load its segments slowly, and find damage in mid-recovery. A foreign
//     disk comes from a copy of the fleet that was rebooted, or cloned with its witnesses.
//   - Failover: A second machine takes a server's identity. The first may return, with its paused process or its witness.
//   - One faulty server: Any change to its coins, lineage and stamp; changed or invented peer messages of every kind;
//     changed replies to wallets. It also tells each receiver a well-formed [Lie] of its own, endorses every proposal,
//     and as a coordinator sends true and false certificates to chosen servers.
//   - Honest wallet: A crash at any append; compaction; the restore of a backup.
//   - Dishonest wallet: Paying up to three payees; votes on any servers, round and generation, including one that is
//     not final; its own AN with a rival's Merkle path; wrong tokens and mint signatures; old, forged, repeated,
//     other-coin and other-target tickets; replays.
//
// # Checks
//
// The checks compute their own thresholds and call no decision function of the product. They count as attested
// whatever a serving server has synced, whether or not a wallet asked for it.
//
//   - No saved coin is lost, and no generation is saved twice: A record counts as saved once a fast quorum of votes or
//     a lock quorum of locks is attested in one round and epoch. The faulty server counts for every tag at once. No
//     rival is ever saved, or even permitted in a later round. A quorum holds each saved record, a vote for it or a
//     later one, or is recovering. A wallet credits a version once, and drops one only after a saved transfer.
//   - A wallet's outcome is final: "Taken" follows a saved rival. An "invalid" offer was not valid, and never wins.
//   - A fix needs 13 fresh tickets of the current owner: Each AN that no vote brought has a fix request behind it,
//     sent before a later generation was saved, with a quorum of distinct issuers' tickets at most 30 s old in true
//     time. No key share leaves without a ticket. A trusted disk never returns to an earlier owner, round, vote or
//     lock.
//   - Every coin reaches all servers: Within 5 simulated minutes of the last fault, every coin passes everywhere, one
//     wallet holds it and no intent is left.
//   - Horizons miss no coin: Once a running wallet has handled a serving server's incarnation, that server has each AN
//     that the wallet counts as confirmed there, or a later record. This is checked after each step, each write of a
//     wallet, and every 200 ms after the faults end.
//   - Servers agree without wallets: In half of the schedules, wallets that are down stay down until all servers hold
//     the same records, with no vote or fence and any tag permitted. No server drops the AN of the record that it
//     keeps or adopts, or reports a rollback conflict that does not name the faulty server.
//   - One faulty server destroys no coin: Every other check holds for the correct servers. With the faulty one
//     stopped, each owner can transfer its coin, unless an earlier transfer needs every server. It then gets an empty
//     disk.
//   - Nothing rests on too few servers: Each stored record was saved, and each lock had its votes. Each vote had the
//     owner's token, or a quorum had accepted its ballot. A wallet reports "saved" only for what was.
//   - Messages show only synced state: Each report, epoch, set and log position in a message was durable when it left,
//     and not discarded. A wallet syncs an intent before its first ballot. A notice may show an incarnation that
//     only a peer has synced.
//   - The right disks are discarded: A disk that is older than a served incarnation is discarded, an intact one never
//     is, and none serves without recovery behind a position that was written. A process that another has replaced
//     never serves in that one's epoch.
//
// Honest wallets converge by their background work alone. For a coin that a dishonest wallet has voted on, and after
// the restore of a wallet backup, the simulator also runs the owner's scan and repair.
//
// # Traces
//
// A trace is a short schedule, named after the mistake that it exposes; they are in traces*.go. Its expectations give
// each server's state for coin 0:
//
//   - P1: The record is generation 1 of wallet P. 0 is an unminted coin, and X a tag that no wallet owns.
//   - P1?: The AN is missing.
//   - P1/1: In round 1, and any tag is permitted. P1/1- permits no tag, and P1/1=A only that of wallet A.
//   - P1/1>A: With a vote for wallet A. P1/1>A0 has that vote from round 0, and P1/1>A? has it without an AN.
//   - P1>A*: With a lock. A number after the asterisk is the lock's round, if it is not the vote's.
//   - P1!: Fenced. P1+ is fenced and has rejoined.
//   - (P1): The server is recovering, and loads slowly.
package simulator
