package walletapi

import "slices"

// closedAccountPrefix is walletPrefix for the routes by which the administrator pays out a closed account.
const closedAccountPrefix = "/closed-accounts/{" + walletParameter + "}"

// listClosedAccountRoutes returns the wallet routes that a closed account has. Its own token opens none of them.
func listClosedAccountRoutes() []route {
	routes := slices.DeleteFunc(listWalletRoutes(), func(item route) bool {
		return slices.Contains([]string{"/v1/receive", "/v1/preview", eventsPath}, item.path)
	})
	for index := range routes {
		item := &routes[index]
		item.path, item.access, item.serve = closedAccountPrefix+item.path, accessDaemon, selectClosedAccount(item.serve)
	}
	return routes
}

// selectClosedAccount returns serve for the closed account in the request's path.
func selectClosedAccount(serve serveFunc) serveFunc {
	return func(c *call) (err error) {
		id := c.request.PathValue(walletParameter)
		c.wallet, err = c.host.ClosedAccount(id)
		if err != nil {
			return convertMissingWallet(id, err)
		}
		return serve(c)
	}
}
