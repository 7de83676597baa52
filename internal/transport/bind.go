package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
)

// listenConfig has no TCP keepalive: idle timeouts and link keepalives find dead connections.
var listenConfig = net.ListenConfig{KeepAlive: -1}

// ListenTCP binds address for another protocol, on the same IP addresses as [Listen].
func ListenTCP(address string) ([]net.Listener, error) { return listenStreams(address) }

// listenStreams binds address, a host:port, for TCP. For a host name it binds
// each of the name's addresses that this machine has, and requires one of its
// IPv4 addresses if it has any.
func listenStreams(address string) ([]net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		listener, err := listenConfig.Listen(context.Background(), "tcp", address)
		if err != nil {
			return nil, err
		}
		return []net.Listener{listener}, nil
	}
	ips, err := lookUpHost(context.Background(), host)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(ips, netip.Addr.Compare) // IPv4 comes first.
	var listeners []net.Listener
	var firstError error
	for _, ip := range slices.Compact(ips) {
		if ip.Is6() && firstError != nil && len(listeners) == 0 && ips[0].Is4() {
			break
		}
		listener, err := listenConfig.Listen(context.Background(), "tcp", net.JoinHostPort(ip.String(), port))
		if err == nil {
			listeners, port = append(listeners, listener), strconv.Itoa(int(getAddrPort(listener.Addr()).Port()))
		} else if firstError = cmp.Or(firstError, err); errors.Is(err, syscall.EADDRINUSE) {
			return nil, errors.Join(err, closeListeners(listeners))
		}
	}
	if len(listeners) == 0 {
		return nil, firstError
	}
	return listeners, nil
}

func closeListeners(listeners []net.Listener) (err error) {
	for _, listener := range listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

func getAddrPort(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	return unmapAddress(tcpAddress.AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
