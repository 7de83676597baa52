package recovery

import (
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	// The timeout of a first retry follows the measured replies, from minRetryTimeout to maxRetryTimeout.
	minRetryTimeout, maxRetryTimeout = 2 * time.Second, 8 * time.Second
	// Later timeouts also leave time for the awaited replies at slowBytesPerSecond.
	slowBytesPerSecond = 125_000
	// maxOpenAttempts is how many attempts at one request accept replies.
	maxOpenAttempts = 4
)

// retryTimer decides when to repeat requests that have large replies. All share one
// exponential backoff, so that the retries on a slow link are few. Its zero value is ready.
type retryTimer struct {
	replyDelay flow.Estimator
	// retryCount counts the retries since the last reply. The latest was sent at retriedAt.
	retryCount int
	retriedAt  time.Duration
	// The latest reply arrived at repliedAt, for a request from repliedSentAt.
	repliedAt, repliedSentAt time.Duration
}

// isDue reports whether a request from sentAt may be repeated at now, while replies of awaitedBytes are missing.
func (t *retryTimer) isDue(sentAt, now time.Duration, awaitedBytes int) bool {
	backoff := flow.Backoff{
		Min: min(max(2*t.replyDelay.GetTimeout(0), minRetryTimeout), maxRetryTimeout),
		Max: maxRetryTimeout + time.Duration(awaitedBytes)*time.Second/slowBytesPerSecond,
	}
	// The reply may be queued behind those to requests of about its age.
	if t.repliedSentAt <= sentAt+backoff.Min {
		sentAt = max(sentAt, t.repliedAt)
	}
	if t.retryCount > 0 {
		sentAt = max(sentAt, t.retriedAt)
	}
	return now-sentAt > backoff.ComputeDelay(t.retryCount)
}

func (t *retryTimer) noteRetry(now time.Duration) { t.retryCount, t.retriedAt = t.retryCount+1, now }

// noteReply records that a request from sentAt was answered at now.
func (t *retryTimer) noteReply(sentAt, now time.Duration) {
	t.replyDelay.AddSample(now - sentAt)
	t.retryCount, t.repliedAt, t.repliedSentAt = 0, now, sentAt
}
