package deploy_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/monitor"
)

var fingerprintPattern = regexp.MustCompile(`Fingerprint: (\w+)`)

// runSuccession follows the section heading on the machine of server, and then signs and enacts its proposal.
func (f *testFleet) runSuccession(server int, heading string) {
	f.t.Helper()
	output := f.runScript(server, "rm -f proposal.toml successor.toml signature-*.toml; index=$server\n"+
		copyOperatorKey+f.getCommands(heading, heading))
	sign := formatFingerprint(output) + f.getCommands("Sign a proposal", "Sign a proposal")
	f.runScript(0, "fingerprint=00; set +e; (set -e; "+f.getCommands("Sign a proposal")+"); status=$?; set -e; test $status = 7; test ! -e signature-$host.toml")
	for signer := range fleet.SignatureThreshold {
		if signer == fleet.SignatureThreshold-1 {
			f.runScript(0, "lodestone fleet amend --output successor.toml signature-*.toml 2>&1 | grep 'of 18 servers'; test ! -e successor.toml")
		}
		f.runScript(signer, sign)
	}
	f.enactProposal(server)
}

// enactProposal waits until all servers but exceptedServer have adopted the signed proposal.
func (f *testFleet) enactProposal(exceptedServer int) {
	f.t.Helper()
	// The working directory's copy predates a move of server 1.
	f.runScript(0, "sed -i s/"+f.hosts[1]+":/former.example:/ fleet.toml")
	f.runTwice(0, "Enact a proposal")
	f.runScript(0, "test $(grep -c former.example successor.toml) = 0")
	f.runScript(0, "cp successor.toml fleet.toml")
	var err error
	f.Description, err = fleet.Load(f.GetFleetPath())
	requireNoError(f.t, err)
	f.waitForStatus("the other servers have adopted the succession", func(status *monitor.FleetStatus) bool {
		return !slices.ContainsFunc(status.Servers, func(summary monitor.ServerSummary) bool {
			return summary.Server != exceptedServer && summary.FleetSequence != f.Description.GetSequence()
		})
	})
}

func (f *testFleet) startSuccessor(server int) {
	f.t.Helper()
	f.runTwice(server, "Start", waitSection)
	f.waitForFracturedCoins(20, server)
}

// testDeparture loses server 24 for good while a power loss has left every coin fenced.
func testDeparture(f *testFleet) {
	const departed = fleet.ServerCount - 1
	f.runScript(0, "cp fleet.toml first-fleet.toml")
	for server := 12; server < fleet.ServerCount; server++ {
		f.runScript(server, "systemctl stop lodestone")
	}
	f.runScript(0, "status=0; lodestone wallet rotate --dir payer --timeout 1s || status=$?; test $status = 3")
	f.cutPower()
	for server := range departed {
		f.runScript(server, "systemctl start lodestone")
	}
	f.waitForStatus("24 servers serve with fenced coins", func(status *monitor.FleetStatus) bool {
		return status.ServingCount == departed && status.FencedCoins == 20
	})
	f.hosts[departed] = "127.0.0.124"
	f.runScript(departed, "rm -r /var/lib/lodestone /var/backups/lodestone; mv $operator_directory departed\n"+
		f.getCommandsOfNewOperator())
	f.runSuccession(departed, "An operator leaves")
	f.requireRefusal(0, "operator_directory=departed\n"+f.proposeMintKey("after-departure"), "belongs to no operator")
	f.runTwice(departed, "Start", waitSection)
	f.waitForStatus("no coin is fenced", func(status *monitor.FleetStatus) bool { return status.IsComplete && status.FencedCoins == 0 })
	f.runScript(0, "lodestone wallet resume --dir payer; cmp fleet.toml payer/fleet.toml")
}

func testLeakedServerKey(f *testFleet) {
	const server = 23
	f.runScript(server, "mkdir leaked; cp /var/lib/lodestone/identity.toml leaked/; cp fleet.toml earlier-fleet.toml")
	f.runSuccession(server, "A server key has leaked")
	f.startSuccessor(server)
	f.runScript(server, f.getCommands("Take a snapshot"))
	f.runScript(server, "index=$server; cp earlier-fleet.toml fleet.toml\n"+copyOperatorKey+
		f.getCommands("A server key has leaked")+
		"\ncp successor.toml fleet.toml; ls /var/lib/lodestone/data /var/backups/lodestone/*/manifest")
	f.runTwice(server, "Start", waitSection)
	f.runScript(server, "lodestone server run --dir leaked --fleet fleet.toml 2>&1 | grep 'belongs to no server.*at sequence 2'")
}

func testLeakedMintKey(f *testFleet) {
	f.runScript(0, "lodestone wallet init --dir thief --fleet fleet.toml")
	f.runSuccession(0, "The mint key has leaked")
	f.runScript(0, `lodestone mint 1 --key mint/mint-key.toml --dir thief --yes 2>&1 | grep 'is not the mint key'
		lodestone mint 3 --key new-mint/mint-key.toml --dir payer --yes
		curl --silent "http://$host:7402/metrics" | grep -x 'lodestone_mint_votes_total 3'`)
}

// proposeMintKey writes a proposal to the new directory name, and returns the commands that sign it.
func (f *testFleet) proposeMintKey(name string) string {
	output := f.runScript(0, fmt.Sprintf(`lodestone fleet mint-key %[1]s; cp fleet.toml %[1]s
		lodestone fleet propose --mint-public %[1]s/mint-public.toml --output %[1]s/proposal.toml`, name))
	return formatFingerprint(output) + "operator_directory=../$operator_directory; cd " + name + "\n" +
		f.getCommands("Sign a proposal")
}

// formatFingerprint returns the command that sets $fingerprint to the one in output.
func formatFingerprint(output string) string {
	return "fingerprint=" + fingerprintPattern.FindStringSubmatch(output)[1] + "\n"
}

// requireRefusal requires that script exits with 7, and prints expected.
func (f *testFleet) requireRefusal(server int, script, expected string) {
	f.t.Helper()
	requireSubstring(f.t, f.runScript(server, "set +e; (set -e; "+script+") 2>&1; test $? = 7"), expected)
}

func testLostOperatorKey(f *testFleet) {
	const server = 21
	before := f.fetchStatus(server)
	f.runSuccession(server, "An operator key is lost or has leaked")
	sign := f.proposeMintKey("after-loss")
	f.requireRefusal(server, sign, "belongs to no operator")
	f.runScript(server, "operator_directory=new-operator\n"+sign)
	if after := f.fetchStatus(server); after.ProcessID != before.ProcessID || after.Node.Epoch != before.Node.Epoch {
		f.t.Fatalf("server %d has another process or epoch, expected it to keep running", server)
	}
}

func testSecondProposal(f *testFleet) {
	signFirst, signSecond := f.proposeMintKey("first"), f.proposeMintKey("second")
	f.runScript(20, signFirst)
	f.requireRefusal(20, signSecond, "this key has signed")
	f.runScript(20, signFirst)
}

func TestRegistrationOfOperatorKeys(t *testing.T) {
	runInParallel(t)
	f := setUpFleetWithKeys(t, getCurrentRelease(), false)
	blocks := f.getBlocks("Register operator keys")
	f.requireRefusal(0, "lodestone fleet propose --mint-public mint/mint-public.toml --output proposal.toml",
		"fleet register")
	f.runOnAllServers(`mkdir -p operators
		cp $operator_directory/operator-public.toml operators/$(printf %02d $server).toml`)
	sign := formatFingerprint(f.runScript(0, blocks[0]+blocks[0])) + copyOperatorKey + blocks[1]
	// This proposal gives server 0 a key that is not its operator's.
	output := f.runScript(0, `mkdir rival; cp -r fleet.toml operators rival; cd rival
		lodestone fleet operator-key key; cp key/operator-public.toml operators/00.toml`+"\n"+blocks[0])
	signRival := formatFingerprint(output) + "cd rival; operator_directory=../$operator_directory\n" +
		copyOperatorKey + blocks[1]
	f.requireRefusal(0, signRival, "does not give server 0 the key")
	f.requireRefusal(0, strings.Replace(signRival, "--operator-public operator-public.toml", "", 1),
		"does not give server 0 the key")
	f.checkSecondRegistration(sign, signRival)
	for signer := range fleet.SignatureThreshold - 1 {
		f.runScript(signer, sign)
	}
	f.enactProposal(-1)
	f.requireRefusal(1, signRival, "no server's identity signs")
	f.runScript(0, "lodestone wallet rotate --dir payer; cmp fleet.toml payer/fleet.toml")
	f.runSuccession(0, "The mint key has leaked")
	f.runScript(0, "lodestone mint 3 --key new-mint/mint-key.toml --dir payer --yes")
}

// checkSecondRegistration asks a server for a second signature after a disk's replacement:
// with the runbook's copy of the first, with a snapshot's, and after a move.
func (f *testFleet) checkSecondRegistration(signFirst, signSecond string) {
	const server = 20
	f.runScript(server, signFirst)
	f.runScript(server, f.getCommands("Take a snapshot"))
	for _, step := range []struct{ beforeLoss, beforeStart string }{
		{},
		{beforeStart: "rm /var/lib/lodestone/signed-*; lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone"},
		{beforeLoss: "rm -r /var/backups/lodestone/*; new_host=$host\n" + f.getBlocks("Move a server to a new address")[1]},
	} {
		f.runScript(server, step.beforeLoss)
		f.replaceDisk(server, step.beforeStart)
		f.requireRefusal(server, signSecond, "this key has signed")
	}
	f.runScript(server, signFirst)
}

// testOutdatedFleetFiles restarts all servers on a fleet file from before the successions.
func testOutdatedFleetFiles(f *testFleet) {
	f.cutPower()
	// The two successors are not in that file, and stay down so that they teach nobody.
	const predecessorCount = fleet.ServerCount - 2
	for server := range predecessorCount {
		f.runScript(server, "cp first-fleet.toml /var/lib/lodestone/fleet.toml; systemctl start lodestone")
	}
	f.runScript(0, f.getCommands(waitSection))
	if sequence := f.fetchStatus(0).FleetSequence; sequence != 3 {
		f.t.Fatalf("server 0 serves at sequence %d, expected 3", sequence)
	}
	f.runScript(predecessorCount, "cp first-fleet.toml /var/lib/lodestone/fleet.toml")
	f.runOnAllServers("systemctl start lodestone")
	f.runOnAllServers(f.getCommands(waitSection))
}

func testRestoreFromBeforeSuccessions(f *testFleet) {
	f.runScript(22, "systemctl stop lodestone; rm /var/lib/lodestone/data/adopted-fleet.toml; cp first-fleet.toml /var/lib/lodestone/fleet.toml\n"+f.getCommands("Restore a snapshot", waitSection))
	for server := range fleet.ServerCount {
		if text := readFile(f.t, filepath.Join(f.root, fmt.Sprintf("server-%02d", server), "fleet.toml")); !strings.Contains(text, "sequence = 3") {
			f.t.Errorf("server %d has not stored succession 3", server)
		}
	}
}
