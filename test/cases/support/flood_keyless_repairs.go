package main

import (
	"io"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const target, requestInterval = 7, 25 * time.Millisecond

// runScenario keeps sending the largest ticket requests to every relay of target under its public key, and never a fix. It runs until it is killed.
func runScenario(w *rawWallet) {
	request := &wire.Request{Op: wire.OpCollect, Target: target, Collect: wire.Collect{Holders: 1<<fleet.ServerCount - 1}}
	for id := range coin.ID(wire.MaxRequestCoins) {
		request.Coins = append(request.Coins, coin.Version{Coin: id, Generation: 1})
	}
	plaintext := request.Append(nil)
	for server := range fleet.ServerCount {
		key, err := channel.ParsePublicKey(w.servers.Servers[server].ChannelKey)
		requireNoError(err)
		connection := w.dialServer("tcp", server)
		go io.Copy(io.Discard, connection)
		go func() {
			for range time.Tick(requestInterval) {
				_, frame, err := channel.NewPublicKeySession(key, drawNonce(), plaintext)
				requireNoError(err)
				requireNoError(writePacket(connection, appendFrame(nil, server, frame)))
			}
		}()
	}
	time.Sleep(time.Hour)
}
