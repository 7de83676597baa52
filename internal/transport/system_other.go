//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// GetDescriptorLimit returns the lowest limit that a Go process has on the other supported systems.
func GetDescriptorLimit() int { return 10240 }

func limitUnsentBytes(net.Conn) {}

// isRetransmitting assumes that a silent connection is lost. If the server is only slow, that costs one new connection.
func isRetransmitting(net.Conn) bool { return true }

func hasUnansweredKeepalive(net.Conn) bool { return false }

func selectCongestionControl(net.Conn) {}

func allowNonlocalBind(_, _ string, _ syscall.RawConn) error { return nil }
