package deploy_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/lodestone/internal/testenv"
)

const (
	upgradeSection = "Upgrade all servers together"
	revertSection  = "Revert an upgrade"
)

// buildRelease builds the release with version from the Git history.
func buildRelease(t *testing.T, version string) release {
	directory := testenv.BuildRelease(t, "..", version)
	return release{filepath.Join(directory, "lodestone"), filepath.Join(directory, "deploy")}
}

// savePayment makes the new wallet payee save 2 coins of the wallet payer.
func (f *testFleet) savePayment(payee string) {
	f.t.Helper()
	f.runScript(0, fmt.Sprintf(`lodestone wallet init --dir %[1]s --fleet fleet.toml
		lodestone wallet send 2 --dir payer --out %[1]s.payment --yes; lodestone wallet receive %[1]s.payment --dir %[1]s`, payee))
}

// requirePayments requires that each of payees owns its 2 coins on all 25 servers.
func (f *testFleet) requirePayments(payees ...string) {
	f.t.Helper()
	for _, payee := range payees {
		f.runScript(0, fmt.Sprintf(`lodestone wallet repair --dir %[1]s; lodestone wallet check --dir %[1]s
			lodestone wallet rotate --dir %[1]s | grep -w '2 of 2'`, payee))
	}
}

// runUpgradeCommands runs commands from the current archive, and calls saveLastPayment when every operator has reached the stop.
func (f *testFleet) runUpgradeCommands(commands string, saveLastPayment func()) {
	f.t.Helper()
	f.unpackRelease(getCurrentRelease())
	beforeStop, afterStop, _ := strings.Cut(commands, "systemctl stop lodestone\n")
	f.runOnAllServers(beforeStop + `declare -p snapshot >variables-$server`)
	saveLastPayment()
	f.runOnAllServers(". ./variables-$server; systemctl stop lodestone\n" + afterStop)
}

// upgradeAllServers runs the upgrade twice, the first time with saveLastPayment.
func (f *testFleet) upgradeAllServers(saveLastPayment func()) {
	f.t.Helper()
	f.runUpgradeCommands(f.getCommands(upgradeSection), saveLastPayment)
	f.runOnAllServers(f.getCommands(upgradeSection))
	f.runOnAllServers(f.getCommands(waitSection) + "cmp lodestone /usr/local/bin/lodestone")
}

// revertAllServers runs commands from the archive of old.
func (f *testFleet) revertAllServers(old release, commands string) {
	f.t.Helper()
	f.unpackRelease(old)
	f.runOnAllServers(commands)
	f.runOnAllServers(f.getCommands(waitSection) + "cmp lodestone /usr/local/bin/lodestone")
}

// The name of an upgrade's copy is a digest of the installed binary, and a revert runs that binary.
func TestInterruptedInstallKeepsTheInstalledBinary(t *testing.T) {
	f := &testFleet{t: t, root: t.TempDir(), runbook: readFile(t, "../docs/runbook.md")}
	f.unpackRelease(getCurrentRelease())
	for _, section := range []string{upgradeSection, revertSection, "Upgrade one server at a time"} {
		commands := strings.Join(regexp.MustCompile(`(?m)^(install|mv) .*/usr/local/bin/.*\n`).FindAllString(f.getCommands(section), -1), "")
		actual := f.runScript(0, fmt.Sprintf(`mkdir -p /usr/local/bin; echo installed >/usr/local/bin/lodestone
			set +e; (set -e; ulimit -f 1; trap '' XFSZ; %[1]s); status=$?; set -e; test $status != 0
			head -c 10 /usr/local/bin/lodestone
			%[1]s cmp lodestone /usr/local/bin/lodestone`, commands))
		if actual != "installed\n" {
			t.Errorf("after a failed write in %q, the binary starts with %q, expected the installed one", section, actual)
		}
	}
}

func TestRevertedUpgradeKeepsEveryPayment(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"v0.1.0", "v0.2.0", "v0.5.0"} {
		t.Run(version, func(t *testing.T) {
			runInParallel(t)
			old := buildRelease(t, version)
			f := setUpFleet(t, old)
			f.upgradeAllServers(func() { f.savePayment("first") })
			f.revertAllServers(old, f.getCommands(revertSection))
			f.requirePayments("first")

			// Neither a repeated revert nor a second attempt may use the first attempt's copy.
			f.revertAllServers(old, f.getCommands(revertSection))
			f.upgradeAllServers(func() { f.savePayment("second") })
			f.revertAllServers(old, f.getCommands(revertSection))
			f.requirePayments("first", "second")

			f.upgradeAllServers(func() { f.savePayment("third") })
			if version == "v0.1.0" { // The conversion of its wallets begins a restore.
				f.runScript(0, "for name in first second third; do lodestone wallet resume --dir $name; done")
			}
			f.requirePayments("first", "second", "third")
		})
	}
}

func TestRevertBeforeTheFirstStartKeepsEveryPayment(t *testing.T) {
	runInParallel(t)
	old := buildRelease(t, "v0.3.0")
	f := setUpFleet(t, old)
	f.runScript(3, "lodestone server snapshot --dir /var/lib/lodestone /var/backups/lodestone/early")
	// The new release fails to start, so the restore undoes nothing.
	f.runUpgradeCommands(strings.Replace(f.getCommands(upgradeSection), "systemctl start lodestone\n", "", 1), func() { f.savePayment("first") })
	f.revertAllServers(old, f.getCommands(revertSection))
	f.requirePayments("first")

	// The old release replaces the log, which a remaining file log-end would then call truncated.
	f.runScript(3, `systemctl stop lodestone
		lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone/early
		systemctl start lodestone
		`+f.getCommands(waitSection))
	f.upgradeAllServers(func() { f.savePayment("second") })
	f.requirePayments("first", "second")
}

// requireNoQuorum requires that command exits with 3 on server 0, and prints expected.
func (f *testFleet) requireNoQuorum(command, expected string) {
	f.t.Helper()
	requireSubstring(f.t, f.runScript(0, "status=0; "+command+" 2>&1 || status=$?; test $status = 3"), expected)
}

// requireLogLine starts command on server 0 with its output in command.log, and ends it once file contains expected.
func (f *testFleet) requireLogLine(command, file, expected string) {
	f.t.Helper()
	f.runScript(0, fmt.Sprintf(`%s >command.log 2>&1 & trap "kill $!; wait" EXIT
		until grep -F '%s' %s; do sleep 0.1; done`, command, expected, file))
}

// The fixes and the relayed batches of v0.5.0 have other encodings.
func TestProgramsOfTheLatestReleaseNameTheWireVersion(t *testing.T) {
	runInParallel(t)
	old, current := buildRelease(t, "v0.5.0"), getCurrentRelease()
	f := setUpFleet(t, old)
	f.runScript(0, current.binaryPath+` wallet init --dir new --fleet fleet.toml
		lodestone wallet init --dir old --fleet fleet.toml
		for name in new old; do lodestone wallet send 2 --dir payer --out $name.payment --yes; done
		lodestone relay init --dir relay --ip 127.0.2.1 --port 7400; cp fleet.toml relay/
		lodestone server certify --dir /var/lib/lodestone --output relay/relay-certificate.toml relay/relay.toml`)
	const receive, runRelay = " wallet receive %[1]s.payment --dir %[1]s --timeout 10s", " relay run --dir relay"
	f.requireNoQuorum(current.binaryPath+fmt.Sprintf(receive, "new"), "use wire version 4 and this wallet uses version 5")
	f.requireLogLine(current.binaryPath+runRelay, "command.log", "a server uses another wire version")

	f.upgradeAllServers(func() {})
	f.requireNoQuorum(old.binaryPath+fmt.Sprintf(receive, "old"), "use wire version 5 and this wallet uses version 4")
	f.requireLogLine(old.binaryPath+runRelay, "unit-0.log", "a relay uses another wire version")
	f.runScript(0, "for name in new old; do lodestone wallet resume --dir $name; done")
	f.requirePayments("new", "old")
}
