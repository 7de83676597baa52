package wallets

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

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/wire"
)

const (
	auditAttemptCount = 4
	auditTimeout      = 5 * time.Second
	servingTimeout    = 10 * time.Minute
	servingRetryDelay = 200 * time.Millisecond

	// All shards together send a server at most 1,000 probes and probedCoinsPerSecond coins a second.
	probeIntervalPerShard  = time.Millisecond
	probedCoinsPerSecond   = 40000
	minProbedCoinsPerShard = 64
)

// auditor asks servers over TCP connections of its own, outside the workload's network conditions.
type auditor struct {
	shard     *shard
	transport *transport.Client
	lastID    atomic.Uint32
	// waiting maps an envelope's Client to the channel for its reply frame.
	waiting sync.Map
	// failedAt holds the time.Duration at which each server last ignored every attempt.
	failedAt [coin.MaxServers]atomic.Int64
}

func newAuditor(s *shard, addresses []string) (a *auditor, err error) {
	a = &auditor{shard: s}
	a.transport, err = transport.NewClient(addresses, transport.ClientOptions{}, func(envelope wire.Envelope) {
		if frames, isWaiting := a.waiting.LoadAndDelete(envelope.Client); isWaiting {
			frames.(chan []byte) <- bytes.Clone(envelope.Frame)
		}
	})
	return a, err
}

// ask is a checker.Ask. Its last attempt needs no key coin. It skips a server
// that has just failed, so that a dead server does not cost a timeout per request.
func (a *auditor) ask(ctx context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply {
	if failedAt := time.Duration(a.failedAt[server].Load()); failedAt > 0 && a.shard.getTime() < failedAt+auditTimeout {
		return nil
	}
	for attempt := 1; attempt <= auditAttemptCount && ctx.Err() == nil; attempt++ {
		sentAt := a.shard.getTime()
		reply, err := a.exchange(ctx, server, request, attempt < auditAttemptCount, auditTimeout)
		if err == nil && reply.Status == wire.StatusOK {
			a.shard.recorder.writeReply(nil, server, request, reply, sentAt)
			return reply
		}
		if err == nil {
			time.Sleep(servingRetryDelay)
		}
	}
	a.failedAt[server].Store(int64(a.shard.getTime()))
	return nil
}

// askOnce is a checker.Ask that neither retries nor writes to the record.
func (a *auditor) askOnce(ctx context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply {
	reply, err := a.exchange(ctx, server, request, true, time.Second)
	if errors.Is(err, channel.ErrUnknownKey) {
		reply, err = a.exchange(ctx, server, request, false, time.Second)
	}
	if err != nil || reply.Status != wire.StatusOK {
		return nil
	}
	return reply
}

// probeFractures runs checker.Checker.Probe until ctx ends.
func (a *auditor) probeFractures(ctx context.Context) {
	shardCount := a.shard.plan.ShardCount
	interval := max(control.SampleInterval, time.Duration(shardCount)*probeIntervalPerShard)
	coinCount := max(int(probedCoinsPerSecond*interval.Seconds())/shardCount, minProbedCoinsPerShard)
	for control.SleepUntil(ctx, time.Now().Add(interval)) == nil {
		a.shard.checker.Probe(ctx, a.askOnce, coinCount)
	}
}

func (a *auditor) exchange(ctx context.Context, server coin.ServerIndex, request *wire.Request, useKeyCoin bool, timeout time.Duration) (*wire.Reply, error) {
	var nonce channel.Nonce
	_, _ = cryptorand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	var session channel.Session
	var frame []byte
	var err error
	if coinCount := a.shard.members.GetCoinCount(); useKeyCoin && coinCount > 0 {
		keyCoin, number := a.shard.checker.GetKeyCoin(rand.IntN(coinCount), server)
		session, frame = channel.NewKeyedSession(keyCoin, number, nonce, request.Append(nil))
	} else if session, frame, err = channel.NewPublicKeySession(a.shard.fleet.ChannelKeys[server], nonce, request.Append(nil)); err != nil {
		return nil, err
	}
	id, frames := a.lastID.Add(1), make(chan []byte, 1)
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
	plaintext, err := session.OpenReply(frame)
	if err != nil {
		return nil, err
	}
	reply, err := wire.ParseReply(plaintext)
	return &reply, err
}

// waitUntilServing returns each server's count of incarnations once all serve.
func (a *auditor) waitUntilServing(ctx context.Context) (incarnations [coin.MaxServers]uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, servingTimeout)
	defer cancel()
	var group errgroup.Group
	for server := range coin.ServerIndex(coin.MaxServers) {
		group.Go(func() error {
			for {
				if reply, err := a.exchange(ctx, server, &wire.Request{Op: wire.OpPoll}, true, time.Second); err == nil && reply.Status == wire.StatusOK {
					incarnations[server] = reply.Incarnations
					return nil
				}
				if err := control.SleepUntil(ctx, time.Now().Add(servingRetryDelay)); err != nil {
					return fmt.Errorf("wait until server %d serves: %w", server, err)
				}
			}
		})
	}
	err = group.Wait()
	return incarnations, err
}
