package walletstore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/vfs"
)

// blockingLogFS delays each write of the commit log while isBlocking, until unblocked is closed.
type blockingLogFS struct {
	vfs.FS
	isBlocking atomic.Bool
	unblocked  chan struct{}
}

type blockingLogFile struct {
	vfs.File
	fileSystem *blockingLogFS
}

func (f *blockingLogFS) OpenVolatile(path string) (vfs.File, error) {
	file, err := f.FS.OpenVolatile(path)
	return blockingLogFile{file, f}, err
}

func (f blockingLogFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.isBlocking.Load() {
		<-f.fileSystem.unblocked
	}
	return f.File.WriteAt(data, offset)
}

func TestOperationIsFoundOnceAnotherRefersToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := buildConfig(t)
		fileSystem := &blockingLogFS{FS: config.FS, unblocked: make(chan struct{})}
		config.FS = fileSystem
		store, receive := createStore(t, config), buildStart(KindReceive, "order", buildVersion(1, 1))
		receive.Started.Repayment = &operation.Repayment{}
		requireSuccess(t, commitChange(store, receive))

		settlement := buildStart(KindSend, "", buildVersion(2, 1))
		settlement.ID, settlement.Settlement = receive.Started.ID, operation.RepaymentChange
		fileSystem.isBlocking.Store(true)
		store.Commit([]operation.Change{settlement}, func(error) {})
		synctest.Wait()
		go func() {
			synctest.Wait()
			close(fileSystem.unblocked)
		}()
		settled, err := store.FindOperation(settlement.ID)
		if err != nil || settled.IsUnsettled() {
			t.Fatalf("the receive is %+v with error %v, expected it settled before its commit ends", settled, err)
		}
		if send, err := store.FindOperation(settled.Repayment.LinkedID); send == nil {
			t.Errorf("the change of the receive is missing, with error %v", err)
		}
		<-fileSystem.unblocked
	})
}
