package walletcmd

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestOutputDoesNotReplaceAFileCreatedDuringTheWrite(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "payment.txt")
	err := publishFile(path, nil, func(output io.Writer) error {
		_, err := io.WriteString(output, "first writer")
		return errors.Join(err, writeOutput(path, []byte("second writer")))
	})
	content, readErr := os.ReadFile(path)
	entries, listErr := os.ReadDir(directory)
	if !errors.Is(err, fs.ErrExist) || string(content) != "second writer" || len(entries) != 1 {
		t.Errorf("error %v, content %q (%v), entries %v (%v); expected ErrExist and only the second writer's file", err, content, readErr, entries, listErr)
	}
}

func TestFailedDirectorySyncDoesNotDenyTheFile(t *testing.T) {
	for _, cause := range []error{syscall.EACCES, syscall.EINVAL, syscall.ENOTSUP} {
		if err := explainSyncError("payment.txt", &fs.PathError{Op: "sync", Err: cause}); err != nil {
			t.Errorf("error after %v is %v, expected nil", cause, err)
		}
	}
	if err := explainSyncError("payment.txt", syscall.EIO); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "payment.txt is written") {
		t.Errorf("error is %v, expected one that wraps EIO and says that the file is written", err)
	}
}
