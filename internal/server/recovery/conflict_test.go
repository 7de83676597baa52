package recovery

import (
	"log/slog"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestConflictsOverUnfencedCoinsAreBounded(t *testing.T) {
	const dissenters quorum.Set = 1
	conflicts := NewConflicts(slog.New(slog.DiscardHandler))
	confirmTwice := func(id coin.ID, isFenced bool) bool {
		conflicts.Confirm(coin.Version{Coin: id}, dissenters, isFenced, 0, 0)
		return conflicts.Confirm(coin.Version{Coin: id}, dissenters, isFenced, time.Second, time.Second)
	}
	for id := range coin.ID(2 * maxConflictCount) {
		confirmTwice(id, false)
	}
	if !confirmTwice(maxConflictCount, true) || len(conflicts.open) != maxConflictCount+1 {
		t.Fatalf("%d conflicts are stored, expected %d and the confirmed one of a fenced coin", len(conflicts.open), maxConflictCount)
	}
	if conflicts.Withdraw(conflicts.latest, dissenters); conflicts.IsOpen() || !confirmTwice(maxConflictCount+1, false) {
		t.Error("expected the conflict to end once its peer agrees, and a new one to be confirmed")
	}
}
