package transport

import (
	"net/netip"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestReplacedPortsReceivePushesForTheLifeOfASubscription(t *testing.T) {
	endpoints := make(chan wire.Endpoint, 16)
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(_ *Listener, packets []wire.Packet) { endpoints <- packets[0].Endpoint })
	address := netip.MustParseAddrPort(listener.GetAddress())
	client, replies := startClient(t, address.String(), ClientOptions{})
	first, err := client.openSocket()
	if err != nil {
		t.Fatal(err)
	}
	sockets, now := socketSet{current: first}, readClock()
	defer func() { _ = sockets.closeSockets() }()
	packet := wire.Packet{Endpoint: wire.Endpoint{Address: address}, Data: buildPacket(1, 50)}
	sockets.sendBatch(client, []wire.Packet{packet}, now)
	subscribed := <-endpoints
	for range 3 {
		sockets.current.recordReplies(1)
		sockets.sendBatch(client, []wire.Packet{packet, packet}, now)
		now += staleSilence
		sockets.sendBatch(client, []wire.Packet{packet}, now)
	}
	if len(sockets.replaced) != 3 {
		t.Fatalf("%d sockets were replaced, expected 3", len(sockets.replaced))
	}
	listener.SendPackets([]wire.Packet{{Endpoint: subscribed, Data: packet.Data}})
	select {
	case <-replies:
	case <-time.After(10 * time.Second):
		t.Error("a push to the first port did not arrive")
	}
	if sockets.sendBatch(client, nil, now+wire.SubscriptionTTL+1); len(sockets.replaced) > 0 {
		t.Errorf("%d replaced sockets are open after wire.SubscriptionTTL, expected none", len(sockets.replaced))
	}
}
