package testenv

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

const namespaceVariable = "LODESTONE_TEST_IN_NAMESPACE"

// buildNamespaceAttributes returns the attributes of a child that is root in its own user, network and mount namespaces.
func buildNamespaceAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
}

// RunInNamespace runs test, the whole body of the top-level test t, in a child
// process with its own network and mount namespaces. The only interface there
// is loopback, so no packet leaves the namespace.
func RunInNamespace(t *testing.T, test func()) {
	t.Helper()
	runInNamespace(t, false, test)
}

// RunFleetInNamespace is RunInNamespace for a test that starts a fleet. It calls WaitForFleetSlot.
func RunFleetInNamespace(t *testing.T, test func()) {
	t.Helper()
	runInNamespace(t, true, test)
}

func runInNamespace(t *testing.T, hasFleet bool, test func()) {
	t.Helper()
	RequireProgram(t, "ip")
	if os.Getenv(namespaceVariable) != "" {
		RunShell(t, "ip link set lo up")
		test()
		return
	}
	t.Parallel()
	if hasFleet {
		t.Cleanup(WaitForFleetSlot())
	}
	var output bytes.Buffer
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=5m", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), namespaceVariable+"=1"), &output, &output
	child.SysProcAttr = buildNamespaceAttributes()
	if err := child.Start(); err != nil {
		skipUnlessCI(t, fmt.Errorf("create namespaces: %w", err))
	}
	err := child.Wait()
	t.Logf("output in the namespace:\n%s", &output)
	switch {
	case err == nil && strings.Contains(output.String(), "--- SKIP: "+t.Name()+" "):
		t.SkipNow()
	case err != nil || !strings.Contains(output.String(), "--- PASS: "+t.Name()+" "):
		t.Fatalf("the test did not pass in the namespace: exit error %v", err)
	}
}

// RunShell runs script, which configures the namespace of RunInNamespace, and returns its output.
func RunShell(t testing.TB, script string) string {
	t.Helper()
	if os.Getenv(namespaceVariable) == "" {
		t.Fatal("RunShell was called outside RunInNamespace")
	}
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}
