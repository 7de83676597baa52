package deploy_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/testenv"
)

// serviceUser stands for the user lodestone. It is nobody.
var serviceUser = &syscall.Credential{Uid: 65534, Gid: 65534}

// machine is a local fleet whose commands run in its directory. None of its servers runs at first.
type machine struct {
	*localfleet.Fleet
	t *testing.T
}

func createMachine(t *testing.T) machine {
	directory := t.TempDir()
	local, err := localfleet.Create(directory, localfleet.Options{Binary: binaryPath})
	requireNoError(t, errors.Join(err, os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755)))
	t.Cleanup(func() { _ = local.Close() })
	return machine{local, t}
}

func (m machine) buildCommand(ctx context.Context, user *syscall.Credential, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "sh", "-ec", script)
	command.Dir, command.SysProcAttr = m.Directory, &syscall.SysProcAttr{Credential: user}
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"), "GOMAXPROCS=2")
	return command
}

// runScript runs script as user, or as this process's if user is nil. It requires the exit code expectedCode and returns the output.
func (m machine) runScript(user *syscall.Credential, expectedCode int, script string) string {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), scriptTimeout)
	defer cancel()
	command := m.buildCommand(ctx, user, script)
	output, err := command.CombinedOutput()
	if actual := command.ProcessState.ExitCode(); actual != expectedCode {
		m.t.Fatalf("%s: exit code %d (%v), expected %d\n%s", script, actual, err, expectedCode, output)
	}
	return string(output)
}

// serverProcess is one run of 'server run'.
type serverProcess struct {
	logPath string
	stop    func()
}

// startServer runs 'server run' with arguments as user, and waits until it listens.
func (m machine) startServer(user *syscall.Credential, arguments string) serverProcess {
	m.t.Helper()
	log, err := os.Create(filepath.Join(m.t.TempDir(), "log"))
	requireNoError(m.t, err)
	defer log.Close()
	command := m.buildCommand(context.Background(), user, "exec lodestone server run "+arguments)
	command.Stderr = log
	requireNoError(m.t, command.Start())
	started := serverProcess{log.Name(), func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() }}
	m.t.Cleanup(started.stop)
	m.waitForLog(started.logPath, "msg=listening")
	return started
}

// waitForLog waits until the log at path contains expected. It fails if the process has ended with an error.
func (m machine) waitForLog(path, expected string) {
	m.t.Helper()
	waitUntil(m.t, fmt.Sprintf("%s contains %q", path, expected), func() bool {
		log := readFile(m.t, path)
		if strings.Contains("\n"+log, "\nlodestone: ") {
			m.t.Fatalf("the server exited, expected %q in its log:\n%s", expected, log)
		}
		return strings.Contains(log, expected)
	})
}

func requireSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("expected %q in:\n%s", expected, text)
	}
}

func TestCommandsRunAsRootLeaveTheServiceUsersFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	m := createMachine(t)
	checkOwners := func(directory string) {
		t.Helper()
		if output := m.runScript(nil, 0, "find "+directory+" ! -user 65534 ! -name lost+found ! -type l"); output != "" {
			t.Fatalf("files that the service user does not own:\n%s", output)
		}
	}
	m.runScript(nil, 0, "install -d -o 65534 -g 65534 -m 700 new backups; chown -R 65534:65534 server-03")
	m.runScript(nil, 0,
		"lodestone server init --dir new --host localhost --operator-public operators/03/operator-public.toml")
	checkOwners("new")

	// The identity is a link to root's file, which only the service user's group can read.
	m.runScript(nil, 0, "install -o 0 -g 65534 -m 440 server-03/identity.toml secret; ln -sf ../secret server-03/identity.toml")
	server := m.startServer(nil, "--dir server-03")
	m.runScript(nil, 0, "lodestone server snapshot --dir server-03 backups/first")
	requireSubstring(t, m.runScript(nil, 1, "lodestone server snapshot --dir server-03 in-a-directory-of-root"), "as user 65534")
	m.runScript(serviceUser, 0, "lodestone server snapshot --dir server-03 backups/second")
	server.stop()
	checkOwners("server-03 backups")

	m.runScript(nil, 0, "cp -r backups/first snapshot-of-root; chmod -R go= snapshot-of-root")
	for _, preparation := range []string{"true", "rm -r server-03/data", "rm -r server-03/data; mkdir -m 700 server-03/data server-03/data/lost+found"} {
		m.runScript(nil, 0, preparation+"; lodestone server restore --dir server-03 --yes --ignore-rollback-bound snapshot-of-root")
		checkOwners("server-03")
		m.startServer(serviceUser, "--dir server-03").stop()
	}

	m.runScript(nil, 0, "chown -R 0 server-03/data")
	requireSubstring(t, m.runScript(serviceUser, 1, "lodestone server run --dir server-03"), "chown")
	m.runScript(nil, 0, "chown -R 65534 server-03/data") // Close then finds the runtime directory.
}

// runInNamespace runs test with a private /dev/shm, where the namespace's root has no other root's runtime directories.
func runInNamespace(t *testing.T, test func(m machine)) {
	testenv.RunInNamespace(t, func() {
		testenv.RunShell(t, "mount -t tmpfs tmpfs /dev/shm")
		test(createMachine(t))
	})
}

// mount runs the mount command with arguments and directory, and undoes it when the test ends.
func (m machine) mount(arguments, directory string) {
	m.runScript(nil, 0, fmt.Sprintf("mkdir -p %s; mount %s %[1]s", directory, arguments))
	// Close comes first, because it finds a server by a file in its data directory.
	m.t.Cleanup(func() { _, _ = m.Close(), syscall.Unmount(filepath.Join(m.Directory, directory), syscall.MNT_DETACH) })
}

func TestMountedVolumesAndSecrets(t *testing.T) {
	runInNamespace(t, func(m machine) {
		// A server signs only in a fleet without operator keys.
		m.runScript(nil, 0, "rm fleet.toml; lodestone fleet mint-key .; "+removeOperatorKeys+` server-*/server.toml
			lodestone fleet assemble --mint-public mint-public.toml server-*/server.toml
			tee server-*/fleet.toml <fleet.toml`)
		var err error
		m.Description, err = fleet.Load(m.GetFleetPath())
		requireNoError(m.t, err)
		// The server directory is read-only, and its files are links into a versioned subdirectory, as in Kubernetes.
		m.runScript(nil, 0, `mkdir -p secrets/..1; install -m 440 server-03/identity.toml fleet.toml secrets/..1
			ln -s ..1 secrets/..data; ln -s ..data/identity.toml ..data/fleet.toml secrets`)
		m.mount("--bind -o ro secrets", "mounted")
		m.runScript(nil, 1, "touch mounted/probe")
		m.mount("-t tmpfs -o size=256m tmpfs", "volume")
		m.mount("-t tmpfs -o size=128m tmpfs", "backups")
		m.runScript(nil, 0, "mkdir volume/lost+found backups/lost+found")
		const paths = "--dir mounted --data-dir volume"
		server := m.startServer(nil, paths)
		m.runScript(nil, 0, "lodestone server snapshot "+paths+" backups")

		m.runScript(nil, 0, `cp -r secrets/..1 secrets/..2; sed -i 's/127.0.0.1:\(.*\)/127.0.0.2:\1/' secrets/..2/fleet.toml; ln -sfn ..2 secrets/..data`)
		m.waitForLog(server.logPath, "fleet file reloaded")
		m.waitForLog(server.logPath, "restart it to bind them")
		server.stop()

		m.runScript(nil, 0, "mount -o remount,ro backups; lodestone server restore --yes --ignore-rollback-bound "+paths+" backups; test -d volume/lost+found")
		m.startServer(nil, paths).stop()

		// The data directory holds the records of signatures, and the adopted succession.
		m.runScript(nil, 0, `for name in first second; do
				lodestone fleet operator-key $name
				keys="$(ls operators/*/operator-public.toml | head -n 24) $name/operator-public.toml"
				lodestone fleet register --output $name/proposal.toml $keys |
					sed -n 's/^Fingerprint: //p' >$name/fingerprint
			done
			sign() {
				lodestone server sign --operator-public operators/$2/operator-public.toml \
					--fingerprint $(cat $1/fingerprint) --output $1/signature-$2.toml $3 $1/proposal.toml
			}
			sign first 03 "`+paths+`"
			sign second 03 "`+paths+`" 2>&1 | grep 'this key has signed'
			for index in $(seq -w 4 21); do sign first $index "--dir server-$index"; done
			lodestone fleet amend --output successor.toml first/signature-*.toml
			cp fleet.toml secrets/..2/; cp successor.toml server-04/fleet.toml`)
		const status, warning = "lodestone fleet status --fleet successor.toml", "have not adopted succession 1"
		server = m.startServer(nil, paths)
		requireSubstring(m.t, m.runScript(nil, 3, status), "Servers [3] "+warning)
		peer := m.startServer(nil, "--dir server-04")
		m.waitForLog(server.logPath, "adopted a succession")
		waitUntil(m.t, "'fleet status' names no outdated server", func() bool { return !strings.Contains(m.runScript(nil, 3, status), warning) })
		peer.stop()
		server.stop()
		server = m.startServer(nil, paths)
		if serverStatus, err := m.FetchStatus(m.t.Context(), 3); err != nil || serverStatus.FleetSequence != 1 {
			m.t.Fatalf("report %+v with error %v after the restart, expected sequence 1", serverStatus, err)
		}

		// A copy or a snapshot of that directory needs a fleet file with the succession.
		m.runScript(nil, 0, "lodestone server snapshot "+paths+" snapshot")
		server.stop()
		m.runScript(nil, 0, "cp -a volume copy")
		const restore = "lodestone server restore --dir mounted --data-dir restored --yes --ignore-rollback-bound "
		for _, command := range []string{"lodestone server run --dir mounted --data-dir copy", restore + "snapshot", restore + "volume"} {
			requireSubstring(m.t, m.runScript(nil, 7, command), "install the current fleet file")
		}
		// Under another path, as after a rename, only a start is refused: a second mount must serve the other commands.
		m.mount("--bind volume", "renamed")
		requireSubstring(m.t, m.runScript(nil, 7, "timeout 30 lodestone server run --dir mounted --data-dir renamed"), "install the current fleet file")
		m.runScript(nil, 0, "lodestone server restore --dir mounted --data-dir renamed --yes --ignore-rollback-bound snapshot")
		m.startServer(nil, paths).stop()
		m.runScript(nil, 0, "test ! -e restored; cp successor.toml secrets/..2/fleet.toml; "+restore+"snapshot")
		m.startServer(nil, "--dir mounted --data-dir copy").stop()
		m.startServer(nil, "--dir mounted --data-dir renamed").stop()

		// Restored data keeps the succession if an outdated fleet file returns before its first start.
		m.runScript(nil, 0, "cp fleet.toml secrets/..2/")
		m.startServer(nil, "--dir mounted --data-dir restored")
		if serverStatus, err := m.FetchStatus(m.t.Context(), 3); err != nil || serverStatus.FleetSequence != 1 {
			m.t.Errorf("report %+v with error %v on the restored data, expected sequence 1", serverStatus, err)
		}
	})
}

func TestSnapshotThatDoesNotFitLeavesNothing(t *testing.T) {
	runInNamespace(t, func(m machine) {
		m.mount("-t tmpfs -o size=64m tmpfs", "server-03/data")
		m.runScript(nil, 0, `lodestone fleet up --dir .; lodestone wallet init --dir payer --fleet fleet.toml
			lodestone mint 6000 --key mint-key.toml --dir payer --yes --timeout 55s
			lodestone server snapshot --dir server-03 --keep 1 server-03/data/snapshots`)
		listing := m.runScript(nil, 0, "ls -R server-03/data/snapshots")
		// What stays free holds the next changes, but not a snapshot of about 570 KB.
		m.runScript(nil, 0, `head -c $(($(df -B1 --output=avail server-03/data | tail -1) - 400000)) /dev/zero >server-03/data/filler`)
		for _, arguments := range []string{"--keep 1 server-03/data/snapshots", "server-03/data/snapshots/single"} {
			requireSubstring(t, m.runScript(nil, 1, "lodestone server snapshot --dir server-03 "+arguments), "space")
			if actual := m.runScript(nil, 0, "ls -R server-03/data/snapshots"); actual != listing {
				t.Fatalf("after snapshot %s, the directory holds:\n%s\nexpected:\n%s", arguments, actual, listing)
			}
		}
		m.runScript(nil, 0, "lodestone mint 100 --key mint-key.toml --dir payer --yes; lodestone fleet status --dir .")
		metrics := m.runScript(nil, 0, "curl --silent --noproxy '*' http://"+m.Description.Servers[3].StatusAddress+"/metrics")
		requireSubstring(t, metrics, "\nlodestone_snapshot_failures_total 2\n")
		requireSubstring(t, metrics, "\nlodestone_snapshot_age_seconds ")
	})
}

func TestOwnHostNameOnLoopback(t *testing.T) {
	runInNamespace(t, func(m machine) {
		// Server 3 has a name, which its hosts file maps as Debian's does. For the others, it is at publicHost.
		const publicHost = "192.0.2.3"
		addresses := m.Description.Servers[3].Addresses
		for path, host := range map[string]string{"fleet.toml": publicHost, "server-03/fleet.toml": "server3"} {
			text := m.Description.Encode()
			for _, address := range []string{addresses.Address, addresses.PeerAddress, addresses.StatusAddress} {
				text = bytes.Replace(text, []byte(address), []byte(strings.Replace(address, "127.0.0.1", host, 1)), 1)
			}
			requireNoError(t, os.WriteFile(filepath.Join(m.Directory, path), text, 0o600))
		}
		m.runScript(nil, 0, `printf '127.0.0.1 localhost\n127.0.1.1 server3\n' >hosts; mount --bind hosts /etc/hosts`)
		m.runScript(nil, 0, "ip address add "+publicHost+"/32 dev lo")

		server := m.startServer(nil, "--dir server-03")
		m.runScript(nil, 0, `lodestone fleet up --dir .; lodestone wallet init --dir payer --fleet fleet.toml
			lodestone mint 1 --key mint-key.toml --dir payer --yes; lodestone wallet repair --dir payer; lodestone wallet check --dir payer`)
		server.stop()

		server = m.startServer(nil, "--dir server-03 --listen-host 127.0.1.1")
		m.waitForLog(server.logPath, "unreachable at its published address")
		requireSubstring(t, m.runScript(nil, 5, "lodestone fleet status --dir server-03"), "cannot connect to "+publicHost)
		server.stop()

		m.runScript(nil, 0, "ip address delete "+publicHost+"/32 dev lo")
		requireSubstring(t, m.runScript(nil, 1, "lodestone server run --dir server-03 --fleet fleet.toml"), "--listen-host")
	})
}

func TestHostNameWithAnotherMachinesAddress(t *testing.T) {
	runInNamespace(t, func(m machine) {
		// The resolver puts the routable address first, which is not this machine's.
		m.runScript(nil, 0, `ip address add 192.0.2.3/32 dev lo; ip route add 192.0.2.2/32 dev lo src 192.0.2.3
			printf '192.0.2.2 server3\n192.0.2.3 server3\n' >hosts; mount --bind hosts /etc/hosts
			sed -i s/127.0.0.1:/server3:/ server-03/fleet.toml`)
		m.startServer(nil, "--dir server-03")
		m.runScript(nil, 0, "curl --silent --fail --noproxy '*' http://"+strings.Replace(m.Description.Servers[3].StatusAddress, "127.0.0.1", "192.0.2.3", 1)+"/healthz")
		const status, warning = "lodestone fleet status --dir server-03", `Server 3 does not answer at "[192.0.2.2]"`
		requireSubstring(t, m.runScript(nil, 3, status), warning)
		output := m.runScript(nil, 3, "ip address add 192.0.2.2/32 dev lo; "+status)
		if strings.Contains(output, warning) {
			t.Errorf("the warning outlasts the arrival of the address:\n%s", output)
		}
	})
}

func TestFirewallThatDropsUDPIsNamed(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	runInNamespace(t, func(m machine) {
		_, port, _ := net.SplitHostPort(m.Description.Servers[3].Address)
		m.runScript(nil, 0, `nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }; add rule inet test input udp dport `+port+` drop'
			lodestone fleet up --dir .`)
		m.waitForLog(m.GetLogPath(3), "no UDP datagram arrives")
		m.runScript(nil, 0, "nft flush ruleset")
		m.waitForLog(m.GetLogPath(3), "no peer reports this server as unreachable")
		m.runScript(nil, 0, "lodestone fleet status --dir .; ! grep unreachable server-04/server.log")
	})
}

func TestClearedRuntimeDirectory(t *testing.T) {
	m := createMachine(t)
	m.runScript(nil, 0, "lodestone fleet up --dir .")
	for server := range fleet.ServerCount {
		requireNoError(t, os.RemoveAll(m.GetRuntimeDirectory(server)))
	}
	requireNoError(t, m.Pause(4))
	requireSubstring(t, m.runScript(nil, 0, "lodestone fleet down --dir . --server 4"), "Stopped 1; 24 of 25")
	m.runScript(nil, 8, "lodestone server run --dir server-05")
	m.runScript(nil, 0, "lodestone server snapshot --dir server-03 snapshot")
	requireSubstring(t, m.runScript(nil, 0, "lodestone fleet down --dir ."), "Stopped 24; 0 of 25")
	m.runScript(nil, 3, "lodestone fleet status --dir .")
}

func TestTwoProcessesWithOneIdentityAreNamed(t *testing.T) {
	runInParallel(t)
	const cause = "several processes run with one server's identity"
	m := createMachine(t)
	m.runScript(nil, 0, "lodestone fleet up --dir .; cp -r server-03 copy")
	duplicate := m.startServer(nil, "--dir copy --listen-host 127.0.0.2 --runtime-dir copy/runtime")
	logPaths := []string{duplicate.logPath, m.GetLogPath(3), m.GetLogPath(0), m.GetLogPath(24)}
	for _, path := range logPaths {
		m.waitForLog(path, cause)
	}
	requireSubstring(t, m.runScript(nil, 5, "lodestone fleet status --dir ."), "Several processes run with the identity of server 3")
	duplicate.stop()
	for _, path := range logPaths {
		// The links of the two processes drop about 40 times a second.
		if log := readFile(t, path); strings.Count(log, "peer disconnected") > 50 || strings.Count(log, cause) != 1 {
			t.Errorf("%s has more than 50 lost links, or does not name the cause once:\n%s", path, log)
		}
	}
	waitUntil(t, "the fleet is healthy again", func() bool {
		return len(new(monitor.Sampler).Sample(t.Context(), m.Description, scriptTimeout).Problems) == 0
	})
}

func TestRunningServerDialsTheAddressesOfAReplacedFleetFile(t *testing.T) {
	m := createMachine(t)
	// Each of the two servers has the other's peer address wrong.
	for _, server := range []int{0, 1} {
		m.runScript(nil, 0, fmt.Sprintf(`sed "s/'%s'/'127.0.0.2:%s'/" fleet.toml >server-%02d/fleet.toml`,
			m.Description.Servers[1-server].PeerAddress, strings.TrimPrefix(m.Description.Servers[1-server].PeerAddress, "127.0.0.1:"), server))
		m.startServer(nil, fmt.Sprintf("--dir server-%02d", server))
	}
	countPeers := func() int {
		status, err := m.FetchStatus(t.Context(), 1)
		requireNoError(t, err)
		return status.ConnectedPeers
	}
	time.Sleep(time.Second)
	if actual := countPeers(); actual != 0 {
		t.Fatalf("%d connected peers with the wrong addresses, expected 0", actual)
	}
	m.runScript(nil, 0, "install -m 644 fleet.toml server-00/fleet.toml")
	waitUntil(t, "server 0 has connected to server 1", func() bool { return countPeers() == 1 })
}

func TestDamagedDataIsNeitherCopiedNorTrusted(t *testing.T) {
	m := createMachine(t)
	const snapshot, damage = "lodestone server snapshot --dir server-03 --keep 1 backups", "echo >>server-03/data/manifest"
	server := m.startServer(nil, "--dir server-03")
	listing := m.runScript(nil, 0, snapshot+" >/dev/null; ls -R backups")
	requireSubstring(t, m.runScript(nil, 1, damage+"; "+snapshot), "damaged")
	if actual := m.runScript(nil, 0, "ls -R backups"); actual != listing {
		t.Fatalf("after the failed snapshot, the directory holds:\n%s\nexpected:\n%s", actual, listing)
	}
	metrics := m.runScript(nil, 0, "curl --silent --noproxy '*' http://"+m.Description.Servers[3].StatusAddress+"/metrics")
	requireSubstring(t, metrics, "\nlodestone_store_damaged 1\n")
	m.waitForLog(server.logPath, "checkpoint written")
	m.runScript(nil, 0, snapshot)
	server.stop()

	m.runScript(nil, 7, damage+"; cp -r server-03/data before; lodestone server trust --dir server-03 --yes")
	m.runScript(nil, 7, "lodestone server trust --dir server-03 --data-dir mistyped --yes")
	m.runScript(nil, 0, "diff -r before server-03/data; test ! -e mistyped")
}
