// Package deploy_test runs docs/runbook.md and checks the files of this directory.
package deploy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/testenv"
)

const (
	scriptTimeout = time.Minute
	waitSection   = "Wait until the server serves"
)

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

// runScript runs script on the machine of server, with its paths and ports, and returns the standard output.
func (f *testFleet) runScript(server int, script string) string {
	f.t.Helper()
	execStart := regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(readFile(f.t, "lodestone.service"))[1]
	script = strings.NewReplacer(
		"/var/lib/lodestone", filepath.Join(f.root, fmt.Sprintf("server-%02d", server)), "/usr/local/bin", filepath.Join(f.root, "bin"),
		"7400", strconv.Itoa(f.port), "7402", strconv.Itoa(f.port+2), "-o lodestone -g lodestone", "",
	).Replace("exec_start='" + execStart + "'\n" + readFile(f.t, "testdata/stand-ins.sh") + script)
	ctx, cancel := context.WithTimeout(context.Background(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", script)
	var stderr strings.Builder
	command.Dir, command.Stderr, command.WaitDelay = f.root, &stderr, time.Second
	command.Env = append(os.Environ(), "PATH="+filepath.Join(f.root, "bin")+":"+os.Getenv("PATH"), "GOMAXPROCS=2", "no_proxy=*",
		"server="+strconv.Itoa(server), "host="+f.hosts[server], "new_host=127.0.0.100")
	output, err := command.Output()
	if err != nil {
		f.t.Fatalf("server %d: %v\n%s\n%s%s", server, err, script, output, stderr.String())
	}
	return string(output)
}

func (f *testFleet) runOnAllServers(script string) {
	f.t.Helper()
	for server := range fleet.ServerCount {
		f.runScript(server, script)
	}
}

// setUpFleet follows "Set up a fleet", and mints 20 coins into the wallet payer.
func setUpFleet(t *testing.T) *testFleet {
	f := &testFleet{t: t, root: t.TempDir(), runbook: readFile(t, "../docs/runbook.md")}
	if output, err := exec.Command("go", "build", "-o", f.root, "../cmd/lodestone").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	addresses, err := localfleet.FindFreeAddresses()
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(addresses[0].Address)
	f.port, _ = strconv.Atoi(port)
	for server := range f.hosts {
		f.hosts[server] = fmt.Sprintf("127.0.0.%d", server+1)
	}
	f.runScript(0, "mkdir bin public; cp lodestone bin/")
	f.runOnAllServers(f.getCommands("Generate an identity") + `cp /var/lib/lodestone/server.toml public/$(printf %02d $server).toml`)
	f.runScript(0, f.getCommands("Assemble the fleet file"))
	if f.Fleet, err = localfleet.Open(f.root, localfleet.Options{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	f.runOnAllServers(f.getCommands("Start"))
	f.runOnAllServers(f.getCommands(waitSection))
	f.runScript(0, "lodestone wallet init --dir payer --fleet fleet.toml; lodestone mint 20 --key mint/mint-key.toml --dir payer --yes")
	f.repairCoins()
	return f
}

// repairCoins requires every coin to pass on all 25 servers after a repair.
func (f *testFleet) repairCoins() {
	f.t.Helper()
	f.runScript(0, "lodestone wallet repair --dir payer; lodestone wallet check --dir payer")
}

func (f *testFleet) checkFracturedCoins(server, expected int) {
	f.t.Helper()
	var report struct {
		Servers []struct {
			FracturedCoins int `json:"fractured_coins"`
		}
	}
	if err := json.Unmarshal([]byte(f.runScript(server, "lodestone fleet status --dir /var/lib/lodestone --json")), &report); err != nil {
		f.t.Fatal(err)
	}
	if actual := report.Servers[server].FracturedCoins; actual != expected {
		f.t.Fatalf("server %d has %d fractured coins, expected %d", server, actual, expected)
	}
}

func (f *testFleet) fetchIncarnations(server int) uint32 {
	f.t.Helper()
	report, err := f.FetchReport(f.t.Context(), server)
	if err != nil {
		f.t.Fatal(err)
	}
	return report.Node.Incarnations
}

func TestRunbook(t *testing.T) {
	f := setUpFleet(t)

	t.Log("snapshot and restore")
	f.runScript(3, f.getCommands("Take a snapshot")+"lodestone wallet rotate --dir payer")
	f.runScript(3, f.getCommands("Restore a snapshot", waitSection))
	f.checkFracturedCoins(3, 20)
	f.repairCoins()
	f.checkFracturedCoins(3, 0)

	t.Log("disk replacement")
	blocks := f.getBlocks("Replace a disk")
	f.runScript(4, blocks[0]+"cp /var/lib/lodestone/identity.toml .; rm -r /var/lib/lodestone\n"+blocks[1]+f.getCommands(waitSection))
	f.checkFracturedCoins(4, 20)
	f.repairCoins()

	t.Log("upgrade")
	for _, server := range []int{0, 24} {
		processID, incarnations := f.GetProcessID(server), f.fetchIncarnations(server)
		f.runScript(server, f.getCommands("Upgrade one server at a time", waitSection))
		if f.GetProcessID(server) == processID || f.fetchIncarnations(server) != incarnations {
			t.Fatalf("server %d kept its process or recovered, expected a plain restart", server)
		}
	}

	t.Log("total power loss")
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	f.runOnAllServers(f.getCommands("Restart after a total power loss"))
	f.runOnAllServers(f.getCommands(waitSection))
	f.runScript(0, "lodestone wallet check --dir payer")

	t.Log("move")
	f.runScript(5, f.getCommands("Move a server to a new address", waitSection)+`
		status=0; lodestone wallet check --dir payer --timeout 2s || status=$?; test $status = 5
		cp /var/lib/lodestone/fleet.toml payer/fleet.toml
		lodestone wallet rotate --dir payer`)
	f.repairCoins()
	f.checkFracturedCoins(5, 0)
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
