// Package control connects the roles of a run to its coordinator. The
// coordinator hands out one Plan, releases barriers and collects results; it
// sends no commands. The connection is neither encrypted nor authenticated.
//
// # Phases
//
//   - seed, serve, start-hosts: Each data directory gets every coin at generation 1, and each host its accounts. The
//     servers start through normal recovery, and then the hosts.
//   - snapshot, prelude: History that the timed load is too short for is made by payments of the same mix, as fast as
//     the fleet takes them. Simulated wallets are closed meanwhile: their shard casts the ballots of many payments in
//     one request, without rivals, and stores the outcomes in them. Hosts are paid through HTTP. Their shard reduces
//     its part of --prelude-window while its payments are slow, and takes over the parts of finished shards.
//   - idle: With hosts, the servers wait for 10 s, and then count the hosts' packets for up to 25 s.
//   - ready: Simulated wallets start over up to 25 s. It ends when they are subscribed and every coin has reached all
//     servers.
//   - load: The timed payments and the faults.
//   - heal: Waits for payments, rivals and repairs; then wakes the offline wallets, and the suspended ones that have
//     fractured coins, and waits for theirs.
//   - audit, report: Asks every server about every coin, and merges the results.
//
// # Lost machines
//
// The coordinator needs no attention, and always leaves a report. It continues without a role that fails, disconnects,
// or is silent for --role-timeout (2 minutes; 30 s for a server from audit on), and lists it in role_failures. A role
// that has not joined gets that long after the latest join. The run is aborted if no wallet shard or no server role is
// left. With --role-timeout 0, and in run, any failed role aborts it.
//
//   - A host: The run is aborted.
//   - A relay: Its wallets return to the servers, and the verdict is at best INCOMPLETE.
//   - A wallet shard: Its coins are neither checked nor measured, and the verdict is at best INCOMPLETE. Shard 0 takes
//     the probes with it. It can be started again only during seed.
//   - A server role: Start the same command on the replacement, at the same address; it takes over even if the old
//     process still runs. It seeds itself until serve has ended. Later it serves whatever --dir holds, usually
//     nothing, and joins the schedule of faults. The run can pass, but its times include a wipe that the workload does
//     not list. Without a replacement, the final audit checks the other servers, and the verdict is at best
//     INCOMPLETE.
package control
