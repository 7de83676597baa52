package walletapi

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// IsLoopback reports whether host, which has no port, is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// access names the tokens that a route accepts. Options.Token is accepted by all.
type access int

const (
	accessDaemon access = iota
	accessMetrics
	// accessWallet accepts the token of the hosted wallet in the path.
	accessWallet
	// accessPublic needs no token and no known Host, because a probe has neither.
	accessPublic
)

// checkAccess requires a known Host, which stops a web page that rebinds its
// DNS name to this machine, and then a bearer token that required accepts.
func (c *call) checkAccess(required access) error {
	if required == accessPublic {
		return nil
	}
	host := (&url.URL{Host: c.request.Host}).Hostname()
	isAllowed := slices.ContainsFunc(c.options.AllowedHosts, func(allowed string) bool { return strings.EqualFold(allowed, host) })
	if !isAllowed && !IsLoopback(host) {
		return fmt.Errorf("%w: the Host header is %.64q, expected localhost, a loopback address or a name given to --allow-host", errForbiddenHost, host)
	}
	scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); strings.EqualFold(scheme, "Bearer") && token != "" && c.isAccepted(token, required) {
		return nil
	}
	return fmt.Errorf("%w: expected the header 'Authorization: Bearer TOKEN' with a token for this route", errUnauthorized)
}

func (c *call) isAccepted(token string, required access) bool {
	return isSameSecret(token, c.options.Token) ||
		required == accessMetrics && isSameSecret(token, c.options.MetricsToken) ||
		required == accessWallet && c.tokens != nil && c.tokens.isValid(c.request.PathValue(walletParameter), token)
}

// isSameSecret compares digests, which have one length, so that its time reveals nothing about expected.
func isSameSecret(actual, expected string) bool {
	actualDigest, expectedDigest := sha256.Sum256([]byte(actual)), sha256.Sum256([]byte(expected))
	return subtle.ConstantTimeCompare(actualDigest[:], expectedDigest[:]) == 1
}
