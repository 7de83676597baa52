package client

import (
	"math"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// sweep checks some coins on one server, the target, and repairs those that fail.
type sweep struct {
	client *Client
	target coin.ServerIndex
	// coins is ascending.
	coins []coin.Version
	// isInteractive gives up sooner on a silent target, and treats a sent coin like any other.
	isInteractive bool
	// usesRelay is false for a target that did not serve at the start, whose frames a relay
	// would drop. It stays true if the target becomes congested, to keep direct packets away.
	usesRelay bool
	// usesLookup asks a peer of the target first which coins are fractured there.
	usesLookup bool
	// isRetry asks every issuer at once.
	isRetry bool
	// isStopped is polled before each step.
	isStopped func() bool
	// onProgress, which may be nil, receives the coins of each finished job, and those that it fixed.
	onProgress func(finishedCount int, fixed []coin.Version)
	onDone     func()

	batches batchWindow
	// isUnreachable means that the target did not answer, so that some coins were not checked.
	isUnreachable bool
	// hasIssuerTimeout means that too few issuers answered the wallet or the target.
	hasIssuerTimeout bool
	// minIncarnations is the lowest incarnation count of the target's answers.
	minIncarnations uint32
	// doubtful holds the coins that some server reports under a later owner.
	doubtful []coin.ID
}

func (s *sweep) start() {
	s.minIncarnations = math.MaxUint32
	s.advance()
}

// advance starts jobs up to the window, or reports if none is left.
func (s *sweep) advance() {
	for s.batches.canStart(len(s.coins)) && !s.isUnreachable && !s.isStopped() {
		start, end := s.batches.start(len(s.coins))
		job := &repairJob{sweep: s, coins: s.coins[start:end], coinCount: end - start, startedAt: s.client.now(), savedBefore: s.client.ledger.savedCount}
		if s.usesLookup {
			job.lookUp()
		} else {
			job.admit(true)
		}
	}
	if s.batches.activeCount == 0 {
		s.onDone()
	}
}

// choosePath returns the path of one step.
func (s *sweep) choosePath() path {
	if !s.usesRelay {
		return path{}
	}
	return s.client.chooseRelay(s.client.background.unchecked.With(s.target))
}

// storeResults updates the unconfirmedServers of coins from the target's reply.
func (s *sweep) storeResults(coins []coin.Version, reply *wire.Reply) {
	c := s.client
	isLatest := c.isLatestIncarnation(s.target, reply.Incarnations)
	var entries []Entry
	for index, version := range coins {
		result := reply.Results[index]
		isSuspect := result != replica.ResultPass
		s.hasIssuerTimeout = s.hasIssuerTimeout || result == replica.ResultIssuerTimeout
		switch {
		case !isSuspect && !isLatest:
			continue
		case !isSuspect:
			c.notePassingCoin(s.target, version.Coin)
		case result != replica.ResultSuperseded && result != replica.ResultTransferPending:
		case c.ledger.holdings[version.Coin].isSent && !s.isInteractive:
			// The payee is claiming the coin, which the claim check will confirm.
			isSuspect = false
		default:
			s.doubtful = append(s.doubtful, version.Coin)
		}
		entries = c.ledger.appendUnconfirmedChange(entries, version, s.target, isSuspect)
	}
	c.commit(entries, nil)
}
