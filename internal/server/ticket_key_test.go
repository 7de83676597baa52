package server

import (
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestTicketKeyOpensOnlyAFixUnderAQuorumOfShares(t *testing.T) {
	for name, test := range map[string]struct {
		op         wire.Op
		shareCount int
		isServed   bool
	}{"13 shares": {wire.OpFix, 13, true}, "12 shares": {wire.OpFix, 12, false}, "another operation": {wire.OpTicket, 13, false}} {
		f := newRepairFleet(t, 2)
		target := f.hosts[repairTarget].node
		shares := channel.Shares{Target: repairTarget, Version: coin.Version{Coin: 1, Generation: 1}, Issuers: chooseIssuers(test.shareCount, 0)}
		for issuer := range shares.Issuers.Members() {
			shares.Values[issuer] = f.hosts[issuer].node.writer.members.GetShared().SigningKeys[repairTarget].DeriveShare(target.writer.members.GetEpoch(), shares.Version)
		}
		request := f.buildRequest(test.op, []coin.ID{1}, repairTarget)
		request.Target = repairTarget + 1
		_, frame := channel.NewTicketKeyedSession(&shares, channel.Nonce{}, request.Append(nil))
		target.HandlePackets([]wire.Packet{{Data: wire.AppendEnvelope(nil, wire.Envelope{Server: repairTarget, Frame: frame})}})
		if isServed := target.GetStatus().Counters.Requests[test.op] == 1; isServed != test.isServed {
			t.Errorf("%s: the request was served: %t, expected %t", name, isServed, test.isServed)
		}
	}
}
