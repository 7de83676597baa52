package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/fileowner"
)

// Linux pipes a dump to core_pattern under any RLIMIT_CORE but 1, which a hard limit of 0 forbids.
// The test reads the flag that the kernel checks first, because core_pattern belongs to the machine.
func TestProcessIsNotDumpableUnderAHardCoreLimitOf0(t *testing.T) {
	const variable = "LODESTONE_TEST_DUMPABLE"
	if os.Getenv(variable) != "" {
		printDumpableFlags(t)
		return
	}
	script := `ulimit -c 0; exec "$0" -test.run "^$1\$"`
	for traceback, expected := range map[string]string{"": "dumpable: 1 0 0\n", "crash": "dumpable: 1 1 "} {
		child := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0], t.Name())
		child.Env = append(os.Environ(), variable+"=1", "GOTRACEBACK="+traceback)
		output, err := child.CombinedOutput()
		if !strings.Contains(string(output), expected) {
			t.Errorf("GOTRACEBACK=%s: output %q with error %v, expected %q", traceback, output, err, expected)
		}
	}
}

// printDumpableFlags prints the flag at the start, after abortOnCrash, and after root has become another user.
func printDumpableFlags(t *testing.T) {
	getFlag := func() int {
		flag, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		return flag
	}
	initialFlag := getFlag()
	abortOnCrash()
	guardedFlag := getFlag()
	if os.Geteuid() == 0 {
		if err := (fileowner.Owner{UserID: 65534, GroupID: 65534}).Assume(); err != nil {
			t.Fatal(err)
		}
	}
	fmt.Println("dumpable:", initialFlag, guardedFlag, getFlag())
}
