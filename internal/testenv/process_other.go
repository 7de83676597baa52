//go:build !linux

package testenv

// EnterPrivateNetwork does nothing outside Linux.
func EnterPrivateNetwork() {}

// LowerPriority does nothing outside Linux.
func LowerPriority() {}
