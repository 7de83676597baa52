package main

import (
	"io"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/wire"
)

// requestCount exceeds a relay's bound for one sender.
const target, requestCount = 7, 300

// runScenario requests tickets from every relay of target under its public key, and never sends a fix. It runs until it is killed.
func runScenario(w *rawWallet) {
	request := &wire.Request{Op: wire.OpCollect, Target: target, Coins: w.coins, Collect: wire.Collect{Holders: 1<<fleet.ServerCount - 1}}
	for server := range fleet.ServerCount {
		key, err := channel.ParsePublicKey(w.servers.Servers[server].ChannelKey)
		requireNoError(err)
		connection := w.dialServer("tcp", server)
		go io.Copy(io.Discard, connection)
		for range requestCount {
			_, frame, err := channel.NewPublicKeySession(key, drawNonce(), request.Append(nil))
			requireNoError(err)
			requireNoError(writePacket(connection, appendFrame(nil, server, frame)))
		}
	}
	time.Sleep(time.Hour)
}
