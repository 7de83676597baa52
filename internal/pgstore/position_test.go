//go:build unix

package pgstore

import (
	"os"
	"testing"

	"example.com/lodestone/internal/rowstore"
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
