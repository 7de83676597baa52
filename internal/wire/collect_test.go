package wire

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
)

// A relay drops a reply that exceeds the size for which it has paid.
func TestComputeMaxPacketSizeBoundsEveryCollectReply(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		collect := &CollectReply{State: CollectTicketed, Wait: 2 * MaxRepairWait, Answered: 1<<25 - 1, Tickets: make([]BoxedTicket, random.IntN(coin.MaxServers))}
		gap, coinCount := 1+random.IntN(300), random.IntN(MaxRequestCoins)
		for index := range collect.Tickets {
			boxed := &collect.Tickets[index]
			boxed.Issuer, boxed.Expiry = coin.MaxServers-1, math.MaxUint32
			for omitted := gap - 1; omitted < coinCount; omitted += gap {
				boxed.Omitted = append(boxed.Omitted, uint16(omitted))
			}
		}
		collect.Roots = make([]coin.Root, coinCount)
		reply := Reply{Op: OpCollect, Incarnations: math.MaxUint32, Stamp: math.MaxUint32, Collect: collect}
		if size := PacketHeaderSize + MaxEnvelopeOverhead + channel.ReplyOverhead + len(reply.Append(nil)); size > collect.ComputeMaxPacketSize() {
			t.Fatalf("%d tickets that omit one in %d of %d coins take %d bytes, expected at most %d", len(collect.Tickets), gap, coinCount, size, collect.ComputeMaxPacketSize())
		}
	}
}
