package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// updateTimeout bounds the question of UpdateFleet, but not the download that follows.
	updateTimeout = 2 * time.Second
	// unitRetryInterval is how long a running wallet without coins waits after a failure to confirm its fleet.
	unitRetryInterval = time.Minute
)

// ErrOutdatedFleet accompanies the [ErrNoQuorum] of [Wallet.ConfirmFleet] if servers have a succession that the wallet lacks.
var ErrOutdatedFleet = errors.New("the wallet lacks a succession")

// UpdateFleet asks the servers for up to 4 s whether the fleet has a later succession, and returns the fleet.
// A wallet that is not running thus learns a new unit or denomination. Without answers the known fleet stands.
func (w *Wallet) UpdateFleet(ctx context.Context) *fleet.Fleet {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	_ = w.probeFleet(ctx)
	return w.host.follower.AwaitFleet()
}

// ConfirmFleet is [Wallet.UpdateFleet] for a caller that must not act on an outdated fleet. It returns
// [ErrNoQuorum], beside the known fleet, unless 13 servers answer in time and have no later succession.
func (w *Wallet) ConfirmFleet(ctx context.Context) (*fleet.Fleet, error) {
	if err := w.host.Err(); err != nil {
		return w.Fleet(), err
	}
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(ctx, 0))
	defer cancel()
	quorumSize, diagnosis := quorum.Size(fleet.ServerCount).Quorum(), w.startDiagnosis(ctx, 0)
	for {
		err := w.probeFleet(ctx)
		servers := w.host.follower.AwaitFleet()
		confirmedCount, _ := w.host.answers.countSequences(diagnosis.startTime, servers.GetSequence())
		switch {
		case confirmedCount >= quorumSize:
			diagnosis.finish(false)
			return servers, nil
		case err != nil || errors.Is(ctx.Err(), context.Canceled):
			diagnosis.finish(false)
			return servers, cmp.Or(err, ctx.Err())
		case ctx.Err() != nil:
			const subject = "the fleet's current unit, denominations and mint key are unknown"
			cause := diagnosis.finish(true)
			// One faulty server may report any sequence.
			if _, laterCount := w.host.answers.countSequences(processStartTime, servers.GetSequence()); laterCount > 1 {
				cause = fmt.Sprintf("its download from %d servers has not finished", laterCount)
				return servers, fmt.Errorf("%w: %w", ErrOutdatedFleet, buildQuorumError(subject, cause, "nothing was changed"))
			}
			return servers, buildQuorumError(subject, cause, "nothing was changed")
		}
		select {
		case <-ctx.Done():
		case <-time.After(minSilence):
		}
	}
}

// probeFleet asks the servers about one coin, so that their replies show any succession.
func (w *Wallet) probeFleet(ctx context.Context) error {
	_, err := watchClaims(ctx, w.client, []client.Claim{{Version: coin.Version{Generation: 1}}})
	return err
}

// countSequences returns how many of the servers that have answered since startTime
// have the fleet sequence sequence or an earlier one, and how many a later one.
func (l *answerLog) countSequences(startTime time.Time, sequence int) (confirmedCount, laterCount int) {
	for server := range l.answerTimes {
		switch {
		case l.answerTimes[server].Load() <= int64(startTime.Sub(processStartTime)):
		case int(l.sequences[server].Load()) <= sequence:
			confirmedCount++
		default:
			laterCount++
		}
	}
	return confirmedCount, laterCount
}

// learnUnitWhileEmpty confirms the fleet of a wallet that has neither a unit nor a coin,
// and so sends no other request. It returns after that, or once ctx ends.
func (w *Wallet) learnUnitWhileEmpty(ctx context.Context) {
	for w.Fleet().GetUnit() == (fleet.Unit{}) && w.countCoins() == 0 {
		if _, err := w.ConfirmFleet(ctx); !errors.Is(err, ErrNoQuorum) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(unitRetryInterval):
		}
	}
}
