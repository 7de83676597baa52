package wire

import (
	"math"
	"slices"
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
)

// A relay drops a notice that exceeds the size for which it has paid.
func TestComputeMaxPacketSizeBoundsEveryNotice(t *testing.T) {
	const allServers, maxValue = 1<<coin.MaxServers - 1, math.MaxUint32
	plain := RepairNotice{Relays: allServers, Wait: 2 * MaxRepairWait}
	pushed := plain
	pushed.Tickets = &CollectReply{
		State: CollectTicketed, Answered: allServers, Roots: make([]coin.Root, MaxRecentCoins),
		Tickets: slices.Repeat([]BoxedTicket{{Expiry: maxValue, Omitted: []uint16{0, 7}}}, coin.MaxServers-1),
	}
	for index := range coin.ID(MaxRecentCoins) {
		pushed.Coins = append(pushed.Coins, coin.Version{Coin: maxValue - MaxRecentCoins + index, Generation: maxValue})
	}
	for name, notice := range map[string]Notice{
		"no list":    {},
		"recoveries": {Recoveries: slices.Repeat([]Recovery{{From: maxValue, To: maxValue, Horizon: maxValue}}, 25)},
		"notices":    {Repairs: slices.Repeat([]RepairNotice{plain}, 25)},
		"results":    {Results: slices.Repeat([]FixResult{{Frame: make([]byte, 200)}}, 5)},
		"tickets":    {Repairs: []RepairNotice{pushed}},
	} {
		notice.Serving, notice.Held, notice.Sequence, notice.QueueDelay = allServers, allServers, maxValue, math.MaxInt64/2
		reply := Reply{Op: OpPoll, Incarnations: maxValue, Stamp: maxValue, FleetSequence: 255, Notice: &notice}
		size := PacketHeaderSize + MaxEnvelopeOverhead + channel.ReplyOverhead + len(reply.Append(nil))
		if size > notice.ComputeMaxPacketSize() {
			t.Errorf("%s: the packet has %d bytes, expected at most %d", name, size, notice.ComputeMaxPacketSize())
		}
	}
}
