package walletcmd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOutputSucceedsInAnUnreadableDirectory(t *testing.T) {
	directory := t.TempDir()
	// Without capabilities, root obeys file modes. They belong to the thread, which ends with the test because it stays locked.
	runtime.LockOSThread()
	var noCapabilities [2]unix.CapUserData
	if err := errors.Join(os.Chmod(directory, 0o300), unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0])); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = os.Chmod(directory, 0o700) }()
	if _, err := os.ReadDir(directory); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("reading a directory of mode 0300 gives error %v, expected ErrPermission", err)
	}
	if err := writeOutput(filepath.Join(directory, "payment.txt"), []byte("payment")); err != nil {
		t.Errorf("error is %v, expected nil", err)
	}
}
