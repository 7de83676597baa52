package transport

import (
	"errors"
	"net"
	"slices"
	"syscall"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// localErrors are the failures of this machine or its network connection.
var localErrors = []error{
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENETDOWN, syscall.ENETUNREACH,
	syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT, syscall.EACCES, syscall.EPERM,
}

// sendFailure is why a packet for one server was not sent.
type sendFailure struct {
	err  error
	time time.Time
	// lacksDescriptor means that no socket could be created. Datagrams use an existing one, so their answers do not disprove that.
	lacksDescriptor bool
}

func (s *remoteServer) recordError(err error) {
	s.failure.Store(&sendFailure{err, time.Now(), errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)})
}

// clearError records an answer of the server.
func (s *remoteServer) clearError(isDatagram bool) {
	if failure := s.failure.Load(); failure != nil && (!isDatagram || !failure.lacksDescriptor) {
		s.failure.Store(nil)
	}
}

// GetServerError returns the latest error of a lookup, dial or send for server.
// It returns nil if there was none after since, or if a later answer of the server has disproved it.
// A slow lookup is an error for as long as it leaves the server without an address.
func (c *Client) GetServerError(server coin.ServerIndex, since time.Time) error {
	if failure := c.servers[server].failure.Load(); failure != nil && !failure.time.Before(since) {
		return failure.err
	}
	return c.servers[server].host.getSlowLookupError()
}

// GetLocalError returns a GetServerError that no server caused, and the number
// of servers that have one: a failed or slow DNS lookup, a missing route, a firewall's
// refusal, or exhausted file descriptors.
func (c *Client) GetLocalError(since time.Time) (serverCount int, localError error) {
	for server := range c.servers {
		err := c.GetServerError(coin.ServerIndex(server), since)
		_, isDNSError := errors.AsType[*net.DNSError](err)
		if isDNSError || slices.ContainsFunc(localErrors, func(target error) bool { return errors.Is(err, target) }) {
			serverCount, localError = serverCount+1, err
		}
	}
	return serverCount, localError
}
