package daemon

import (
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
)

// getListenAddress returns the local address to bind for address, which is one of the server's own in the fleet file.
func (p *process) getListenAddress(ctx context.Context, address string) string {
	host, port, _ := net.SplitHostPort(address) // fleet.New has validated it.
	if p.ListenHost != "" {
		host = p.ListenHost
	} else if isLoopbackAlias(ctx, host) {
		p.Logger.Info("the host name resolves to loopback on this machine; binding all interfaces", "address", address)
		host = ""
	}
	return net.JoinHostPort(host, port)
}

// isLoopbackAlias reports whether host is a name other than localhost that resolves to
// loopback. Debian's /etc/hosts maps the machine's own name to 127.0.1.1, for example.
func isLoopbackAlias(ctx context.Context, host string) bool {
	labels := strings.Split(strings.ToLower(host), ".")
	if _, err := netip.ParseAddr(host); err == nil || slices.Contains(labels, "localhost") || strings.HasPrefix(labels[0], "ip6-lo") {
		return false
	}
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // Binding host reports the error.
	return slices.ContainsFunc(addresses, netip.Addr.IsLoopback)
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
