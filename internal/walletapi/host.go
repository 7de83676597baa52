package walletapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"

	"example.com/lodestone/wallet"
)

const (
	walletParameter = "wallet"
	// HostBalancePath is the route of a host's balance, also on the control socket.
	HostBalancePath = "/v1/host/balance"
	// walletPrefix precedes the path of each wallet route, so a client changes only its base URL.
	walletPrefix = "/wallets/{" + walletParameter + "}"
)

// ServeHost is [Serve] for the wallets of host. CredentialFiles.Token is the administrator's
// token, and a token of tokens opens only its own wallet's routes.
func ServeHost(ctx context.Context, listener net.Listener, host *wallet.Host, tokens *TokenStore, options Options) error {
	if err := tokens.mergeClosures(context.WithoutCancel(ctx), host); errors.Is(err, wallet.ErrCorrupt) {
		options.Logger.Error("the token store is damaged; the tokens that depend on the damaged rows are refused", "error", err)
	} else if err != nil {
		return errors.Join(err, listener.Close())
	}
	s := newService(options)
	s.backend, s.host, s.tokens = host, host, tokens
	s.eventLog = host.EventLog()
	s.sends = newSendQueue(sendSlotCount, sendSlotLease, maxSendQueueTime)
	s.metrics.addGauge("hosted_wallets", "Wallets of the host.", nil, host.WalletCount)
	s.metrics.addBalance(func() wallet.Balance { return host.Balance().Balance })
	s.metrics.addGauge("damaged_wallets", "Hosted wallets that are refused because their stored data is damaged.", nil,
		func() int { return len(host.ListDamagedWallets()) })
	s.metrics.addOpenGapsGauge(func() int { return host.Gap().OpenCount })
	s.metrics.addGauge("tokens_suspended", "1 while the wallets' tokens are refused after lost commits.", nil,
		func() int { return convertToInteger(host.AreTokensSuspended()) })
	return s.run(ctx, listener, listHostRoutes())
}

func listHostRoutes() []route {
	routes := append(listDaemonRoutes(), listAdministrationRoutes()...)
	routes = append(routes, route{http.MethodGet, descriptionPath, accessDaemon, nil, false, (*call).serveDescription})
	for _, item := range listWalletRoutes() {
		if item.path == sendPath {
			item.serve = servePayment((*call).sendHostedCoins)
		} else {
			item.serve = selectWallet(item.requiresKey, item.serve)
		}
		item.path = walletPrefix + item.path
		routes = append(routes, item)
	}
	routes = append(routes, buildTransferRoute(accessWallet))
	return append(routes, listClosedAccountRoutes()...)
}

func listAdministrationRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/wallets", accessDaemon, []string{"after", "limit"}, false, serveJSON((*call).listWallets)},
		{http.MethodPost, "/v1/wallets", accessDaemon, nil, false, serveJSON((*call).createWallet)},
		{http.MethodPost, "/v1" + walletPrefix + "/token", accessDaemon, nil, false, serveJSON((*call).replaceToken)},
		{http.MethodPost, "/v1" + walletPrefix + "/close", accessDaemon, nil, false, serveJSON((*call).closeAccount)},
		buildMintRoute(accessDaemon),
		{http.MethodGet, HostBalancePath, accessDaemon, nil, false, serveJSON((*call).getHostBalance)},
		{http.MethodGet, "/v1/host/gap", accessDaemon, nil, false, serveJSON((*call).getHostGap)},
		{http.MethodPost, "/v1/host/gap/acknowledge", accessDaemon, nil, false, serveJSON((*call).acknowledgeHostGap)},
		{http.MethodPost, resumeTokensPath, accessDaemon, nil, false, serveJSON((*call).resumeTokens)},
		{http.MethodPost, "/v1/host/rotate", accessDaemon, []string{timeoutParameter}, false,
			serveJSON((*call).rotateHostCoins)},
	}
}

// selectWallet returns serve for the wallet in the request's path. With hasKey, a closed account still answers a repeat.
func selectWallet(hasKey bool, serve serveFunc) serveFunc {
	return func(c *call) error {
		if err := c.loadWallet(hasKey); err != nil {
			return err
		}
		return serve(c)
	}
}

// loadWallet sets c.wallet as selectWallet describes.
func (c *call) loadWallet(hasKey bool) (err error) {
	id := c.request.PathValue(walletParameter)
	if hasKey {
		restoreID, _ := c.getRestoreID() // The route reports an invalid header.
		c.wallet, err = c.host.WalletForRepeatWithRestoreID(id, c.getKey(), restoreID)
	} else {
		c.wallet, err = c.host.Wallet(id)
	}
	return convertMissingWallet(id, err)
}

func convertMissingWallet(id string, err error) error {
	if errors.Is(err, wallet.ErrNotExist) {
		return fmt.Errorf("%w: no wallet has the ID %.64q", wallet.ErrNotFound, id)
	}
	return err
}

type walletPage struct {
	Wallets []string `json:"wallets"`
	Next    string   `json:"next,omitempty"`
}

func (c *call) listWallets() (walletPage, error) {
	limit, err := c.getQueryInteger("limit", defaultPageSize, 1, maxPageSize)
	if err == nil {
		err = c.reservePooledMemory(int64(limit) * sizePerListedWallet)
	}
	if err != nil {
		return walletPage{}, err
	}
	ids := c.host.ListWallets(c.request.URL.Query().Get("after"), int(limit)+1)
	if len(ids) > int(limit) {
		return walletPage{ids[:limit], ids[limit-1]}, nil
	}
	return walletPage{Wallets: append([]string{}, ids...)}, nil
}

type walletToken struct {
	ID    string `json:"id"`
	Token string `json:"token,omitempty"`
	// Scopes is empty for a token with all rights.
	Scopes []string `json:"scopes,omitempty"`
}

func (c *call) createWallet() (walletToken, error) {
	var body struct {
		ID            string `json:"id"`
		ShouldRecover bool   `json:"recover"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return walletToken{}, err
	}
	create := c.host.CreateWallet
	if body.ShouldRecover {
		create = c.host.RecoverWallet
	}
	created, err := create(c.request.Context(), body.ID)
	if created != nil {
		err = cmp.Or(c.tokens.closeAgain(c.host, body.ID), err)
	}
	if errors.Is(err, wallet.ErrExists) {
		return walletToken{}, fmt.Errorf("%w; POST /v1/wallets/%s/token gives it a new token", err, body.ID)
	} else if err != nil {
		return walletToken{}, err
	}
	token, err := c.tokens.issueToken(body.ID, allScopes, body.ShouldRecover)
	return walletToken{ID: body.ID, Token: token}, err
}

// replaceToken also replaces the token of a wallet that is damaged or missing, because its recovery keeps the token.
func (c *call) replaceToken() (walletToken, error) {
	// A RawMessage tells an absent field from null, which many encoders write for an empty list.
	var body struct {
		Scopes json.RawMessage `json:"scopes"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return walletToken{}, err
	}
	scopes, err := decodeScopes(body.Scopes)
	if err != nil {
		return walletToken{}, err
	}
	id := c.request.PathValue(walletParameter)
	if _, walletErr := c.host.Wallet(id); walletErr != nil {
		if hasToken, err := c.tokens.hasToken(id, scopes); !hasToken || errors.Is(walletErr, wallet.ErrAccountClosed) {
			return walletToken{}, cmp.Or(err, convertMissingWallet(id, walletErr))
		}
	}
	token, err := c.tokens.issueToken(id, scopes, false)
	c.endRevokedCalls(id)
	if scopes == allScopes {
		return walletToken{ID: id, Token: token}, err
	}
	return walletToken{id, token, scopes.listNames()}, err
}
