package walletapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var errInsufficientScope = errors.New("insufficient scope")

// scopeSet has bit i for scopeNames[i]. The values are part of the format of the token store.
type scopeSet uint8

const (
	scopeRead scopeSet = 1 << iota
	scopeReceive
	scopeSend
	// allScopes is the set of a token that was issued without scopes.
	allScopes = scopeRead | scopeReceive | scopeSend
)

var scopeNames = [...]string{"read", "receive", "send"}

// routeScopes holds the scopes of which a token needs one, by method and path without walletPrefix.
// A route that it lacks needs a token without scopes. No route of scopeRead may return a payment.
var routeScopes = map[string]scopeSet{
	"GET " + descriptionPath: allScopes,
	"GET /v1/gap":            allScopes,

	"GET /v1/balance":      scopeRead,
	"GET /v1/coins":        scopeRead,
	"GET /v1/history":      scopeRead,
	"GET /v1/history/{id}": scopeRead,
	"GET /v1/lookup":       scopeRead,
	"GET " + eventsPath:    scopeRead,
	"GET " + EventLogPath:  scopeRead,
	"POST /v1/check":       scopeRead,
	"POST /v1/repair":      scopeRead,
	"GET /v1/wallets":      scopeRead,
	"GET /v1/host/balance": scopeRead,
	"GET /v1/host/gap":     scopeRead,

	"POST /v1/preview": scopeReceive,
	"POST /v1/receive": scopeReceive,

	"POST " + sendPath:         scopeSend,
	"GET /v1/payments/{id}":    scopeSend,
	"POST " + TransferPath:     scopeSend,
	"POST /v1/cancel":          scopeSend,
	"POST /v1/rotate":          scopeSend,
	"POST /v1/gap/acknowledge": scopeSend,
}

// decodeScopes returns the scopes of a request's field, or allScopes if field is absent.
func decodeScopes(field json.RawMessage) (scopeSet, error) {
	if field == nil {
		return allScopes, nil
	}
	var names []string
	if json.Unmarshal(field, &names) != nil {
		return 0, buildRequestError("scopes is %.32s, expected a list of strings", field)
	}
	return parseScopes(names)
}

// parseScopes refuses empty names.
func parseScopes(names []string) (scopes scopeSet, err error) {
	for _, name := range names {
		index := slices.Index(scopeNames[:], name)
		if index < 0 {
			return 0, buildRequestError("scopes has %.16q, expected read, receive or send", name)
		}
		scopes |= 1 << index
	}
	if scopes == 0 {
		return 0, buildRequestError("scopes is empty or null, expected at least one of read, receive and send")
	}
	return scopes, nil
}

func (s scopeSet) listNames() (names []string) {
	for index, name := range scopeNames {
		if s&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// buildTokenPrefix returns the start of a hosted wallet's token with s, which shows its holder what it can do.
func (s scopeSet) buildTokenPrefix() string {
	if s == allScopes {
		return ""
	}
	return strings.Join(s.listNames(), ".") + "."
}

// parseTokenPrefix returns the scopes that token states. They select its row, so a false statement matches no digest.
func parseTokenPrefix(token string) scopeSet {
	names := strings.SplitN(token, ".", len(scopeNames)+1)
	if scopes, err := parseScopes(names[:len(names)-1]); err == nil {
		return scopes
	}
	return allScopes
}

// buildTokenKey returns the key in the token store of the token of walletID with scopes. No wallet ID has a slash.
func buildTokenKey(walletID string, scopes scopeSet) []byte {
	if scopes == allScopes {
		return []byte(walletID)
	}
	return fmt.Appendf(nil, "scoped/%s/%d", walletID, scopes)
}

// checkScopes returns an error unless a valid token that is limited to scopes opens the route of c.
func (c *call) checkScopes(scopes scopeSet) error {
	accepted := routeScopes[c.request.Method+" "+strings.TrimPrefix(c.request.Pattern, walletPrefix)]
	if scopes&accepted != 0 {
		return nil
	}
	expected := "a token without scopes"
	if accepted != 0 {
		expected = strings.Join(accepted.listNames(), " or ")
	}
	return fmt.Errorf("%w: the token has %s, expected %s; nothing was changed",
		errInsufficientScope, strings.Join(scopes.listNames(), " and "), expected)
}
