package rpc

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// loadProbeCount servers are asked in turn, so that one lost datagram or stopped server is no overload.
const loadProbeCount = 2

// ProbeLoad tells done whether background work should wait: the latest reply states an overload, or the probes get
// none. A probe checks version on one server. It is sent only if that reply is older than loadLifetime and states none.
func (c *Caller) ProbeLoad(version coin.Version, done func(isOverloaded bool)) {
	if c.Load.NeedsAdmission || c.loadAt != 0 && c.Engine.Now()-c.loadAt < loadLifetime || c.Serving == 0 {
		done(c.Load.NeedsAdmission)
		return
	}
	c.sendLoadProbe(c.ChooseKeyedServers(loadProbeCount), version, done)
}

func (c *Caller) sendLoadProbe(servers quorum.Set, version coin.Version, done func(isOverloaded bool)) {
	server := c.ChooseServers(servers, 1).First()
	e := &Exchange{Caller: c, MaxSendCount: 1, OnReply: func(*Call, *wire.Reply) {}}
	e.OnEnd = func() {
		e.Close()
		if others := servers.Without(server); e.Replied == 0 && others != 0 {
			c.sendLoadProbe(others, version, done)
			return
		}
		done(e.Replied == 0 || c.Load.NeedsAdmission)
	}
	e.Add(server, &wire.Request{Op: wire.OpCheck, Coins: []coin.Version{version}})
	e.Start(Path{})
}
