package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// noteOverload serves an empty vote request at server, as the frontend does while its gate needs admissions.
func (f *repairFleet) noteOverload(server coin.ServerIndex) {
	call, writer := step.NewCall(), f.hosts[server].node.writer
	call.Request.Op, call.Reply.Load.NeedsAdmission = wire.OpVote, true
	call.Session, _ = channel.NewKeyedSession(repairKeyCoin, f.deriveNumber(repairKeyCoin, server), channel.Nonce{}, nil)
	writer.RunStep(func(s *step.Step) { writer.transfers.ServeVote(s, call) })
}

func TestBackgroundQueriesAreLimitedOnlyDuringAnOverload(t *testing.T) {
	t.Parallel()
	const voter, voteCount, phaseDuration = 3, 5 * wire.MaxRequestCoins, 3500 * time.Millisecond
	// The votes are due after 1 s. The limit of 500 coins a second then allows a second full query.
	const expectedDuringOverload = 2 * wire.MaxRequestCoins
	f := newRepairFleet(t, 1)
	queriedCoins := map[coin.ID]bool{}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		if query := parseAs[*wire.Query](data); query != nil && from == voter && to == 0 {
			for _, id := range query.Coins {
				queriedCoins[id] = true
			}
		}
		return false
	}
	for id := range coin.ID(voteCount) {
		f.castVote(voter, 1+id)
	}
	for _, isOverloaded := range []bool{true, false} {
		for deadline := f.now + phaseDuration; f.now < deadline; f.now += TickInterval {
			if isOverloaded {
				f.noteOverload(voter)
			}
			for server := range f.size.All().Members() {
				f.runServer(server, nil)
			}
		}
		if expected := map[bool]int{true: expectedDuringOverload, false: voteCount}[isOverloaded]; len(queriedCoins) != expected {
			t.Errorf("isOverloaded = %t: %d of %d votes have been queried, expected %d", isOverloaded, len(queriedCoins), voteCount, expected)
		}
	}
}
