//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const apiToken = "audit-token-0123456789abcdef0123456789"

type nodeKind string

const (
	kindGo           nodeKind = "go"
	kindSingle       nodeKind = "single"
	kindFileHost     nodeKind = "file_host"
	kindDatabaseHost nodeKind = "database_host"
)

// node is a service that keeps wallets: one process, or a host's active and standby daemons.
type node struct {
	name string
	kind nodeKind
	// isRestored allows the faults that return the node to an earlier state. isFaultless allows none.
	isRestored, isFaultless bool
	daemons                 []*program
	database                *database
	// directory is that of daemons[0].
	directory string
	// preferredIndex is that of the daemon that clients try first.
	preferredIndex atomic.Int32
	accounts       []*account
}

// account is one wallet.
type account struct {
	id   string
	node *node
	// restoreID is the string that the client has last read from the wallet's gap.
	restoreID atomic.Value
}

var (
	nodes []*node
	// idleNode's wallets get no call during the load. probeNode has the payer and the payee of runProbes.
	idleNode, probeNode *node
)

func (n *node) isHost() bool { return n.kind == kindFileHost || n.kind == kindDatabaseHost }

func (a *account) getName() string { return a.node.name + "/" + a.id }

func listDaemons() (daemons []*program) {
	for _, n := range nodes {
		daemons = append(daemons, n.daemons...)
	}
	return daemons
}

func listAccounts() (accounts []*account) {
	for _, n := range nodes {
		accounts = append(accounts, n.accounts...)
	}
	return accounts
}

func startNodes() {
	addNode := func(n *node, accountCount int) *node {
		for index := range accountCount {
			n.accounts = append(n.accounts, &account{id: fmt.Sprint("w", index), node: n})
		}
		n.daemons = []*program{createProgram(n.name, 8000+10*len(nodes))}
		nodes = append(nodes, n)
		return n
	}
	addNode(&node{name: "go", kind: kindGo}, 8)
	addNode(&node{name: "single", kind: kindSingle}, 1)
	addNode(&node{name: "file", kind: kindFileHost}, 8)
	addNode(&node{name: "database", kind: kindDatabaseHost}, 8)
	addNode(&node{name: "restored_file", kind: kindFileHost, isRestored: true}, 4)
	addNode(&node{name: "restored_database", kind: kindDatabaseHost, isRestored: true}, 4)
	idleNode = addNode(&node{name: "idle", kind: kindGo, isFaultless: true}, 60)
	probeNode = addNode(&node{name: "probe", kind: kindGo, isFaultless: true}, 2)
	runForEach(nodes, (*node).create)
}

func (n *node) create() {
	daemon := n.daemons[0]
	daemon.createDisk(buildPath("%s", n.name))
	n.directory = daemon.mountPoint + "/0"
	switch n.kind {
	case kindGo:
		daemon.arguments = []string{requireValue(os.Executable()), "-agent", fmt.Sprint("127.0.0.1:", daemon.ports[0])}
		for _, a := range n.accounts {
			requireLodestone("wallet", "init", "--fleet", fleetPath, "--dir", a.getDirectory())
			requireTool("cp", a.getDirectory()+"/wallet.key", a.getSeedPath())
			daemon.arguments = append(daemon.arguments, a.getDirectory())
		}
	case kindSingle:
		requireLodestone("wallet", "init", "--fleet", fleetPath, "--dir", n.directory)
		n.configureDaemon(daemon, n.directory)
	case kindFileHost:
		requireLodestone("wallet", "init", "--hosted", "--fleet", fleetPath, "--dir", n.directory)
		n.configureDaemon(daemon, n.directory)
	case kindDatabaseHost:
		n.createDatabaseHost()
	}
	runForEach(n.daemons, (*program).start)
	n.waitUntilReady()
	for _, a := range n.accounts {
		if n.isHost() {
			n.retryRequest(request{Kind: "create", To: a.id})
		}
	}
	writeEntry("node", object{"name": n.name, "interface": n.kind, "is_restored": n.isRestored})
}

// getDirectory is for a Go wallet.
func (a *account) getDirectory() string { return filepath.Join(a.node.daemons[0].mountPoint, a.id) }

func (a *account) getSeedPath() string { return buildPath("%s-%s.seed", a.node.name, a.id) }

func (n *node) createDatabaseHost() {
	first := n.daemons[0]
	second := createProgram(n.name+"-second", first.ports[0]+1)
	second.createDisk(buildPath("%s", second.name))
	n.daemons = append(n.daemons, second)
	n.database = createDatabase(n.name, first.ports[0]+2)
	requireNoError(os.WriteFile(n.getPasswordPath(), []byte(databasePassword), 0o600))
	requireLodestone("wallet", "init", "--hosted", "--fleet", fleetPath, "--dir", n.directory)
	requireLodestone("wallet", "move-to-database", "--dir", n.directory,
		"--database", n.database.url, "--database-password-file", n.getPasswordPath())
	directory := second.mountPoint + "/0"
	requireNoError(os.Mkdir(directory, 0o700))
	requireTool("cp", n.directory+"/host.key", n.directory+"/fleet.toml", directory)
	n.configureDaemon(first, n.directory)
	n.configureDaemon(second, directory)
}

func (n *node) getPasswordPath() string { return buildPath("%s.password", n.name) }

func (n *node) configureDaemon(daemon *program, directory string) {
	requireNoError(os.WriteFile(directory+"/api.token", []byte(apiToken+"\n"), 0o600))
	daemon.syncDisk()
	daemon.arguments = []string{
		*binaryPath, "wallet", "serve", "--dir", directory, "--listen", fmt.Sprint("127.0.0.1:", daemon.ports[0]),
		"--shutdown-timeout", "300ms", "--webhook-secret-file", webhookSecretPath,
		"--webhook-url", "http://" + webhookAddress + "/" + n.name,
	}
	if n.isHost() {
		daemon.arguments = append(daemon.arguments, "--mint-key", mintKeyPath)
	}
	if n.database != nil {
		daemon.arguments = append(daemon.arguments,
			"--database", n.database.url, "--database-password-file", n.getPasswordPath())
	}
}

func isReady(daemon *program) bool { return fetchStatus(daemon.ports[0], "/readyz") != nil }

// waitUntilReady returns the daemon that serves.
func (n *node) waitUntilReady() *program {
	index := -1
	requireWithin(time.Minute, n.name+" is ready", func() bool {
		index = slices.IndexFunc(n.daemons, isReady)
		return index >= 0
	})
	return n.daemons[index]
}
