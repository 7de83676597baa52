//go:build !linux

package transport

import "net"

// getDescriptorLimit returns the lowest limit that a Go process has on the other supported systems.
func getDescriptorLimit() int { return 10240 }

func limitUnsentBytes(net.Conn) {}
