package daemon

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

var garbage []byte

func TestAdviceLeavesTheHeapUntouchedAfterACollection(t *testing.T) {
	const childVariable = "LODESTONE_TEST_ADVISES_HEAP"
	if os.Getenv(childVariable) != "" {
		garbage = make([]byte, 16<<20)
		garbage = nil
		runtime.GC()
		before := readResidentPeak(t)
		adviseHugePages(hugePageHeapSize)
		if growth := readResidentPeak(t) - before; growth > hugePageHeapSize/2 {
			t.Errorf("the peak memory grew by %d bytes, expected at most %d", growth, hugePageHeapSize/2)
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("the child process failed with %v: %s", err, output)
	}
}

// readResidentPeak returns the peak resident memory of the process in bytes.
func readResidentPeak(t *testing.T) int {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int(usage.Maxrss) << 10
}
