// Package fleetscript provides the commands of the testscript files that run lodestone against a local fleet.
// Each function that implements a command documents its arguments.
package fleetscript

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/testenv"
)

type fleetKey struct{}

// NewParams returns the parameters for the scripts in directory. Each script gets its own stopped fleet in "fleet".
// binary is the path of an executable named lodestone.
func NewParams(directory, binary string) testscript.Params {
	return testscript.Params{
		Dir: directory,
		Setup: func(env *testscript.Env) error {
			env.Defer(testenv.WaitForFleetSlot())
			servers, err := localfleet.Create(filepath.Join(env.WorkDir, "fleet"), localfleet.Options{Binary: binary})
			if err != nil {
				return err
			}
			env.Values[fleetKey{}], env.Values[daemonKey{}] = servers, new(daemon)
			env.Defer(func() { _ = servers.Close() })
			env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
			return nil
		},
		Condition: func(condition string) (bool, error) {
			if condition != "root" {
				return false, fmt.Errorf("unknown condition %q", condition)
			}
			return os.Geteuid() == 0, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":                rejectNegation(RequireExitCode),
			"exits-by-sigpipe":     rejectNegation(requireDeathAtOutput),
			"save-id":              rejectNegation(saveID),
			"save-match":           rejectNegation(saveMatch),
			"wait-until":           rejectNegation(waitUntilMatch),
			"servers":              rejectNegation(controlServers),
			"get-status":           rejectNegation(printStatusRoute),
			"wait-for-coin":        rejectNegation(waitForCoin),
			"sign-proposal":        rejectNegation(signProposal),
			"create-wallets":       rejectNegation(createWallets),
			"create-account":       rejectNegation(createAccount),
			"close-gap":            rejectNegation(closeGap),
			"repair-until-healthy": rejectNegation(repairUntilHealthy),
			"start-daemon":         rejectNegation(startDaemon),
			"stop-daemon":          rejectNegation(stopDaemon),
			"call-api":             rejectNegation(requireAPIStatus),
			"call-api-times":       rejectNegation(repeatAPICall),
			"close-hosted-gap":     rejectNegation(closeHostedGap),
			"damage-database":      rejectNegation(damageDatabase),
			"flip-bit":             rejectNegation(flipBit),
		},
	}
}

// rejectNegation adapts command to testscript, where "! COMMAND" would otherwise run as COMMAND.
func rejectNegation(command func(*testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(script *testscript.TestScript, isNegated bool, arguments []string) {
		if isNegated {
			script.Fatalf("this command does not support !")
		}
		command(script, arguments)
	}
}

func runLodestone(script *testscript.TestScript, arguments ...string) (exitCode int) {
	err := script.Exec("lodestone", arguments...)
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitErr.ExitCode()
	}
	script.Check(err)
	return 0
}

// RequireExitCode implements "exits CODE[|CODE...] ARGUMENT...", which runs lodestone. A signal gives the code -1.
func RequireExitCode(script *testscript.TestScript, arguments []string) {
	exitCode := runLodestone(script, arguments[1:]...)
	if !slices.Contains(strings.Split(arguments[0], "|"), strconv.Itoa(exitCode)) {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}

// newCommand returns a lodestone process with the directory and the PATH of script, for what script.Exec cannot do.
func newCommand(script *testscript.TestScript, arguments ...string) *exec.Cmd {
	binaryDirectory := filepath.SplitList(script.Getenv("PATH"))[0]
	command := exec.Command(filepath.Join(binaryDirectory, "lodestone"), arguments...)
	command.Dir = script.MkAbs(".")
	command.Env = []string{"PATH=" + script.Getenv("PATH"), "TMPDIR=" + script.Getenv("TMPDIR")}
	return command
}

// requireDeathAtOutput implements "exits-by-sigpipe ARGUMENT...".
// It runs lodestone with a standard output that has no reader, and requires that its first write kills it.
func requireDeathAtOutput(script *testscript.TestScript, arguments []string) {
	reader, writer, err := os.Pipe()
	script.Check(err)
	defer writer.Close()
	script.Check(reader.Close())
	command := newCommand(script, arguments...)
	command.Stdout, command.Stderr = writer, script.Stderr()
	if err := command.Run(); err == nil || err.Error() != "signal: broken pipe" {
		script.Fatalf("the command ended with %v, expected SIGPIPE", err)
	}
}

// saveID implements "save-id VARIABLE", which stores the first number of the last command's output.
func saveID(script *testscript.TestScript, arguments []string) {
	saveMatch(script, []string{arguments[0], "stdout", `(\d+)`})
}

// saveMatch implements "save-match VARIABLE FILE PATTERN", which stores the first group of the first match.
// FILE may be stdout or stderr.
func saveMatch(script *testscript.TestScript, arguments []string) {
	groups := regexp.MustCompile(arguments[2]).FindStringSubmatch(script.ReadFile(arguments[1]))
	if groups == nil {
		script.Fatalf("%s has no match for %#q", arguments[1], arguments[2])
	}
	script.Setenv(arguments[0], groups[1])
}
