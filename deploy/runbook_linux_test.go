package deploy_test

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/testenv"
)

const (
	scriptTimeout = time.Minute
	// concurrentMachineCount is small, so that the fleet passes through the mixed states of a procedure.
	concurrentMachineCount = 5
	waitSection            = "Wait until the server serves"
	// removeOperatorKeys turns the server files that follow it into those of a release without operator keys.
	removeOperatorKeys = "sed -i '/^operator_key/d; s/^version = 2/version = 1/'"
	// copyOperatorKey brings the public half of the operator's key to the working directory, which all machines share.
	copyOperatorKey = "cp $operator_directory/operator-public.toml .\n"
)

//go:embed testdata/stand-ins.sh
var standIns string

// testFleet is 25 machines, each a server directory and a loopback host of its own.
type testFleet struct {
	*localfleet.Fleet
	t       *testing.T
	root    string
	port    int
	hosts   [fleet.ServerCount]string
	runbook string
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// getBlocks returns the sh blocks under heading.
func (f *testFleet) getBlocks(heading string) (blocks []string) {
	_, section, _ := strings.Cut(f.runbook, "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		f.t.Fatalf("the runbook has no commands under %q", heading)
	}
	return blocks
}

func (f *testFleet) getCommands(headings ...string) (script string) {
	for _, heading := range headings {
		script += strings.Join(f.getBlocks(heading), "")
	}
	return script
}

func (f *testFleet) getCommandsOfNewOperator() string {
	return f.getCommands("Install", "Generate an operator key") + copyOperatorKey +
		f.getCommands("Generate an identity")
}

// runScript runs script on the machine of server, with its paths and ports, and returns the standard output.
func (f *testFleet) runScript(server int, script string) string {
	f.t.Helper()
	output, err := f.executeScript(server, script)
	requireNoError(f.t, err)
	return output
}

func (f *testFleet) executeScript(server int, script string) (string, error) {
	machine := filepath.Join(f.root, fmt.Sprintf("machine-%02d", server))
	script = strings.NewReplacer(
		"/var/lib/lodestone", filepath.Join(f.root, fmt.Sprintf("server-%02d", server)), "/var/backups/", machine+"/backups/",
		"/usr/local/bin", machine+"/bin", "/etc/", machine+"/etc/",
		"7400", strconv.Itoa(f.port), "7402", strconv.Itoa(f.port+2), "-o lodestone -g lodestone", "",
	).Replace("units=/etc/systemd/system data=/var/lib/lodestone backups=/var/backups/ bin=/usr/local/bin\n" + script)
	ctx, cancel := context.WithTimeout(context.Background(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", standIns+script)
	// With pipes, Run would also wait for the script's background processes.
	outputDirectory := f.t.TempDir()
	stdout, stdoutErr := os.Create(filepath.Join(outputDirectory, "stdout"))
	stderr, stderrErr := os.Create(filepath.Join(outputDirectory, "stderr"))
	if err := errors.Join(stdoutErr, stderrErr); err != nil {
		return "", err
	}
	defer stdout.Close()
	defer stderr.Close()
	command.Dir, command.Stdout, command.Stderr = f.root, stdout, stderr
	command.Env = append(os.Environ(), "PATH="+machine+"/bin:"+f.root+":"+os.Getenv("PATH"), "GOMAXPROCS=2", "no_proxy=*",
		"server="+strconv.Itoa(server), "host="+f.hosts[server],
		fmt.Sprintf("operator_directory=operator-%02d", server))
	if f.Fleet != nil {
		command.Env = append(command.Env, "runtime_directory="+f.GetRuntimeDirectory(server))
	}
	runErr := command.Run()
	output, outputErr := os.ReadFile(stdout.Name())
	errorOutput, errorOutputErr := os.ReadFile(stderr.Name())
	if err := errors.Join(runErr, outputErr, errorOutputErr); err != nil {
		return "", fmt.Errorf("server %d: %w\n%s\n%s%s", server, err, script, output, errorOutput)
	}
	return string(output), nil
}

// runOnAllServers runs script on concurrentMachineCount machines at a time, in the order of their indexes.
func (f *testFleet) runOnAllServers(script string) {
	f.t.Helper()
	var scripts errgroup.Group
	scripts.SetLimit(concurrentMachineCount)
	for server := range fleet.ServerCount {
		scripts.Go(func() error {
			_, err := f.executeScript(server, script)
			return err
		})
	}
	requireNoError(f.t, scripts.Wait())
}

// runTwice runs the commands under headings twice in a row.
func (f *testFleet) runTwice(server int, headings ...string) {
	f.t.Helper()
	for range 2 {
		f.runScript(server, f.getCommands(headings...))
	}
}

// runTwiceOnAllServers runs the commands under heading on every server and waits until all serve, twice in a row.
func (f *testFleet) runTwiceOnAllServers(heading string) {
	f.t.Helper()
	for range 2 {
		f.runOnAllServers(f.getCommands(heading))
		f.runOnAllServers(f.getCommands(waitSection))
	}
}

// release is the binary and the deploy directory of a release archive.
type release struct{ binaryPath, deployDirectory string }

func getCurrentRelease() release { return release{binaryPath, "."} }

// unpackRelease makes the working directory of the scripts that of the archive of r.
func (f *testFleet) unpackRelease(r release) {
	f.t.Helper()
	binary, deploy := filepath.Join(f.root, "lodestone"), filepath.Join(f.root, "deploy")
	requireNoError(f.t, errors.Join(os.RemoveAll(binary), os.RemoveAll(deploy), os.Symlink(r.binaryPath, binary), os.CopyFS(deploy, os.DirFS(r.deployDirectory))))
}

// setUpFleet follows "Install" and "Set up a fleet", starts the servers of installed, and mints 20 coins into the wallet payer.
func setUpFleet(t *testing.T, installed release) *testFleet {
	return setUpFleetWithKeys(t, installed, installed == getCurrentRelease())
}

func setUpFleetWithKeys(t *testing.T, installed release, hasOperatorKeys bool) *testFleet {
	f := &testFleet{t: t, root: t.TempDir(), runbook: readFile(t, "../docs/runbook.md")}
	addresses, err := localfleet.FindFreeAddresses()
	requireNoError(t, err)
	_, port, _ := net.SplitHostPort(addresses[0].Address)
	f.port, _ = strconv.Atoi(port)
	for server := range f.hosts {
		f.hosts[server] = fmt.Sprintf("127.0.0.%d", server+1)
	}
	f.unpackRelease(getCurrentRelease())
	f.runOnAllServers("mkdir -p public /usr/local/bin /etc/systemd/system /etc/sysctl.d\n" +
		f.getCommands("Install", "Generate an operator key", "Install", "Generate an operator key"))
	for server := range fleet.ServerCount { // All machines share the copy of the operator key.
		f.runScript(server, copyOperatorKey+f.getCommands("Generate an identity", "Generate an identity")+
			`cp /var/lib/lodestone/server.toml public/$(printf %02d $server).toml`)
	}
	if !hasOperatorKeys {
		f.runScript(0, removeOperatorKeys+" public/*.toml")
	}
	f.runTwice(0, "Assemble the fleet file")
	f.Fleet, err = localfleet.Open(f.root, localfleet.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { _ = f.Close() })
	if installed != getCurrentRelease() {
		f.unpackRelease(installed)
		f.runOnAllServers("install lodestone /usr/local/bin/lodestone; install -m 644 deploy/lodestone* /etc/systemd/system/")
	}
	f.runTwiceOnAllServers("Start")
	f.runScript(0, "lodestone wallet init --dir payer --fleet fleet.toml; lodestone mint 20 --key mint/mint-key.toml --dir payer --yes")
	f.repairCoins()
	return f
}

// repairCoins requires every coin to pass on all 25 servers after a repair.
func (f *testFleet) repairCoins() {
	f.t.Helper()
	f.runScript(0, "lodestone wallet repair --dir payer; lodestone wallet check --dir payer")
}

// waitForStatus returns the first output of 'fleet status' that satisfies isExpected.
func (f *testFleet) waitForStatus(description string, isExpected func(*monitor.FleetStatus) bool) (status *monitor.FleetStatus) {
	f.t.Helper()
	waitUntil(f.t, description, func() bool {
		status = new(monitor.FleetStatus)
		requireNoError(f.t, json.Unmarshal([]byte(f.runScript(0, "lodestone fleet status --dir /var/lib/lodestone --json || true")), status))
		return isExpected(status)
	})
	return status
}

// waitForFracturedCoins waits until the fleet, and each of servers, has expected fractured coins.
func (f *testFleet) waitForFracturedCoins(expected int, servers ...int) *monitor.FleetStatus {
	f.t.Helper()
	return f.waitForStatus(fmt.Sprintf("the fleet and servers %d have %d fractured coins", servers, expected), func(status *monitor.FleetStatus) bool {
		return status.IsComplete && status.FracturedCoins == expected &&
			!slices.ContainsFunc(servers, func(server int) bool { return status.Servers[server].FracturedCoins != expected })
	})
}

func (f *testFleet) fetchStatus(server int) *monitor.Status {
	f.t.Helper()
	status, err := f.FetchStatus(f.t.Context(), server)
	requireNoError(f.t, err)
	return status
}

// cutPower kills every server and clears its runtime directory.
func (f *testFleet) cutPower() {
	requireNoError(f.t, f.Close())
	f.runOnAllServers("flock unit-$server.lock true")
}

// The procedures of one fleet run in order, each on the state that the earlier ones have left.
func TestRunbook(t *testing.T) {
	t.Parallel()
	for name, procedures := range map[string][]func(*testFleet){
		"single servers": {testSnapshotAndRestore, testDiskReplacement, testRestartAfterPanic, testRollingUpgrade},
		"all servers":    {testPowerLoss, testFencedCoins, testRevocationOutlastsTheDisk},
		"fleet file": {
			testSnapshotOnAllServers, testMove, testDeparture, testLeakedServerKey, testLeakedMintKey,
			testRestoreFromBeforeSuccessions, testOutdatedFleetFiles, testLostOperatorKey,
			testSecondProposal, testMoveOfSuccessor, testMoveWithOutdatedFleetFile,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			f := setUpFleet(t, getCurrentRelease())
			for _, procedure := range procedures {
				procedure(f)
				f.repairCoins()
				f.waitForFracturedCoins(0)
			}
		})
	}
}

// testSnapshotOnAllServers leaves each server a snapshot that lacks a transfer of every coin.
func testSnapshotOnAllServers(f *testFleet) {
	f.runOnAllServers(f.getCommands("Take a snapshot"))
	f.runScript(0, "lodestone wallet rotate --dir payer")
}

func testSnapshotAndRestore(f *testFleet) {
	f.runTwice(3, "Take a snapshot")
	f.runScript(3, "lodestone wallet rotate --dir payer")
	f.runTwice(3, "Restore a snapshot", waitSection)
	f.waitForFracturedCoins(20, 3)
	if f.fetchStatus(3).SnapshotAgeSeconds == nil || f.fetchStatus(4).SnapshotAgeSeconds != nil {
		f.t.Fatal("expected a snapshot age on server 3, after its restart too, and none on server 4")
	}
	f.repairCoins()
	f.runScript(3, f.getCommands("Take a snapshot")+"test $(ls /var/backups/lodestone | wc -l) = 2\n"+f.getCommands("Restore a snapshot", waitSection))
	f.waitForFracturedCoins(0) // Only the newest snapshot has the rotated coins.
	f.runTwice(3, "Put discarded data back", waitSection)
	if cause := f.fetchStatus(3).Node.DiscardCause; cause != "" {
		f.t.Fatalf("server 3 discarded its trusted data as %s", cause)
	}
	// A fleet file with other status ports hides the peers, so the mark has only the incarnation in the arguments.
	for flags, isDiscarded := range map[string]bool{"": true, "--incarnation $latest": false} {
		f.runScript(3, `systemctl stop lodestone
			latest=$(grep -o '"incarnation":"[0-9a-f]*' unit-3.log | tail -n 1 | cut -d'"' -f4)
			lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone
			sed '/^status_address/s/:7402/:7401/' fleet.toml >hidden.toml
			lodestone server trust --dir /var/lib/lodestone --fleet hidden.toml --yes `+flags+` |
				grep ' 0 peers answered'
			systemctl start lodestone`+"\n"+f.getCommands(waitSection))
		if cause := f.fetchStatus(3).Node.DiscardCause; (cause != "") != isDiscarded {
			f.t.Fatalf("after trust with the flags %q the discard cause is %q, expected a discard: %t", flags, cause,
				isDiscarded)
		}
	}
}

// replaceDisk follows "Replace a disk", and runs the commands beforeStart before it starts the server.
func (f *testFleet) replaceDisk(server int, beforeStart string) {
	f.t.Helper()
	blocks := f.getBlocks("Replace a disk")
	f.runScript(server, blocks[0]+"cp /var/lib/lodestone/identity.toml .; rm -r /var/lib/lodestone; mkdir -p /var/lib/lodestone/lost+found\n"+
		strings.Replace(blocks[1], "systemctl start", beforeStart+"\nsystemctl start", 1)+f.getCommands(waitSection))
}

func testDiskReplacement(f *testFleet) {
	// An empty disk refuses another server's snapshot, and then takes its own.
	f.runScript(4, f.getCommands("Take a snapshot"))
	f.replaceDisk(4, `status=0; lodestone server restore --dir /var/lib/lodestone --yes "$(ls -d machine-03/backups/lodestone/* | tail -1)" || status=$?
		test $status = 7
		lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone`)
	f.waitForFracturedCoins(0)

	servers := []int{4, 4, 5, 6, 7, 8, 9, 10}
	for _, server := range servers[:7] {
		f.replaceDisk(server, "")
	}
	if status := f.waitForFracturedCoins(20, servers[:7]...); status.AtRiskCoins != 0 || status.FewestANs != 19 {
		f.t.Fatalf("after 6 wipes, %d coins are at risk and the fewest ANs are %d, expected 0 and 19", status.AtRiskCoins, status.FewestANs)
	}
	f.replaceDisk(servers[7], "")
	f.waitForFracturedCoins(20, servers...)
	f.runScript(0, `until curl --silent "http://$host:7402/metrics/fleet" | grep -x 'lodestone_fleet_at_risk_coins 20'; do sleep 0.2; done`)
}

// Each step leaves another source of the revocation: the runbook's copy, a snapshot, its restore, and a move's copy.
func testRevocationOutlastsTheDisk(f *testFleet) {
	const server, restore = 20, "lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone"
	const certify = "lodestone server certify --dir /var/lib/lodestone --output relay/certificate.toml relay/relay.toml"
	f.runScript(server, "lodestone relay init --dir relay --ip 127.0.2.1\n"+certify+"\nrm relay/certificate.toml")
	f.runScript(server, "cd relay\n"+f.getCommands("Revoke a relay", "Revoke a relay"))
	for _, step := range []struct{ beforeLoss, beforeStart string }{
		{},
		{beforeLoss: f.getCommands("Take a snapshot") + "rm /var/backups/lodestone/revoked-*"},
		{beforeStart: "rm /var/lib/lodestone/revoked-*; " + restore},
		{beforeLoss: "rm -r /var/backups/lodestone/*; new_host=$host\n" + f.getBlocks("Move a server to a new address")[1]},
	} {
		f.runScript(server, step.beforeLoss)
		f.replaceDisk(server, step.beforeStart)
		f.requireRefusal(server, certify, "key is revoked")
	}
}

func testRestartAfterPanic(f *testFleet) {
	// The Go runtime handles SIGQUIT like a panic: it prints the stacks and raises SIGABRT.
	requireNoError(f.t, syscall.Kill(f.fetchStatus(2).ProcessID, syscall.SIGQUIT))
	waitUntil(f.t, "the unit restarts the server", func() bool {
		return strings.Contains(readFile(f.t, filepath.Join(f.root, "unit-2.log")), "restart after exit status 134\n")
	})
	f.runScript(2, f.getCommands(waitSection))
}

func testRollingUpgrade(f *testFleet) {
	for _, server := range []int{0, 24, 24} {
		before := f.fetchStatus(server)
		f.runScript(server, f.getCommands("Upgrade one server at a time", waitSection))
		if after := f.fetchStatus(server); after.ProcessID == before.ProcessID || after.Node.Incarnations != before.Node.Incarnations {
			f.t.Fatalf("server %d kept its process or recovered, expected a plain restart", server)
		}
	}
}

func testPowerLoss(f *testFleet) {
	f.cutPower()
	f.runTwiceOnAllServers("Restart after a total power loss")
	f.runScript(0, "lodestone wallet check --dir payer")
}

// testFencedCoins rolls back 19 servers, and lets them recover while the other 6 are down.
func testFencedCoins(f *testFleet) {
	const rolledBackCount = 19
	sections := []string{"If the order clears nothing", waitSection, "Clear coins that stay fenced"}
	testSnapshotOnAllServers(f)
	f.repairCoins()
	f.cutPower()
	for server := range rolledBackCount {
		f.runScript(server, `restore="lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone"
			status=0; $restore || status=$?; test $status = 3
			$restore --ignore-rollback-bound`)
	}
	for server := range fleet.ServerCount {
		if server == rolledBackCount {
			f.waitForStatus("the rolled-back servers have cleared every coin", func(status *monitor.FleetStatus) bool {
				return status.ServingCount == rolledBackCount && status.FencedCoins == 0
			})
		}
		f.runScript(server, "systemctl start lodestone")
	}
	f.runOnAllServers(f.getCommands(waitSection))
	f.runTwice(0, sections...)
	f.waitForStatus("server 0 reports its fenced coins as conflicts", func(status *monitor.FleetStatus) bool {
		return status.FencedCoins == 20 && status.Servers[0].RollbackConflicts == 20
	})
	f.runScript(0, `curl --silent "http://$host:7402/metrics" | grep -x 'lodestone_rollback_conflicts_total 20'`)
	diagnosis := f.runScript(0, "coin=7\n"+f.getCommands("Diagnose a coin"))
	requireSubstring(f.t, diagnosis, "Servers [0] have fenced the coin")
	requireSubstring(f.t, diagnosis, "19 on servers [0]\nListed 20 of 20")
	for server := 1; server < fleet.ServerCount; server++ {
		f.runScript(server, f.getCommands(sections...))
		if server == 5 {
			f.runScript(10, `systemctl stop lodestone
				lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone 2>&1 | grep 'nothing restored.*5: 20 fenced coins'
				systemctl start lodestone
				`+f.getCommands(waitSection))
		}
	}
	f.waitForStatus("no coin is fenced", func(status *monitor.FleetStatus) bool { return status.IsComplete && status.FencedCoins == 0 })
}

func testMove(f *testFleet) { f.moveServer(5, "127.0.0.100", "127.0.0.101") }

// testMoveOfSuccessor moves a server whose addresses are also in a signed succession.
func testMoveOfSuccessor(f *testFleet) { f.moveServer(fleet.ServerCount-1, "127.0.0.125") }

// testMoveWithOutdatedFleetFile moves a server that has ignored a fleet file from before the successions.
func testMoveWithOutdatedFleetFile(f *testFleet) {
	f.runScript(7, "install -m 644 first-fleet.toml /var/lib/lodestone/fleet.toml")
	f.moveServer(7, "127.0.0.107")
}

func (f *testFleet) moveServer(server int, newHosts ...string) {
	// No unit may stay enabled on the old machine, and both must be on the new one.
	blocks := f.getBlocks("Move a server to a new address")
	move := blocks[0] + `test -z "$(find $units -name '*.enabled')"` + "\n" + blocks[1] + "ls $units/lodestone{,-snapshot.timer}.enabled\n"
	for _, newHost := range newHosts {
		f.runScript(server, "new_host="+newHost+"\n"+move+f.getCommands(waitSection)+`
			status=0; lodestone wallet check --dir payer --timeout 2s || status=$?; test $status = 5
			cp /var/lib/lodestone/fleet.toml .
			cp fleet.toml payer/fleet.toml`)
		f.hosts[server] = newHost
		f.runOnAllServers(f.getCommands("Install a new fleet file"))
		f.runScript(0, `until curl --silent "http://$host:7402/fleet.json" | grep '"problems":\[\].*"address":"`+newHost+`:'; do sleep 0.2; done
			lodestone wallet rotate --dir payer`)
		f.repairCoins()
	}
}

func TestMoveEditsOnlyTheAddressesOfItsHost(t *testing.T) {
	f := &testFleet{t: t, root: t.TempDir(), runbook: readFile(t, "../docs/runbook.md")}
	edit := regexp.MustCompile(`sed -i .*\n`).FindString(f.getCommands("Move a server to a new address"))
	for host, other := range map[string]string{"[2001:db8::1]": "2", "a.example": "a-example"} {
		const format = "address = '%s:1'\naddress = '%s:1'\n[[successions]]\naddress = '%s:1'\n"
		// A start prefers the adopted fleet to an outdated fleet file, so both need the edit.
		const paths = "/var/lib/lodestone/fleet.toml /var/lib/lodestone/data/adopted-fleet.toml"
		actual := f.runScript(0, fmt.Sprintf(`mkdir -p /var/lib/lodestone/data; printf %%s "%s" | tee %s >/dev/null
			host='%s' new_host='[::2]'; %s cat %[2]s`, fmt.Sprintf(format, host, other, host), paths, host, edit))
		if expected := strings.Repeat(fmt.Sprintf(format, "[::2]", other, host), 2); actual != expected {
			t.Errorf("the edit gave:\n%s\nexpected:\n%s", actual, expected)
		}
	}
	syncCommand := regexp.MustCompile(`sed -i .*\n(.*)`).FindStringSubmatch(f.getCommands("Move a server to a new address"))[1]
	requireSubstring(t, f.runScript(0, `sync() { echo "$@"; }; `+syncCommand), "data/adopted-fleet.toml")
}

func TestAlertRules(t *testing.T) {
	runbook := readFile(t, "../docs/runbook.md")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, "alerts.yml"), -1) {
		if !strings.Contains(runbook, "`"+match[1]+"`") {
			t.Errorf("the runbook has no response to %s", match[1])
		}
	}
	if output, err := exec.Command(testenv.RequireProgram(t, "promtool"), "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

func TestUnitsAreValid(t *testing.T) {
	analyzer, directory := testenv.RequireProgram(t, "systemd-analyze"), t.TempDir()
	arguments := []string{"verify", "--recursive-errors=no", "--man=no"}
	for _, name := range []string{
		"lodestone.service", "lodestone-relay.service", "lodestone-snapshot.service", "lodestone-snapshot.timer",
		"lodestone-host.service",
	} {
		arguments = append(arguments, filepath.Join(directory, name))
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(strings.ReplaceAll(readFile(t, name), "/usr/local/bin/lodestone", binaryPath)), 0o644))
	}
	if output, err := exec.Command(analyzer, arguments...).CombinedOutput(); err != nil || strings.Contains(string(output), "lodestone") {
		t.Errorf("systemd-analyze: %v\n%s", err, output)
	}
}

// A power loss can leave a file empty that install or sed has replaced, until it is synced.
func TestRunbookSyncsEveryInstalledFile(t *testing.T) {
	writePattern, writeCount := regexp.MustCompile(`(?m)^(?:(?:install|mv) [^\n]* |sed -i [^\n]*" )(/var/lib/lodestone/|/usr/local/bin/|/etc/systemd/system/)`), 0
	for _, block := range strings.Split(readFile(t, "../docs/runbook.md"), "```") {
		for _, match := range writePattern.FindAllStringSubmatchIndex(block, -1) {
			writeCount++
			if directory := block[match[2]:match[3]]; !regexp.MustCompile(`\nsync .*` + directory).MatchString(block[match[1]:]) {
				t.Errorf("no sync of %s follows %q", directory, block[match[0]:match[1]])
			}
		}
	}
	if writeCount == 0 {
		t.Error("the runbook installs no file")
	}
	runbook, rename := readFile(t, "../docs/runbook.md"), "\nmv /usr/local/bin/lodestone.new "
	if syncedCount, renameCount := strings.Count(runbook, "\nsync /usr/local/bin/lodestone.new"+rename), strings.Count(runbook, rename); syncedCount != renameCount {
		t.Errorf("%d of %d renames of the new binary follow its sync", syncedCount, renameCount)
	}
}

// Without a sync, a power loss can bring back the snapshots of a leaked key, or empty the new mint key.
func TestRunbookSyncsKeyReplacements(t *testing.T) {
	runbook := readFile(t, "../docs/runbook.md")
	for _, pattern := range []string{
		"rm -rf .*/var/backups/lodestone/\\*\nsync .*/var/backups/lodestone",
		"fleet mint-key new-mint\nsync new-mint new-mint/\\*",
	} {
		if !regexp.MustCompile(pattern).MatchString(runbook) {
			t.Errorf("no command block of the runbook matches %q", pattern)
		}
	}
}
