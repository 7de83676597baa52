package recovery

import "time"

const (
	// minRetryTimeout is the timeout of a request until replies are slower, or retries fail.
	minRetryTimeout = 2 * time.Second
	// maxRetryTimeout applies while the heartbeats of the asked peers arrive, which shows that no reply fills their links.
	// Otherwise maxBlockedRetryTimeout does.
	maxRetryTimeout        = 8 * time.Second
	maxBlockedRetryTimeout = 10 * time.Minute
	// maxOpenAttempts is how many attempts at one request accept replies.
	maxOpenAttempts = 4
)

// retryTimer decides when to repeat requests that have large replies. The timeout follows the measured replies, and
// all requests share one exponential backoff, so that the retries on a slow link are few. Its zero value is ready.
type retryTimer struct {
	// replyDelay is a decaying maximum of the time that a request took.
	replyDelay time.Duration
	// retryCount counts the retries since the last reply, and blockedCount those of blocked requests. The latest was sent at retriedAt.
	retryCount, blockedCount int
	retriedAt                time.Duration
}

// isDue reports whether a request from sentAt may be repeated at now. isBlocked
// means that an asked peer is reachable, but that its heartbeats may be queued behind a reply.
func (t *retryTimer) isDue(sentAt, now time.Duration, isBlocked bool) bool {
	exponent, limit := t.retryCount, maxRetryTimeout
	if isBlocked {
		// If a second peer is blocked too, the own link is the likely cause, and a retry only competes with the replies.
		exponent, limit = 3*t.blockedCount, maxBlockedRetryTimeout
	}
	if t.retryCount > 0 {
		sentAt = max(sentAt, t.retriedAt)
	}
	return now-sentAt > min(max(minRetryTimeout, 2*t.replyDelay)<<min(exponent, 10), limit)
}

func (t *retryTimer) noteRetry(now time.Duration, isBlocked bool) {
	if t.retryCount, t.retriedAt = t.retryCount+1, now; isBlocked {
		t.blockedCount++
	}
}

// noteReply records that a request was answered after delay.
func (t *retryTimer) noteReply(delay time.Duration) {
	*t = retryTimer{replyDelay: max(min(delay, maxBlockedRetryTimeout), t.replyDelay-t.replyDelay/4)}
}
