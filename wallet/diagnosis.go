package wallet

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/wire"
)

const (
	// probeDuration is how long before its timeout a call asks every server for a sign of life.
	probeDuration = 2 * time.Second
	// minSilence is the shortest time without an answer that shows a server to be unreachable.
	minSilence = 200 * time.Millisecond
)

// answerLog holds when each server last answered any wallet of a host. It implements client.Observer.
type answerLog struct {
	// The times are durations since processStartTime. serviceTimes counts only answers with wire.StatusOK.
	answerTimes, serviceTimes [fleet.ServerCount]atomic.Int64
	// sequences holds the fleet sequence of each server's last answer.
	sequences [fleet.ServerCount]atomic.Int32
	// requestTime is when a wallet of the host last sent a request.
	requestTime atomic.Int64
	// probeTime is when a call last sent a probe.
	probeTime atomic.Int64
	// follower is told the fleet sequence of each answer.
	follower *walletnet.Follower
}

var processStartTime = time.Now()

func (l *answerLog) ObserveRequest(coin.ServerIndex, *wire.Request) {
	l.requestTime.Store(int64(time.Since(processStartTime)))
}

func (*answerLog) ObserveRepair(coin.ServerIndex, []coin.Version) {}
func (*answerLog) ObserveExpiredTickets(int)                      {}

func (*answerLog) ObserveTickets(coin.ServerIndex, []coin.Version, quorum.Epoch, []wire.Ticket, time.Duration) {
}

func (l *answerLog) ObserveReply(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply, _ time.Duration) {
	l.follower.NoteSequence(server, int(reply.FleetSequence))
	l.sequences[server].Store(int32(reply.FleetSequence))
	now := int64(time.Since(processStartTime))
	if l.answerTimes[server].Store(now); reply.Status == wire.StatusOK {
		l.serviceTimes[server].Store(now)
	}
}

// claimProbe reports whether a call that counts the answers from startTime may send a probe.
// It shares the answers to any that was sent since.
func (l *answerLog) claimProbe(startTime time.Time) bool {
	last := l.probeTime.Load()
	return last < int64(startTime.Sub(processStartTime)) && l.probeTime.CompareAndSwap(last, int64(time.Since(processStartTime)))
}

func countSince(times *[fleet.ServerCount]atomic.Int64, since time.Time) (count int) {
	for server := range times {
		if times[server].Load() > int64(since.Sub(processStartTime)) {
			count++
		}
	}
	return count
}

// diagnosis finds out why one call has no quorum.
type diagnosis struct {
	connection *walletnet.Connection
	answers    *answerLog
	startTime  time.Time
	timeout    time.Duration
	probeTimer *time.Timer
	// isPageUnanswered means that a search ended in an outage, which the answers before it do not show.
	isPageUnanswered bool
}

func (w *Wallet) startDiagnosis(ctx context.Context, coinCount int) *diagnosis {
	return startDiagnosis(computeTimeout(ctx, coinCount), w.client, w.host.connection, &w.host.answers)
}

// startDiagnosis precedes a call of prober with timeout. A call may be silent for long, or have had
// its answers before an outage, so one that is about to time out is accompanied by a probe.
func startDiagnosis(timeout time.Duration, prober *client.Client, connection *walletnet.Connection, answers *answerLog) *diagnosis {
	d := &diagnosis{connection: connection, answers: answers, startTime: time.Now(), timeout: timeout}
	sendProbe := func() {
		prober.Watch([]client.Claim{{Version: coin.Version{Generation: 1}}}, probeDuration, func([]client.CoinStatus, error) {})
	}
	if timeout > probeDuration {
		// Calls that end within minSilence/2 of each other share a probe.
		d.probeTimer = time.AfterFunc(timeout-probeDuration+minSilence/2, func() {
			if answers.claimProbe(d.startTime.Add(timeout - probeDuration)) {
				sendProbe()
			}
		})
	} else if timeout >= minSilence && answers.requestTime.Load() != 0 {
		// A short call can lie between two requests of an earlier transfer that it awaits, and those go only to the servers that have not answered.
		d.probeTimer = time.AfterFunc(timeout/2, func() {
			needsProbe := !d.hasSentRequest() || countSince(&answers.answerTimes, d.startTime) < quorum.Size(fleet.ServerCount).PaymentQuorum()
			if needsProbe && answers.claimProbe(d.startTime) {
				sendProbe()
			}
		})
	}
	return d
}

func (d *diagnosis) hasSentRequest() bool {
	return d.answers.requestTime.Load() >= int64(d.startTime.Sub(processStartTime))
}

// finish ends d. If lacksQuorum, it returns the cause as a clause, and otherwise only a failure of this machine.
func (d *diagnosis) finish(lacksQuorum bool) string {
	if d.probeTimer != nil {
		d.probeTimer.Stop()
	}
	failedCount, localError := d.connection.GetTransport().GetLocalError(d.startTime)
	localCause := ""
	if localError != nil {
		localCause = fmt.Sprintf("this machine could not send to %d servers (%v)", failedCount, localError)
	}
	if !lacksQuorum {
		return localCause
	}
	since, isTimeout := d.startTime, time.Since(d.startTime) >= d.timeout
	if isTimeout {
		since = since.Add(max(d.timeout-probeDuration, 0))
	}
	answerCount, serviceCount := countSince(&d.answers.answerTimes, since), countSince(&d.answers.serviceTimes, since)
	size := quorum.Size(fleet.ServerCount)
	quorumSize, timeout := size.PaymentQuorum(), d.timeout.Round(time.Millisecond)
	otherVersion, otherCount := d.connection.GetTransport().GetOtherVersion(d.startTime)
	switch {
	case answerCount < quorumSize && (answerCount+otherCount >= quorumSize || otherCount > max(answerCount, 1)):
		return describeVersionMismatch(otherVersion, otherCount)
	// A server that lacks a TCP connection still answers the probe, so it can be in both counts.
	case localError != nil && serviceCount-failedCount < quorumSize && answerCount+failedCount >= quorumSize:
		return localCause
	case isTimeout && d.connection.GetTransport().GetSlowStreams().Len()+serviceCount >= quorumSize && serviceCount < quorumSize:
		return fmt.Sprintf("the timeout of %v ended while data was still in transit on a slow network connection", timeout)
	case answerCount < quorumSize && timeout == 0:
		return "the timeout ended before this step could wait for the servers"
	case answerCount < quorumSize && isTimeout && d.timeout < minSilence:
		return fmt.Sprintf("the timeout of %v ended when %d of %d servers had answered", timeout, answerCount, fleet.ServerCount)
	case isTimeout && !d.hasSentRequest():
		return fmt.Sprintf("the timeout of %v ended before this wallet had sent a request, as on a slow disk", timeout)
	case answerCount < size.Quorum():
		return fmt.Sprintf("fewer than %d servers were reachable (%d of %d answered within %v)",
			size.Quorum(), answerCount, fleet.ServerCount, time.Since(since).Round(time.Millisecond))
	// A search needs no payment quorum, and may not have awaited a 14th answer.
	case d.isPageUnanswered && serviceCount >= size.Quorum():
		return fmt.Sprintf("fewer than %d servers were reachable at the end of the search (%d of %d had answered earlier)",
			size.Quorum(), answerCount, fleet.ServerCount)
	case answerCount < quorumSize:
		return fmt.Sprintf("only %d of %d servers were reachable, and a transfer or repair needs %d", answerCount, fleet.ServerCount, quorumSize)
	case serviceCount < quorumSize:
		return fmt.Sprintf("%d of the %d servers that answered are still recovering", answerCount-serviceCount, answerCount)
	case isTimeout:
		return fmt.Sprintf("the timeout of %v ended while %d of %d servers were answering", timeout, answerCount, fleet.ServerCount)
	default:
		return fmt.Sprintf("%d of %d servers answered, but fewer than %d of them agreed", answerCount, fleet.ServerCount, size.Quorum())
	}
}

func describeVersionMismatch(serverVersion, serverCount int) string {
	outdated := "this wallet's software"
	if serverVersion < wire.Version {
		outdated = "those servers"
	}
	return fmt.Sprintf("%d of %d servers use wire version %d and this wallet uses version %d, so %s must be upgraded",
		serverCount, fleet.ServerCount, serverVersion, wire.Version, outdated)
}

// formatCause returns the clause that continues a sentence with cause, which may be empty.
func formatCause(cause string) string {
	if cause == "" {
		return ""
	}
	return " because " + cause
}

func buildQuorumError(subject, cause, consequence string) error {
	return fmt.Errorf("%w: %s%s; %s, try again later", ErrNoQuorum, subject, formatCause(cause), consequence)
}
