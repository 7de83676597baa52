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

// nonlocalListenConfig also binds an address that this machine lacks, where the system allows that.
var nonlocalListenConfig = net.ListenConfig{KeepAlive: -1, Control: allowNonlocalBind}

// ListenTCP binds address for another protocol, on the same IP addresses as [Listen].
// knownIPs is as in ListenerOptions.
func ListenTCP(address string, knownIPs []netip.Addr) ([]net.Listener, error) {
	listeners, _, err := listenStreams(address, knownIPs)
	return listeners, err
}

// listenStreams binds address, a host:port, for TCP. For a host name it binds each of the name's addresses. This
// machine must have one of them, and one of the IPv4 addresses if there are any. missingIPs lists the others.
// On Linux those are bound too, and start to work when the machine gets them, as after duplicate address detection.
func listenStreams(
	address string, knownIPs []netip.Addr,
) (listeners []net.Listener, missingIPs []netip.Addr, err error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		listener, err := listenConfig.Listen(context.Background(), "tcp", address)
		if err != nil {
			return nil, nil, err
		}
		return []net.Listener{listener}, nil, nil
	}
	ips := slices.Clone(knownIPs)
	if len(ips) == 0 {
		ips, err = LookUpHost(context.Background(), "ip", host)
	}
	if err != nil {
		return nil, nil, err
	}
	slices.SortFunc(ips, netip.Addr.Compare) // IPv4 comes first.
	var bindError error
	for _, ip := range slices.Compact(ips) {
		if ip.Is6() && len(listeners) == 0 && ips[0].Is4() {
			break
		}
		listener, err := listenConfig.Listen(context.Background(), "tcp", net.JoinHostPort(ip.String(), port))
		switch {
		case err == nil:
			listeners, port = append(listeners, listener), strconv.Itoa(int(getAddrPort(listener.Addr()).Port()))
		case errors.Is(err, syscall.EADDRINUSE):
			return nil, nil, errors.Join(err, closeListeners(listeners))
		default:
			missingIPs, bindError = append(missingIPs, ip), cmp.Or(bindError, err)
		}
	}
	if len(listeners) == 0 {
		return nil, nil, bindError
	}
	for _, ip := range missingIPs {
		listener, err := nonlocalListenConfig.Listen(context.Background(), "tcp", net.JoinHostPort(ip.String(), port))
		if err == nil {
			listeners = append(listeners, listener)
		}
	}
	return listeners, missingIPs, nil
}

// hasLocalAddress reports whether ip is usable on this machine.
func hasLocalAddress(ip netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err == nil {
		_ = socket.Close()
	}
	return err == nil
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
