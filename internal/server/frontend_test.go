package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/frontend"
	"example.com/lodestone/internal/wire"
)

func TestPublicKeyRateLimitSparesKeyedFrames(t *testing.T) {
	f := newTestFleet(t, coin.MaxServers)
	key, err := channel.NewPrivateKey([32]byte{1})
	f.requireNoError(err)
	node := f.startProcess(Config{ChannelKey: key, Store: f.openEmptyStore(0)})
	plaintext := (&wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{}}).Append(nil)
	_, publicKeyFrame, err := channel.NewPublicKeySession(key.PublicKey(), channel.Nonce{}, plaintext)
	f.requireNoError(err)
	_, keyedFrame := channel.NewKeyedSession(0, coin.AuthenticityNumber{}, channel.Nonce{}, plaintext)
	sendFrames := func(frame []byte, frameCount int) Counters {
		for range frameCount {
			node.HandlePackets([]wire.Packet{{Data: wire.AppendEnvelope(nil, wire.Envelope{Frame: frame})}})
		}
		return node.GetStatus().Counters
	}

	binding, err := channel.NewBinding(key.PublicKey())
	f.requireNoError(err)
	_, coinlessFrame := binding.NewCoinlessSession(channel.Nonce{}, plaintext)
	counters := sendFrames(coinlessFrame, 2*frontend.PublicKeyBurst)
	if refusedCount := counters.RateLimitedFrames + counters.MalformedRequests; refusedCount > 0 {
		t.Errorf("%d frames of one binding were refused, expected 0", refusedCount)
	}
	f.now += time.Second
	if refusedCount := sendFrames(publicKeyFrame, frontend.PublicKeyBurst+10).RateLimitedFrames; refusedCount != 10 {
		t.Errorf("%d frames were refused, expected the 10 beyond the burst", refusedCount)
	}
	if openedCount := sendFrames(keyedFrame, 5).UnknownKeyFrames; openedCount != 5 {
		t.Errorf("%d keyed frames were handled without a public-key budget, expected 5", openedCount)
	}
	f.now += time.Second / 16
	if refusedCount := sendFrames(publicKeyFrame, 4000/16+10).RateLimitedFrames; refusedCount != 20 {
		t.Errorf("%d frames were refused, expected 10 more at 4,000 a second", refusedCount)
	}
}
