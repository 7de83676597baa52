package simulator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// succession is a server's new keys, and what its former operator has kept.
type succession struct {
	// count is the number of the server's successions up to this one.
	count                        int
	channelKey, formerChannelKey hpke.PrivateKey
	formerStates                 [maxCoinCount]replica.State
	formerPeerKeys               [coin.MaxServers][32]byte
}

func (m *machine) getChannelKey() hpke.PrivateKey {
	if m.succession != nil {
		return m.succession.channelKey
	}
	privateKeys, _ := getChannelKeys()
	return privateKeys[m.index]
}

func (m *machine) countSuccessions() int {
	if m.succession == nil {
		return 0
	}
	return m.succession.count
}

func (m *machine) getSigner() replica.Signer {
	count := m.countSuccessions()
	return replica.Signer{Fleet: fleetID, Server: m.index, KeyNumber: uint16(count + 1), Key: getIdentityKey(m.index, count)}
}

func (w *world) listIdentityKeys(server coin.ServerIndex) (keys []ed25519.PublicKey) {
	for count := range w.machines[server].countSuccessions() + 1 {
		keys = append(keys, getIdentityKey(server, count).Public().(ed25519.PublicKey))
	}
	return keys
}

// computeStoredEpoch returns the epoch of the incarnation set in the history of m.
func (m *machine) computeStoredEpoch() quorum.Epoch {
	set := m.history.lineage.Set
	countKeys := func(server coin.ServerIndex) int { return m.world.machines[server].countSuccessions() + 1 }
	return set.ComputeActiveEpoch(set.FindActiveKeys(m.world.layout.Size, countKeys))
}

// replaceOperator wipes the server and gives it a new key, which its peers learn at once and each wallet within maxDelay.
func (m *machine) replaceOperator(maxDelay time.Duration) {
	w := m.world
	if !m.markLost() {
		return
	}
	key, err := channel.NewPrivateKey(w.drawSeed())
	if err != nil {
		panic(err) // Every 32-byte string is an X25519 key.
	}
	w.coverage[pathReplacement]++
	m.succession = &succession{m.countSuccessions() + 1, key, m.getChannelKey(), m.history.states, m.peerKeys}
	m.rollBack(nil)
	m.subscriptionRecords, m.standby = nil, nil
	for _, peer := range w.machines {
		peer.receive(func(p *process) {
			p.node.ApplySuccession(uint8(w.coverage[pathReplacement]), mintKey.Public().(ed25519.PublicKey), quorum.Set(0).With(m.index))
		})
	}
	for _, a := range w.wallets {
		w.queue.schedule(w.drawDuration(maxDelay), func() {
			if err := a.fleet.ReplaceServer(m.index, m.getChannelKey().PublicKey()); err != nil {
				w.fail(ErrSafety, "%v cannot use the new key of S%d: %v", a.index, m.index, err)
			}
		})
	}
}

// checkFormerOperators requires that no former operator can open, and so answer, a request to a successor that a knows of.
func (a *wallet) checkFormerOperators(packet []byte) {
	for envelope := range wire.ParseEnvelopes(packet) {
		m := a.world.machines[envelope.Server]
		header, isRequest := channel.ParseHeader(envelope.Frame)
		if m.succession == nil || !isRequest || !bytes.Equal(a.fleet.GetChannelKey(m.index).Bytes(), m.getChannelKey().PublicKey().Bytes()) {
			continue
		}
		if header.IsBound {
			a.world.coverage[pathBoundRequest]++
		}
		if m.canFormerOperatorOpen(&header, envelope.Frame) {
			a.world.fail(ErrSafety, "the former operator of S%d can open a request of kind %d from %v", m.index, header.Kind, a.index)
		}
	}
}

func (m *machine) canFormerOperatorOpen(header *channel.Header, frame []byte) bool {
	isOpen := func(_ channel.Session, _ []byte, err error) bool { return err == nil }
	former, state := m.succession, &m.succession.formerStates[getCoinIndex(header.KeyCoin)]
	if header.Kind != channel.KindTicketKeyed {
		voteNumber, _ := state.GetVoteNumber()
		var bindings channel.BindingCache
		return isOpen(channel.OpenPublicKeyRequest(frame, former.formerChannelKey)) ||
			isOpen(bindings.OpenCoinlessRequest(nil, frame, former.formerChannelKey)) ||
			isOpen(bindings.OpenRequest(nil, frame, state.Number, former.formerChannelKey)) ||
			isOpen(bindings.OpenRequest(nil, frame, voteNumber, former.formerChannelKey))
	}
	// Epochs are public, so the former operator tries that of each server.
	for _, peer := range m.world.machines {
		shares := channel.Shares{Target: m.index, Issuers: header.Issuers}
		epoch, version := peer.computeStoredEpoch(), coin.Version{Coin: header.KeyCoin, Generation: header.Generation}
		for issuer := range header.Issuers.Members() {
			shares.Values[issuer] = ticket.NewKey(former.formerPeerKeys[issuer]).DeriveShare(epoch, version)
		}
		if isOpen(channel.OpenTicketKeyedRequest(nil, frame, &shares)) {
			return true
		}
	}
	return false
}

func replace(servers quorum.Set, maxDelay time.Duration) Step {
	return Step{Action: actionReplace, Servers: servers, Duration: maxDelay}
}

func (g *generator) drawReplacement() []Step {
	servers := g.drawServers(1)
	return []Step{replace(servers, choose(g, 0, 20*time.Millisecond, time.Second)), g.drawWait(), start(servers)}
}

func buildSuccessionTraces() []Schedule {
	return []Schedule{
		newWalletTrace("former_operator_poses_as_successor",
			replace(s4, 0), start(s4), awaitStates("P1 P1 P1 P1 P1?"), awaitStates("P1 P1 P1 P1 P1"),
			operate(actionCheck, walletP), awaitOutcome(walletP, "healthy")),

		newWalletTrace("retransmission_keeps_retired_key",
			crash(crashProcess, s4), operate(actionCheck, walletP), replace(s4, 0), awaitOutcome(walletP, "fractured"),
			start(s4), awaitStates("P1 P1 P1 P1 P1")),

		newWalletTrace("key_shares_outlive_operator",
			hold(kindIssueReply, allOf5, allOf5), wipe(s4), start(s4), expectStatesAfter(noticeTime, "P1 P1 P1 P1 P1?"),
			hold(kindWalletReply, allOf5, allOf5), release(kindIssueReply, allOf5), wait(settleTime), replace(s4, 0), wait(settleTime),
			release(kindWalletReply, allOf5), healNetwork(), start(s4), awaitStates("P1 P1 P1 P1 P1")),

		newWalletTrace("former_operator_answers_late",
			hold(kindWalletReply, s4, allOf5), operate(actionCheck, walletP), wait(settleTime), replace(s4, 0), wait(settleTime),
			release(kindWalletReply, allOf5), awaitOutcome(walletP, "fractured")),
	}
}
