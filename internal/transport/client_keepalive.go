package transport

import (
	"net"
	"time"
)

const (
	// keepaliveInterval is the silence before each TCP keepalive. With less than streamReplyTimeout,
	// isRetransmitting could take a probe in flight for a dead path while a slow server owes a reply.
	keepaliveInterval = streamReplyTimeout
	// keepaliveDuration is how long one call of startKeepalive lasts.
	keepaliveDuration = 3 * keepaliveInterval
	// probeCheckInterval is the time between two looks at the kernel's count of unanswered keepalives.
	probeCheckInterval = time.Second
)

// startKeepalive enables TCP keepalive for keepaliveDuration, and reports whether the connection is live.
// The kernel of a slow server answers the probes, and that of a restarted machine resets the connection.
func (s *clientStream) startKeepalive() (isLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil || s.repliedAt == 0 {
		return false
	}
	if s.keepaliveEndsAt == 0 {
		config := net.KeepAliveConfig{Enable: true, Idle: keepaliveInterval, Interval: keepaliveInterval}
		_ = s.connection.SetKeepAliveConfig(config)
		go s.watchKeepalive(s.connection)
	}
	s.keepaliveEndsAt = readClock() + keepaliveDuration
	return true
}

// watchKeepalive writes an empty message whenever keepalives are answered again after an outage. A server process
// that has ended meanwhile leaves a socket that answers keepalives for a minute, but answers data with a reset.
// Data that is written in the outage would instead be repeated with TCP's exponential backoff.
func (s *clientStream) watchKeepalive(connection *net.TCPConn) {
	for hadOutage := false; sleepContext(s.client.draining, probeCheckInterval); {
		isActive, isIdle := s.continueKeepalive(connection)
		if !isActive {
			return
		}
		hasOutage := hasUnansweredKeepalive(connection)
		if hadOutage && !hasOutage && isIdle {
			// Each write of the stream's writer is whole messages. The reader reports any error.
			_, _ = connection.Write(make([]byte, prefixSize))
		}
		hadOutage = hasOutage
	}
}

// continueKeepalive disables the keepalive of connection once it has expired.
// isIdle means that no read deadline detects a dead connection.
func (s *clientStream) continueKeepalive(connection *net.TCPConn) (isActive, isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != connection {
		return false, false
	}
	if readClock() >= s.keepaliveEndsAt {
		s.keepaliveEndsAt = 0
		_ = connection.SetKeepAlive(false)
		return false, false
	}
	return true, !s.isAwaitingReply
}
