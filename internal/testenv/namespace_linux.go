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

const (
	namespaceVariable      = "LODESTONE_TEST_IN_NAMESPACE"
	privateNetworkVariable = "LODESTONE_TEST_IN_PRIVATE_NETWORK"
)

// buildNamespaceAttributes returns the attributes of a child that is root in its own user, network and mount namespaces.
func buildNamespaceAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
}

// RunInPrivateNetwork runs m with a loopback interface of its own, where a reused port gets no datagrams
// from other processes, and returns the exit code. Without namespaces or ip, it runs m in this process.
func RunInPrivateNetwork(m *testing.M) int {
	if _, err := exec.LookPath("ip"); err != nil || os.Getenv(privateNetworkVariable) != "" {
		return m.Run()
	}
	child := exec.Command("sh", append([]string{"-ec", `ip link set lo up; exec "$0" "$@"`}, os.Args...)...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), privateNetworkVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = buildNamespaceAttributes()
	if child.Start() != nil {
		return m.Run()
	}
	_ = child.Wait() // The exit code reports a failure.
	return child.ProcessState.ExitCode()
}

// RunInNamespace runs test, the whole body of the top-level test t, in a child
// process with its own network and mount namespaces. The only interface there
// is loopback, so no packet leaves the namespace.
func RunInNamespace(t *testing.T, test func()) {
	t.Helper()
	RequireProgram(t, "ip")
	if os.Getenv(namespaceVariable) != "" {
		RunShell(t, "ip link set lo up")
		test()
		return
	}
	t.Parallel()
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
