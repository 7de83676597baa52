package treefile

import (
	"errors"
	"maps"
	"testing"

	"example.com/lodestone/internal/vfs/memfs"
)

func TestFailedErasureFailsOnlyLaterCommits(t *testing.T) {
	fileSystem, file := createFile(t)
	putValue := func(value string) error {
		return file.Update(func(rows *Transaction) error { return rows.Put([]byte("a"), []byte(value)) })
	}
	requireSuccess(t, putValue("first"))
	syncCount := 0
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			syncCount++
		} else if syncCount == 2 {
			return errAborted
		}
		return nil
	})
	if err := putValue("durable"); err != nil {
		t.Errorf("error of the durable commit is %v, expected nil", err)
	}
	fileSystem.SetHook(nil)
	if err := putValue("later"); !errors.Is(err, errAborted) {
		t.Errorf("error of the next commit is %v, expected that of the erasure", err)
	}
	fileSystem.Kill()
	if actual, err := viewRows(openFile(t, fileSystem), partitions); err != nil || !maps.Equal(actual, model{"a": "durable"}) {
		t.Errorf("rows %v with error %v, expected the durable commit", actual, err)
	}
}
