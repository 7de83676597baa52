package wallets

import (
	"testing"
	"time"

	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

func TestEachWalletHasItsOwnConnectionUpToTheCapacity(t *testing.T) {
	const capacity = 5
	listener, err := transport.Listen("127.0.0.1:0", transport.ListenerOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	listener.Start(listener.SendPackets)
	replies := make(chan uint32, 1)
	table, err := newConnectionTable([]string{"", listener.GetAddress()}, capacity, func(r reply) {
		replies <- r.envelope.Client
	})
	if err != nil {
		t.Fatal(err)
	}
	defer table.close()
	for _, step := range []struct{ walletCount, createdCount, openCount int }{{3, 3, 3}, {3, 3, 3}, {8, 8, capacity}} {
		for clientID := range uint32(step.walletCount) {
			if err := table.send(connectionKey{clientID, 1}, wire.AppendEnvelope(nil, wire.Envelope{Client: clientID, Frame: []byte("frame")})); err != nil {
				t.Fatal(err)
			}
			if replied := <-replies; replied != clientID {
				t.Fatalf("the reply is for wallet %d, expected %d", replied, clientID)
			}
		}
		openCount, _ := waitUntilZero(t.Context(), time.Minute, func() int { return listener.GetStreamCount() - step.openCount })
		if openCount += step.openCount; openCount != step.openCount || table.createdCount.Load() != int64(step.createdCount) {
			t.Errorf("%d connections were created and %d are open, expected %+v", table.createdCount.Load(), openCount, step)
		}
	}
}
