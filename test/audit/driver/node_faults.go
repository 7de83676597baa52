//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// buildFaults returns the faults of n, whose names start with that of n.
func (n *node) buildFaults() faultGroup {
	group := faultGroup{}
	add := func(name string, inject fault) {
		group[n.name+"_"+name] = func(random *rand.Rand, detail object) bool {
			n.waitUntilReady()
			detail["start"], detail["node"] = getTime(), n.name
			return inject(random, detail)
		}
	}
	if n.isFaultless {
		return group
	}
	add("power_loss", n.injectPowerLoss)
	add("pause", n.injectPause)
	if !n.isRestored {
		add("terminate", n.injectTermination)
		add("partition", n.injectPartition)
	}
	switch {
	case n.kind == kindFileHost && n.isRestored:
		add("backup_restore", n.injectRestore(n.restoreBackup))
	case n.kind == kindDatabaseHost && n.isRestored:
		add("dump_restore", n.injectRestore(n.restoreDump))
		add("base_backup_restore", n.injectRestore(n.restoreBaseBackup))
	case n.kind == kindDatabaseHost:
		add("kill_both", n.injectKillOfBothDaemons)
		add("primary_kill", n.injectPrimaryKill)
		add("primary_pause", n.injectPrimaryPause)
		add("primary_partition", n.injectPrimaryPartition)
		add("replica_kill", n.injectReplicaKill)
		add("promotion", n.injectPromotion)
	}
	return group
}

// waitForTakeover records when the daemon other than failed became ready. Without one it only waits a while.
func (n *node) waitForTakeover(random *rand.Rand, detail object, failed *program) {
	if len(n.daemons) == 1 {
		sleepBetween(random, 100, 2500)
		return
	}
	start, standby := getTime(), n.daemons[1-slices.Index(n.daemons, failed)]
	waitUntil(30*time.Second, func() bool { return isReady(standby) })
	detail["takeover_duration"] = getTime() - start
	sleepBetween(random, 500, 1500)
}

func (n *node) injectPowerLoss(random *rand.Rand, detail object) bool {
	active := n.waitUntilReady()
	defer active.start()
	isKilled := active.kill()
	n.waitForTakeover(random, detail, active)
	return active.discardUnsyncedWrites() && isKilled
}

func (n *node) injectPause(random *rand.Rand, detail object) bool {
	active := n.waitUntilReady()
	defer active.resume()
	defer n.waitForTakeover(random, detail, active)
	return active.pause()
}

func (n *node) injectTermination(random *rand.Rand, detail object) bool {
	active := n.waitUntilReady()
	defer active.start()
	defer n.waitForTakeover(random, detail, active)
	return active.terminate()
}

// injectPartition separates the active daemon from the fleet and the database. Clients still reach it.
func (n *node) injectPartition(random *rand.Rand, detail object) bool {
	active, others := n.waitUntilReady(), listFleetPrograms()
	if n.database != nil {
		others = append(others, n.database.primary, n.database.replica)
	}
	return partitionPrograms([]*program{active}, others, func() { n.waitForTakeover(random, detail, active) })
}

func (n *node) injectKillOfBothDaemons(*rand.Rand, object) bool {
	defer runForEach(n.daemons, (*program).start)
	return confirmEach(n.daemons, (*program).kill)
}

// waitForCommit waits until a daemon has noticed the end of a database's fault, and commits again.
func (n *node) waitForCommit() {
	n.database.waitForReplica()
	n.retryRequest(request{Kind: "create", To: fmt.Sprint("empty", serialNumber.Add(1))})
}

func (n *node) injectPrimaryKill(random *rand.Rand, _ object) bool {
	isKilled := n.database.primary.kill()
	sleepBetween(random, 0, 3000)
	startPostgres(n.database.primary)
	n.waitForCommit()
	return isKilled
}

func (n *node) injectPrimaryPause(random *rand.Rand, _ object) bool {
	isPaused := n.database.primary.pause()
	sleepBetween(random, 1500, 4500)
	n.database.primary.resume()
	n.waitForCommit()
	return isPaused
}

func (n *node) injectPrimaryPartition(random *rand.Rand, _ object) bool {
	defer n.waitForCommit()
	return partitionPrograms([]*program{n.database.primary}, n.daemons, func() { sleepBetween(random, 1500, 4500) })
}

func (n *node) injectReplicaKill(random *rand.Rand, _ object) bool {
	isKilled := n.database.replica.kill()
	sleepBetween(random, 500, 4000)
	n.database.replica.start()
	n.waitForCommit()
	return isKilled
}

// injectPromotion kills the primary while it has commits that the replica lacks, and promotes the replica.
func (n *node) injectPromotion(random *rand.Rand, _ object) bool {
	d, isKilled := n.database, false
	isPartitioned := partitionPrograms([]*program{d.primary}, []*program{d.replica}, func() {
		sleepBetween(random, 400, 1500)
		isKilled = d.primary.kill()
		d.replica.kill() // Otherwise the kernel would still deliver what the primary has sent.
	})
	startPostgres(d.replica)
	isPromoted := d.promoteReplica()
	n.waitForCommit()
	return isPartitioned && isKilled && isPromoted
}

// injectRestore runs restore, which takes a backup, calls loseCommits, and returns n to the backup.
// It then follows the manual's steps, except that it leaves the gap open because clients still repeat their keys.
func (n *node) injectRestore(restore func(loseCommits func())) fault {
	return func(random *rand.Rand, detail object) bool {
		detail["previous_gap"] = n.retryRequest(request{Kind: "host_gap"}).RestoreID
		lostAccount := &account{id: fmt.Sprint("empty", serialNumber.Add(1)), node: n}
		restore(func() {
			sleepBetween(random, 1500, 4000)
			n.retryRequest(request{Kind: "create", To: lostAccount.id})
		})
		n.waitUntilReady()
		gap := n.retryRequest(request{Kind: "host_gap"})
		detail["gap"], detail["is_gap_open"] = gap.RestoreID, gap.IsOpen
		isLost := lostAccount.retryRequest(random, request{Kind: "balance"}).code == "not_found"
		if n.database != nil {
			n.retryRequest(request{Kind: "resume_tokens", RestoreID: gap.RestoreID})
		}
		sleepBetween(random, 0, 2000)
		waitUntil(10*time.Second, func() bool {
			return n.sendRequest(nil, request{Kind: "host_rotate", TimeoutMS: 3000}).code == "ok"
		})
		sleepBetween(random, 2000, 4000)
		return isLost
	}
}

func (n *node) restoreBackup(loseCommits func()) {
	daemon, backupPath, previous := n.daemons[0], createPath("backup"), n.directory
	requireLodestone("wallet", "backup", backupPath, "--dir", n.directory)
	loseCommits()
	daemon.kill()
	requireNoError(os.RemoveAll(previous))
	n.directory = fmt.Sprint(daemon.mountPoint, "/", serialNumber.Add(1))
	requireLodestone("wallet", "restore", "--hosted", backupPath, "--dir", n.directory)
	n.configureDaemon(daemon, n.directory)
	daemon.start()
}

func (n *node) restoreDump(loseCommits func()) {
	d := n.database
	dumpPath := d.directory + "/dump"
	requireValue(runPostgresProgram(d.primary, "pg_dump", "--format", "custom", "--file", dumpPath, "lodestone"))
	loseCommits()
	runForEach(n.daemons, func(daemon *program) { daemon.kill() })
	requireValue(runPostgresProgram(d.primary, "pg_restore", "--clean", "--single-transaction",
		"--dbname", "lodestone", dumpPath))
	runForEach(n.daemons, (*program).start)
}

// restoreBaseBackup promotes an old copy of the primary under the running daemons, as if it were a lagging replica.
func (n *node) restoreBaseBackup(loseCommits func()) {
	d := n.database
	backupDirectory := d.directory + "/backup"
	d.writeBaseBackup(backupDirectory)
	loseCommits()
	d.primary.kill()
	d.replica.kill()
	requireNoError(os.RemoveAll(d.getDataDirectory(d.replica)))
	requireNoError(os.Rename(backupDirectory, d.getDataDirectory(d.replica)))
	startPostgres(d.replica)
	d.promoteReplica()
	n.waitForCommit()
}
