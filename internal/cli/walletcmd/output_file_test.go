package walletcmd

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
