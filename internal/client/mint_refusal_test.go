package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestOnlyServersWithTheWalletsSuccessionsMakeAMintInvalid(t *testing.T) {
	const walletSequence = 1
	for serverSequence, expected := range map[uint8]Outcome{0: OutcomeSaved, 1: OutcomeInvalid, 2: OutcomeInvalid} {
		f := startFakeFleet(t, 1)
		f.client.engine.Config.Fleet.Sequence.Store(walletSequence)
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.FleetSequence = serverSequence; request.Op == wire.OpVote {
				reply.Reports[0] = quorum.Report{}
			}
			return true
		}
		outcome := OutcomePending
		offers := []Offer{{Version: coin.Version{Coin: firstReceivedCoin}, MintSignature: &[64]byte{1}}}
		f.client.Receive(offers, 0, 0, func(results []TransferResult, _ error) { outcome = results[0].Outcome })
		f.runFor(time.Second)
		f.editReply = nil
		if f.runFor(2 * time.Second); outcome != expected {
			t.Errorf("after refusals at sequence %d the outcome is %v, expected %v", serverSequence, outcome, expected)
		}
	}
}

// A server verifies a ballot's signature on arrival, and may adopt a succession before it replies.
func TestFirstReplyWithASuccessionRefusesNoMint(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.client.engine.Config.Fleet.Sequence.Store(1)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if reply.FleetSequence = 1; request.Op == wire.OpVote && f.requestCounts[wire.OpVote][server] == 1 {
			reply.Reports[0] = quorum.Report{}
		}
		return true
	}
	f.client.Receive([]Offer{{Version: coin.Version{Coin: firstReceivedCoin}, MintSignature: &[64]byte{1}}}, 0, 0, func([]TransferResult, error) {})
	f.runFor(time.Second)
	f.requireOwnedCount(2)
}
