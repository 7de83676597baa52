//go:build unix

package pgstore

import (
	"os"
	"testing"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/vfs"
)

func TestKilledHolderNoticesTheLossOfItsLastCommit(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, putValue(s, "part-a", "1"))
	fileAtKill, err := os.ReadFile(config.PositionPath)
	requireNoError(t, err)
	requireNoError(t, s.Close())
	requireNoError(t, os.WriteFile(config.PositionPath, fileAtKill, 0o600))
	restoreEarlierCommit(server)
	requireLossTerm(t, acquireStore(t, config), s.term.number)
}

func TestCommitWithoutItsPositionIsNotAcknowledged(t *testing.T) {
	_, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, s.openPosition.Close())
	requireError(t, putValue(s, "part-a", "1"), rowstore.ErrUnavailable)
}

// hungFile blocks each write until release is closed.
type hungFile struct {
	vfs.File
	release chan struct{}
}

func (f hungFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.release
	return f.File.WriteAt(data, offset)
}

func TestStandbyTakesOverWhileAPositionWriteHangs(t *testing.T) {
	server, config := createStore(t)
	config.Lease = MinLease
	s, release, result := acquireStore(t, config), make(chan struct{}), make(chan error)
	s.writerMutex.Lock()
	s.openPosition = hungFile{s.openPosition, release}
	s.writerMutex.Unlock()
	go func() { result <- putValue(s, "part-a", "1") }()
	<-s.Failed()
	acquireStore(t, buildConfig(t, server.GetURL()))
	close(release)
	requireError(t, <-result, rowstore.ErrUnavailable)
}
