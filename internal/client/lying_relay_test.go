package client

import (
	"net/netip"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// relayedFleet is a fakeFleet whose servers all refer the wallet to separate relays.
type relayedFleet struct {
	*fakeFleet
	key channel.RelayKey
	// editRelayReply and editServerReply may change the answers to polls.
	editRelayReply, editServerReply func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply)
	// relays holds the servers whose relays the wallet has polled, and backup is its latest backup.
	relays        quorum.Set
	backup        coin.ServerIndex
	referralCount int
}

func startRelayedFleet(t *testing.T) *relayedFleet {
	f := &relayedFleet{fakeFleet: startFakeFleet(t, 2)}
	f.editRelayReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) {}
	f.editServerReply = f.editRelayReply
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op != wire.OpPoll || server == fakeTarget {
			return false
		}
		if request.Poll.IsBackup {
			f.backup = server
		}
		if request.Poll.AcceptsReferral && !request.Poll.IsKeepalive {
			f.referralCount++
			token := channel.NewRelayToken(0, 0, channel.Nonce{})
			reply.Notice.Referral = &wire.Referral{Relay: 1, Token: token, Secret: f.key.DeriveSecret(&token, 0)}
		}
		f.editServerReply(server, request, reply)
		return !request.Poll.IsKeepalive || len(reply.Notice.Recoveries) > 0
	}
	f.client.engine.Config.Driver = f
	f.restartWith(f.client.GetEntries())
	f.runFor(wire.PollInterval)
	if f.relays == 0 {
		t.Fatal("the wallet has polled no relay")
	}
	return f
}

func (f *relayedFleet) SendToRelay(server coin.ServerIndex, _ netip.AddrPort, packet []byte) {
	for envelope := range wire.ParseEnvelopes(packet) {
		session, plaintext, err := f.key.OpenRequest(nil, envelope.Frame, 0)
		if err != nil {
			continue // It is the header of a bundle.
		}
		request, err := new(wire.RequestParser).Parse(plaintext)
		if err != nil || request.Op != wire.OpPoll {
			continue
		}
		f.relays = f.relays.With(server)
		reply := f.buildReply(server, &request)
		f.editRelayReply(server, &request, reply)
		envelope.Frame = session.SealReply(channel.Nonce{}, reply.Append(nil))
		f.AfterFunc(fakeRoundTrip, func() { f.client.HandleEnvelope(envelope) })
	}
}

// Each relay states incarnation 9 of fakeTarget, and the first one sends the wallet to another server.
func TestLyingRelaysOfTwoServersHideNoRecovery(t *testing.T) {
	f := startRelayedFleet(t)
	f.editRelayReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
		addRecovery(request, reply, 9, 1000)
		if f.relays.Len() == 1 {
			reply.Notice.Serving = reply.Notice.Serving.Without(server)
		}
	}
	f.runFor(4 * wire.PollInterval)
	if f.relays.Len() < 2 {
		t.Fatalf("the wallet has polled the relays of %d servers, expected at least 2", f.relays.Len())
	}
	f.editServerReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
		addRecovery(request, reply, 2, 0)
	}
	f.runFor(2 * wire.PollInterval)
	if f.client.GetBalance().Suspect == 0 {
		t.Error("the wallet has not noticed the wipe")
	}
}

func TestLyingRelayAndFaultyBackupHideNoRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		number  uint32
		timeout time.Duration
	}{"false horizon": {2, 3 * wire.PollInterval}, "silence": {0, wire.RelaySessionLifetime}} {
		f := startRelayedFleet(t)
		faulty := f.backup
		f.editRelayReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
			addRecovery(request, reply, test.number, 1000)
		}
		f.editServerReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
			if server == faulty {
				f.editRelayReply(server, request, reply)
			} else {
				addRecovery(request, reply, 2, 0)
			}
		}
		f.runFor(test.timeout)
		if f.client.GetBalance().Suspect == 0 || f.backup != faulty {
			t.Errorf("%s: the wallet has not noticed the wipe, or has left its backup", name)
		}
	}
}

func TestServersVerifyARelaysRecoveryWithOneReferral(t *testing.T) {
	f := startRelayedFleet(t)
	f.editRelayReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
		addRecovery(request, reply, 2, 1000)
	}
	f.editServerReply, f.referralCount = f.editRelayReply, 0
	f.runFor(10 * wire.PollInterval)
	f.restartWith(f.client.GetEntries())
	if stored := f.client.engine.Ledger.GetHandled(fakeTarget); stored != 2 || f.referralCount != 1 {
		t.Errorf("stored incarnation %d after %d referrals, expected 2 after 1", stored, f.referralCount)
	}
}
