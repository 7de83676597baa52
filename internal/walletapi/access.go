package walletapi

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"example.com/lodestone/wallet"
)

// IsLoopback reports whether host, which has no port, is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// access names the tokens that a route accepts. CredentialFiles.Token is accepted by all but accessBackup.
type access int

const (
	accessDaemon access = iota
	accessMetrics
	// accessBackup accepts CredentialFiles.Token only if Options.Passphrase hides the seed
	// from its holder, because a new token could not take the seed back.
	accessBackup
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
	if c.getToken() == "" {
		return errTokenRequired
	}
	return c.checkToken(c.getToken(), required)
}

// getToken returns the bearer token of the request, or "".
func (c *call) getToken() string {
	if scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

var errTokenRequired = fmt.Errorf("%w: expected the header 'Authorization: Bearer TOKEN' with a token for this route", errUnauthorized)

func (c *call) checkToken(token string, required access) error {
	switch isDaemonToken := isSameSecret(token, *c.options.Credentials.token.Load()); {
	case isDaemonToken && required == accessBackup && c.options.Passphrase == "":
		return fmt.Errorf("%w: a backup without the daemon's passphrase reveals the seed, so it needs the token of --backup-token-file, "+
			"which must differ from the token that spends", errUnauthorized)
	case isDaemonToken,
		required == accessBackup && isSameSecret(token, *c.options.Credentials.backupToken.Load()),
		required == accessMetrics && isSameSecret(token, *c.options.Credentials.metricsToken.Load()):
		return nil
	case c.options.Credentials.findScopes(token) != 0:
		return c.checkScopes(c.options.Credentials.findScopes(token))
	case required == accessWallet && c.tokens != nil:
		id := c.request.PathValue(walletParameter)
		isValid, err := c.tokens.checkToken(id, token)
		if isValid && c.host.AreTokensSuspended() {
			return errTokensSuspended
		}
		// A wallet that is closed in the host too refuses every request itself, except for the repeat of a stored transfer.
		if errors.Is(err, wallet.ErrAccountClosed) {
			if _, hostErr := c.host.Wallet(id); errors.Is(hostErr, wallet.ErrAccountClosed) {
				err = nil
			} else if hostErr != nil && !errors.Is(hostErr, wallet.ErrNotExist) {
				err = hostErr // The history that did not load may have the request.
			}
		}
		if err != nil {
			return err
		}
		if scopes := parseTokenPrefix(token); isValid && scopes != allScopes {
			return c.checkScopes(scopes)
		} else if isValid {
			return nil
		}
	}
	return errTokenRequired
}

// isSameSecret compares digests, which have one length, so that its time reveals nothing about expected.
func isSameSecret(actual, expected string) bool {
	actualDigest, expectedDigest := sha256.Sum256([]byte(actual)), sha256.Sum256([]byte(expected))
	return subtle.ConstantTimeCompare(actualDigest[:], expectedDigest[:]) == 1
}
