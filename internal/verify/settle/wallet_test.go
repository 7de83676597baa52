package settle

import (
	"crypto/hpke"
	"errors"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// wallet is one wallet's log and process. It implements client.Driver.
type wallet struct {
	world   *world
	id      uint32
	seed    coin.Seed
	entries []client.Entry
	// client is nil while the wallet is closed.
	client *client.Client
	// host is nil unless the wallet is an account.
	host *host
	// A sleeper is open from wokenAt until awakeUntil.
	isSleeper           bool
	wokenAt, awakeUntil time.Duration
	// receiveCount counts the running calls of Receive, which postpone a suspension.
	receiveCount int
	// natExpiries holds when the NAT stops admitting each server's datagrams.
	natExpiries [fleetSize]time.Duration
	// pollsAtOnce removes the random delay of the first poll.
	pollsAtOnce bool
	// machine is nil if the wallet needs no time.
	machine *walletMachine
}

// walletMachine is a core that many wallets share.
type walletMachine struct{ envelopeCost, busyUntil time.Duration }

// receiveEnvelope passes envelope to the open wallet o, once its machine has handled the earlier ones.
func (o *wallet) receiveEnvelope(envelope wire.Envelope) {
	m, receiver := o.machine, o.client
	if m == nil {
		receiver.HandleEnvelope(envelope)
		return
	}
	m.busyUntil = max(m.busyUntil, o.Now()) + m.envelopeCost
	o.AfterFunc(m.busyUntil-o.Now(), func() { receiver.HandleEnvelope(envelope) })
}

// wake loads an account, and opens a sleeper until the workload's awake_s has passed.
func (o *wallet) wake() {
	if o.host != nil {
		o.open()
	}
	if !o.isSleeper {
		return
	}
	if o.client == nil {
		o.wokenAt = o.Now()
		o.open()
	}
	duration := o.world.workload.Sleep.AwakeDuration.Duration()
	o.awakeUntil = o.Now() + duration
	o.AfterFunc(duration, o.suspendIfDue)
}

func (o *wallet) suspendIfDue() {
	if o.isSleeper && o.Now() >= o.awakeUntil && o.receiveCount == 0 {
		o.close()
	}
}

// isAwakeSince reports whether o has not been suspended since at.
func (o *wallet) isAwakeSince(at time.Duration) bool {
	return !o.isSleeper || o.client != nil && o.wokenAt <= at
}

// passesNAT reports whether a datagram from server reaches o now, and counts one that does not.
func (o *wallet) passesNAT(server coin.ServerIndex) bool {
	if o.world.workload.NATTimeout > 0 && o.Now() > o.natExpiries[server] {
		o.world.natDropCount++
		return false
	}
	return true
}

func (o *wallet) buildConfig() client.Config {
	keys := slices.Repeat([]hpke.PublicKey{o.world.channelKey.PublicKey()}, int(fleetSize))
	return client.Config{
		Fleet: &client.Fleet{Size: fleetSize, ChannelKeys: keys}, Seed: o.seed, Driver: o, ID: o.id,
		Random: o.world.secrets, Observer: tracer{o},
		DisablePollSpread: o.isSleeper || o.pollsAtOnce,
	}
}

// open starts the Client of o, unless its host is down.
func (o *wallet) open() {
	switch {
	case o.client != nil || o.host != nil && o.host.process == nil:
		return
	case o.host != nil:
		o.client = o.host.process.newAccount(o)
	default:
		o.client = client.New(o.buildConfig(), slices.Values(o.entries))
	}
	o.client.Start()
}

func (o *wallet) close() {
	if o.client != nil {
		o.client.Close()
		o.client = nil
	}
}

// pay offers coin id to payee, if both wallets are open or suspended.
func (o *wallet) pay(id coin.ID, payee *wallet) {
	state := &o.world.coins[id]
	o.wake()
	payee.wake()
	if o == payee || state.isOffered || o.client == nil || payee.client == nil {
		return
	}
	o.client.Send([]coin.ID{id}, 0, 0, func(offers []client.Offer, err error) {
		if err == nil && payee.client != nil {
			state.isOffered, state.offeredAt = true, o.Now()
			payee.receiveOffers(offers, func() {})
		}
	})
}

// payAll offers ids to each of payees that is still open, and calls done once the first of those has its results.
func (o *wallet) payAll(ids []coin.ID, done func(), payees ...*wallet) {
	w := o.world
	o.wake()
	for _, payee := range payees {
		payee.wake()
	}
	if o.client == nil {
		return
	}
	o.client.Send(ids, 0, 0, func(offers []client.Offer, err error) {
		if errors.Is(err, client.ErrClosed) {
			return
		}
		w.requireNoError(err)
		for _, payee := range payees {
			if payee.client == nil {
				continue
			}
			for _, id := range ids {
				w.coins[id].isOffered, w.coins[id].offeredAt = true, w.now
			}
			payee.receiveOffers(offers, done)
			done = func() {}
		}
	})
}

func (o *wallet) receiveOffers(offers []client.Offer, done func()) {
	o.world.receiveCount += len(offers)
	o.receiveCount++
	o.client.Receive(offers, 0, 0, func([]client.TransferResult, error) {
		o.receiveCount--
		if o.isSleeper {
			o.AfterFunc(0, o.suspendIfDue)
		}
		done()
	})
}

func (o *wallet) Now() time.Duration { return o.world.now }

func (o *wallet) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return o.world.startTimer(delay, callback)
}

func (o *wallet) Append(entries []client.Entry, done func(error)) {
	for index := range entries {
		if entry := &entries[index]; entry.Kind == client.EntrySaved || entry.Kind == client.EntryAdopted {
			state := &o.world.coins[entry.Version.Coin]
			o.world.paymentLatencies = append(o.world.paymentLatencies, o.Now()-state.offeredAt)
			state.owner, state.generation, state.isOffered = o, entry.Version.Generation, false
		}
	}
	if o.entries = append(o.entries, entries...); done != nil {
		o.AfterFunc(0, func() { done(nil) })
	}
}

func (o *wallet) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	m, endpoint := o.world.machines[server], wire.Endpoint{}
	if useStream {
		endpoint.Stream = 1
	} else {
		o.natExpiries[server] = o.Now() + o.world.workload.NATTimeout.Duration()
	}
	o.world.carryPacket(m, 0, useStream, o.world.workload.Network.RequestLoss, func() {
		m.receivePacket(wire.Packet{Endpoint: endpoint, Data: packet})
	})
}
