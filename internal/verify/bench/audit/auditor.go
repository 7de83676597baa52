// Package audit asks the servers directly on behalf of one wallet shard: for the
// state of fractured coins, for the final audit, and with fixes that they must refuse.
package audit

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/wire"
)

const (
	shortTimeout      = time.Second
	servingTimeout    = 10 * time.Minute
	servingRetryDelay = 200 * time.Millisecond
	shardsPerTimeout  = 100
)

// Auditor uses TCP connections of its own, outside the workload's network conditions.
type Auditor struct {
	recorder  *record.Recorder
	fleetID   coin.FleetID
	fleet     *client.Fleet
	transport *transport.Client
	lastID    atomic.Uint32
	// waiting maps an envelope's Client to the channel for its reply frame.
	waiting sync.Map
	// probeCount is the number of coins that probes have used.
	probeCount            atomic.Uint32
	hasAcceptedInvalidFix atomic.Bool
}

// New returns an Auditor that passes what it learns to recorder.
func New(recorder *record.Recorder, description *fleet.Fleet) (a *Auditor, err error) {
	a = &Auditor{recorder: recorder, fleetID: description.ID}
	if a.fleet, err = description.BuildClientFleet(); err != nil {
		return nil, err
	}
	a.transport, err = transport.NewClient(description.GetAddresses(), transport.ClientOptions{IsStreamOnly: true}, func(envelope wire.Envelope) {
		if frames, isWaiting := a.waiting.LoadAndDelete(envelope.Client); isWaiting {
			frames.(chan []byte) <- bytes.Clone(envelope.Frame)
		}
	})
	return a, err
}

// Close closes the connections.
func (a *Auditor) Close() error { return a.transport.Close() }

// ask returns the reply of server to request, or nil unless one with wire.StatusOK arrives in time.
func (a *Auditor) ask(ctx context.Context, server coin.ServerIndex, request *wire.Request, timeout time.Duration) *wire.Reply {
	reply, err := a.exchange(ctx, server, request, true, timeout)
	if errors.Is(err, channel.ErrUnknownKey) {
		reply, err = a.exchange(ctx, server, request, false, timeout)
	}
	if err != nil || reply.Status != wire.StatusOK {
		return nil
	}
	return reply
}

// askConcurrently returns the result of ask for each index below count.
func askConcurrently(count int, ask func(index int) *wire.Reply) []*wire.Reply {
	replies := make([]*wire.Reply, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { replies[index] = ask(index) })
	}
	group.Wait()
	return replies
}

// sealRequest seals request under a random coin of the shard if useKeyCoin, and to the server's public key otherwise.
func (a *Auditor) sealRequest(server coin.ServerIndex, request *wire.Request, useKeyCoin bool) (channel.Session, []byte, error) {
	var nonce channel.Nonce
	_, _ = cryptorand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	members := a.recorder.Members
	if !useKeyCoin || members.GetCoinCount() == 0 {
		return channel.NewPublicKeySession(a.fleet.GetChannelKey(server), nonce, request.Append(nil))
	}
	id := members.GetCoinID(rand.IntN(members.GetCoinCount()))
	saved := a.recorder.Checker.GetCoin(uint32(id))
	seed := a.recorder.Plan.Workload.DeriveWalletSeed(saved.Owner)
	number := seed.DeriveNumber(coin.Version{Coin: id, Generation: coin.Generation(saved.Generation)}, server)
	session, frame := channel.NewKeyedSession(id, number, nonce, request.Append(nil))
	return session, frame, nil
}

func (a *Auditor) exchange(ctx context.Context, server coin.ServerIndex, request *wire.Request, useKeyCoin bool, timeout time.Duration) (*wire.Reply, error) {
	session, frame, err := a.sealRequest(server, request, useKeyCoin)
	if err != nil {
		return nil, err
	}
	id, frames := a.lastID.Add(1)|control.AuditorClientBit, make(chan []byte, 1)
	a.waiting.Store(id, frames)
	defer a.waiting.Delete(id)
	a.transport.Send(server, wire.AppendEnvelope(nil, wire.Envelope{Client: id, Server: server, Frame: frame}), true)
	select {
	case frame = <-frames:
	case <-time.After(timeout):
		return nil, errors.New("no reply")
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	plaintext, err := session.OpenReply(nil, frame)
	if err != nil {
		return nil, err
	}
	reply, err := wire.ParseReply(plaintext)
	return &reply, err
}

// newReadRequest returns a check of generation 0, which is not ahead of any server, so that the server only reads its state.
func newReadRequest(ids ...coin.ID) *wire.Request {
	request := &wire.Request{Op: wire.OpCheck}
	for _, id := range ids {
		request.Coins = append(request.Coins, coin.Version{Coin: id})
	}
	return request
}

// WaitUntilServing returns each server's count of incarnations once all serve.
// It asks one server at a time, and less often with more shards, so that they do not overload the fleet.
func (a *Auditor) WaitUntilServing(ctx context.Context) (incarnations [coin.MaxServers]uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, servingTimeout)
	defer cancel()
	scale := 1 + a.recorder.Plan.ShardCount/shardsPerTimeout
	for offset := range coin.MaxServers {
		server := coin.ServerIndex((a.recorder.ShardIndex + offset) % coin.MaxServers)
		for {
			if reply := a.ask(ctx, server, &wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{}}, time.Duration(scale)*shortTimeout); reply != nil {
				incarnations[server] = reply.Incarnations
				break
			}
			if err := control.SleepUntil(ctx, time.Now().Add(time.Duration(scale)*servingRetryDelay)); err != nil {
				return incarnations, fmt.Errorf("wait until server %d serves: %w", server, err)
			}
		}
	}
	return incarnations, nil
}

// SetKeys makes a use the channel keys of successor.
func (a *Auditor) SetKeys(successor *fleet.Fleet) error { return successor.UpdateClientFleet(a.fleet) }
