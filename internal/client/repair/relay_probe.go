package repair

import (
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// timeoutsBeforeProbe is above 1, or the loss of one relay would make all of its wallets send to every server.
	timeoutsBeforeProbe = 2
	probeSendCount      = 2
)

// startProbe checks version on all usable relays at once, unless r has done so before. It finds the silent ones in the time that one takes to fail.
func (r *run) startProbe(version coin.Version) {
	if r.hasProbed || r.usableRelays == 0 {
		return
	}
	var responsive quorum.Set
	r.hasProbed, r.probe = true, &rpc.Exchange{
		Caller: r.rpc, MaxSendCount: probeSendCount,
		OnReply: func(k *rpc.Call, _ *wire.Reply) { responsive = responsive.With(k.Server) },
		OnEnd:   func() { r.endProbe(responsive) },
	}
	request := &wire.Request{Op: wire.OpCheck, Coins: []coin.Version{version}}
	for relay := range r.usableRelays.Members() {
		r.probe.Add(relay, request)
	}
	r.probe.Start(rpc.Path{})
}

// endProbe replaces the silent relays by some of responsive. If that is empty, the cause may be a queue at the wallet, and nothing changes.
func (r *run) endProbe(responsive quorum.Set) {
	r.probe.Close()
	if r.probe = nil; responsive != 0 {
		r.target.silentRelayCount = 0
		for _, p := range r.parts {
			if p.hasReply {
				responsive = responsive.With(p.relay)
			}
		}
		r.removeRelays(^responsive)
		r.addRelays(r.rpc.ChooseServers(r.rpc.Engine.Size.All(), 1).First())
	}
	r.advance()
}
