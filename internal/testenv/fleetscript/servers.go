package fleetscript

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
)

func getFleet(script *testscript.TestScript) *localfleet.Fleet {
	return script.Value(fleetKey{}).(*localfleet.Fleet)
}

// parseServers returns the indexes of "INDEX" or "FIRST-LAST".
func parseServers(script *testscript.TestScript, text string) (indexes []int) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if err := errors.Join(firstErr, lastErr); err != nil || first > last {
		script.Fatalf("servers are %q, expected INDEX or FIRST-LAST", text)
	}
	for index := first; index <= last; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// controlServers implements "servers ACTION SERVERS [DIRECTORY]", where SERVERS is INDEX or FIRST-LAST:
//
//	start           starts them, and waits until all running servers serve
//	launch          starts them, and does not wait
//	stop, kill      ends them with SIGTERM or SIGKILL
//	pause, resume   sends SIGSTOP or SIGCONT
//	power-off       stops them, and removes the runtime directories as a reboot does
//	wipe            kills them, and removes their data
//	snapshot        writes the snapshots DIRECTORY-INDEX
//	revert          replaces the data of stopped servers by copies of those, without "server restore"
func controlServers(script *testscript.TestScript, arguments []string) {
	servers, indexes := getFleet(script), parseServers(script, arguments[1])
	getSnapshotPath := func(index int) string { return script.MkAbs(fmt.Sprint(arguments[2], "-", index)) }
	ctx, cancel := context.WithTimeout(context.Background(), longTimeout)
	defer cancel()
	switch arguments[0] {
	case "start":
		script.Check(servers.Start(indexes...))
		// A server of indexes that has already exited is an error.
		for index := range fleet.ServerCount {
			if servers.IsRunning(index) && !slices.Contains(indexes, index) {
				indexes = append(indexes, index)
			}
		}
		script.Check(servers.WaitUntilServing(ctx, indexes...))
	case "launch":
		script.Check(servers.Start(indexes...))
	case "stop":
		script.Check(servers.Stop(indexes...))
	case "kill":
		script.Check(servers.Kill(indexes...))
	case "pause":
		script.Check(servers.Pause(indexes...))
	case "resume":
		script.Check(servers.Resume(indexes...))
	case "power-off":
		script.Check(servers.Stop(indexes...))
		for _, index := range indexes {
			script.Check(os.RemoveAll(servers.GetRuntimeDirectory(index)))
		}
	case "wipe":
		script.Check(servers.Kill(indexes...))
		for _, index := range indexes {
			script.Check(os.RemoveAll(servers.GetDataDirectory(index)))
		}
	case "snapshot":
		for _, index := range indexes {
			script.Check(servers.Snapshot(ctx, index, getSnapshotPath(index)))
		}
	case "revert":
		for _, index := range indexes {
			script.Check(os.RemoveAll(servers.GetDataDirectory(index)))
			script.Check(script.Exec("cp", "-a", getSnapshotPath(index), servers.GetDataDirectory(index)))
		}
	default:
		script.Fatalf("unknown action %q", arguments[0])
	}
}

// fetchStatusRoute returns the body of path at the status address of server, or the text of the error.
func fetchStatusRoute(script *testscript.TestScript, server int, path string) string {
	address := getFleet(script).Description.Servers[server].StatusAddress
	request, err := http.NewRequest(http.MethodGet, "http://"+address+path, http.NoBody)
	script.Check(err)
	_, body, err := sendRequest(request, 5*time.Second)
	if err != nil {
		return err.Error()
	}
	return body
}

// printStatusRoute implements "get-status SERVER PATH".
func printStatusRoute(script *testscript.TestScript, arguments []string) {
	fmt.Fprint(script.Stdout(), fetchStatusRoute(script, parseServers(script, arguments[0])[0], arguments[1]))
}

// waitForCoin implements "wait-for-coin SERVERS COIN_ID PATTERN", which waits until /coin.json of each server matches.
func waitForCoin(script *testscript.TestScript, arguments []string) {
	for _, server := range parseServers(script, arguments[0]) {
		pollUntilMatch(script, longTimeout, arguments[2], func() string {
			return fmt.Sprintf("server %d: %s", server, fetchStatusRoute(script, server, "/coin.json?id="+arguments[1]))
		})
	}
}

// signProposal implements "sign-proposal PROPOSAL FLEET_FILE", which 19 operators do. It sets FINGERPRINT.
func signProposal(script *testscript.TestScript, arguments []string) {
	servers := getFleet(script)
	proposal, err := fleet.LoadSuccession(script.MkAbs(arguments[0]))
	script.Check(err)
	script.Setenv("FINGERPRINT", proposal.GetFingerprint())
	amendment := []string{"fleet", "amend", "--fleet", servers.GetFleetPath(), "--output", arguments[1]}
	for server := range fleet.SignatureThreshold {
		path := fmt.Sprintf("signature-%d.toml", server)
		script.Check(script.Exec("lodestone", "fleet", "sign", "--fleet", servers.GetFleetPath(), "--output", path,
			"--operator-dir", servers.GetOperatorDirectory(server),
			"--fingerprint", proposal.GetFingerprint(), arguments[0]))
		amendment = append(amendment, path)
	}
	script.Check(script.Exec("lodestone", amendment...))
}
