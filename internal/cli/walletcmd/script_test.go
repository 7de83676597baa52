package walletcmd_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/democmd"
	"example.com/lodestone/internal/cli/fleetcmd"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/cli/walletcmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

func buildRoot() *cobra.Command {
	return cli.NewRootCommand(walletcmd.NewCommand(), walletcmd.NewMintCommand(), democmd.NewCommand(),
		servercmd.NewCommand(), fleetcmd.NewCommand())
}

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"lodestone": func() {
			root := buildRoot()
			if point := os.Getenv("KILL_POINT"); point != "" {
				root.SetOut(killingWriter{isAfterOutput: point == "after-output"})
			}
			os.Exit(int(cli.Execute(context.Background(), root, os.Args[1:])))
		},
	})
}

type fleetKey struct{}

// TestScripts runs testdata/*.txtar. Each script has its own stopped fleet in the directory "fleet".
func TestScripts(t *testing.T) {
	binary, err := exec.LookPath("lodestone")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			servers, err := localfleet.Create(env.WorkDir+"/fleet", localfleet.Options{Binary: binary})
			if err == nil {
				env.Values[fleetKey{}] = servers
				env.Defer(func() { _ = servers.Close() })
			}
			return err
		},
		Condition: func(condition string) (bool, error) {
			if condition != "root" {
				return false, fmt.Errorf("unknown condition %q", condition)
			}
			return os.Geteuid() == 0, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": requireExitCode, "save-id": saveID, "servers": controlServers, "repair-until-healthy": repairUntilHealthy,
			"create-account": createAccount, "sign-proposal": signProposal, "close-gap": closeGap,
		},
	})
}

func runLodestone(script *testscript.TestScript, arguments ...string) (exitCode int) {
	err := script.Exec("lodestone", arguments...)
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitErr.ExitCode()
	}
	script.Check(err)
	return 0
}

// requireExitCode implements "exits CODE ARGUMENT...", which runs lodestone.
func requireExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	if exitCode := runLodestone(script, arguments[1:]...); strconv.Itoa(exitCode) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}

// saveID implements "save-id VARIABLE", which stores the first number of the last command's output.
func saveID(script *testscript.TestScript, _ bool, arguments []string) {
	script.Setenv(arguments[0], regexp.MustCompile(`\d+`).FindString(script.ReadFile("stdout")))
}

// repairUntilHealthy implements "repair-until-healthy DIRECTORY". A transfer is saved before the slowest servers have it.
func repairUntilHealthy(script *testscript.TestScript, _ bool, arguments []string) {
	for deadline := time.Now().Add(time.Minute); runLodestone(script, "wallet", "repair", "--dir", arguments[0]) != 0; {
		if time.Now().After(deadline) {
			script.Fatalf("wallet %s is not healthy", arguments[0])
		}
	}
}

// closeGap implements "close-gap DIRECTORY". It rotates the restored coins and acknowledges the gap,
// so that neither is the reason why a later send is refused.
func closeGap(script *testscript.TestScript, _ bool, arguments []string) {
	directory := arguments[0]
	script.Check(script.Exec("lodestone", "wallet", "rotate", "--restored", "--yes", "--dir", directory))
	script.Check(script.Exec("lodestone", "wallet", "gap", "--json", "--dir", directory))
	var gap struct {
		RestoreID string `json:"restore_id"`
	}
	script.Check(json.Unmarshal([]byte(script.ReadFile("stdout")), &gap))
	script.Check(script.Exec("lodestone", "wallet", "acknowledge-gap", gap.RestoreID, "--yes", "--dir", directory))
}

// createAccount implements "create-account HOST_DIRECTORY ID COIN_COUNT".
func createAccount(script *testscript.TestScript, _ bool, arguments []string) {
	coinCount, err := strconv.Atoi(arguments[2])
	script.Check(err)
	host, err := wallet.OpenHost(context.Background(), script.MkAbs(arguments[0]), wallet.Options{})
	script.Check(err)
	defer host.Close()
	w, err := host.CreateWallet(context.Background(), arguments[1])
	script.Check(err)
	minted, err := w.Mint(context.Background(), wallet.MintRequest{KeyPath: script.Value(fleetKey{}).(*localfleet.Fleet).GetMintKeyPath(), Count: coinCount})
	script.Check(errors.Join(err, minted.Err()))
}

// signProposal implements "sign-proposal PROPOSAL FLEET_FILE", which 19 operators do. It sets FINGERPRINT.
func signProposal(script *testscript.TestScript, _ bool, arguments []string) {
	servers := script.Value(fleetKey{}).(*localfleet.Fleet)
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

// controlServers implements "servers start|kill|wipe FIRST-LAST".
func controlServers(script *testscript.TestScript, _ bool, arguments []string) {
	servers := script.Value(fleetKey{}).(*localfleet.Fleet)
	firstText, lastText, _ := strings.Cut(arguments[1], "-")
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	script.Check(errors.Join(firstErr, lastErr))
	var indexes []int
	for index := first; index <= last; index++ {
		indexes = append(indexes, index)
	}
	switch arguments[0] {
	case "start":
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		script.Check(servers.Start(indexes...))
		script.Check(servers.WaitUntilServing(ctx))
	case "kill":
		script.Check(servers.Kill(indexes...))
	case "wipe":
		script.Check(servers.Kill(indexes...))
		for _, index := range indexes {
			script.Check(os.RemoveAll(servers.GetDataDirectory(index)))
		}
	default:
		script.Fatalf("unknown action %q", arguments[0])
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for _, command := range append(walletcmd.NewCommand().Commands(), walletcmd.NewMintCommand(), democmd.NewCommand()) {
		if !strings.Contains(command.Example, "lodestone ") || !strings.Contains(command.Example, " "+command.Name()) {
			t.Errorf("command %s has example %q, expected one that runs it", command.Name(), command.Example)
		}
	}
}
