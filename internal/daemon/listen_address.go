package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"

	"example.com/lodestone/internal/transport"
)

// listenAddress is a local host:port to bind, with the IP addresses of its host if that is a name.
type listenAddress struct {
	text string
	ips  []netip.Addr
}

// listenAddresses is what a server binds for its three addresses.
type listenAddresses struct{ wallet, peer, status listenAddress }

// resolveListenAddresses looks each host name up once, because one lookup can take many seconds.
func (p *process) resolveListenAddresses(ctx context.Context) (resolved listenAddresses, err error) {
	ipsByHost := map[string][]netip.Addr{}
	resolveAddress := func(address string) listenAddress {
		host, port, _ := net.SplitHostPort(address) // fleet.New has validated it.
		host = cmp.Or(p.ListenHost, host)
		_, parseError := netip.ParseAddr(host)
		if parseError != nil && ipsByHost[host] == nil && err == nil {
			ipsByHost[host], err = transport.LookUpHost(ctx, "ip", host)
		}
		if p.ListenHost == "" && isLoopbackAlias(host, ipsByHost[host]) {
			p.Logger.Info("the host name resolves to loopback on this machine; binding all interfaces", "address", address)
			host = ""
		}
		return listenAddress{net.JoinHostPort(host, port), ipsByHost[host]}
	}
	own := p.Fleet.Servers[p.self]
	resolved.status = resolveAddress(own.StatusAddress)
	resolved.wallet, resolved.peer = resolveAddress(own.Address), resolveAddress(own.PeerAddress)
	return resolved, err
}

// isLoopbackAlias reports whether host is a name other than localhost whose ips include
// loopback. Debian's /etc/hosts maps the machine's own name to 127.0.1.1, for example.
func isLoopbackAlias(host string, ips []netip.Addr) bool {
	labels := strings.Split(strings.ToLower(host), ".")
	isLocalhost := slices.Contains(labels, "localhost") || strings.HasPrefix(labels[0], "ip6-lo")
	return !isLocalhost && slices.ContainsFunc(ips, netip.Addr.IsLoopback)
}

// ExplainStartError adds the operator's next step to the errors that a machine's configuration causes.
func ExplainStartError(err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError && errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w; the server runs as user %d, who must own %s and its directory: correct that with chown -R", err, os.Geteuid(), pathError.Path)
	}
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return fmt.Errorf("%w; no interface of this machine has that address: correct the fleet file or, behind NAT, pass --listen-host 0.0.0.0", err)
	}
	return err
}
