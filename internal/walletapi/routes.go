package walletapi

import (
	_ "embed"
	"net/http"
)

const (
	descriptionPath = "/openapi.yaml"
	eventsPath      = "/v1/events"
	healthPath      = "/healthz"
	metricsPath     = "/metrics"
	readinessPath   = "/readyz"
	sendPath        = "/v1/send"
)

//go:embed openapi.yaml
var description []byte

// route is one operation of openapi.yaml.
type route struct {
	method, path    string
	access          access
	queryParameters []string
	requiresKey     bool
	serve           serveFunc
}

// listWalletRoutes returns the routes that act on one wallet.
func listWalletRoutes() []route {
	timeout := []string{timeoutParameter}
	receiveParameters := []string{requiredCountParameter, amountParameter, allOrNothingParameter, timeoutParameter}
	return []route{
		{http.MethodGet, "/v1/balance", accessWallet, nil, false, serveJSON((*call).getBalance)},
		{http.MethodGet, "/v1/gap", accessWallet, nil, false, serveJSON((*call).getGap)},
		{http.MethodPost, "/v1/gap/acknowledge", accessWallet, nil, false, serveJSON((*call).acknowledgeGap)},
		{http.MethodGet, "/v1/coins", accessWallet, []string{"from", "limit", "state"}, false, serveJSON((*call).listCoins)},
		{http.MethodGet, "/v1/history", accessWallet, []string{"before", "after", "limit"}, false, serveJSON((*call).listHistory)},
		{http.MethodGet, "/v1/history/{id}", accessWallet, nil, false, serveJSON((*call).getOperation)},
		{http.MethodGet, "/v1/lookup", accessWallet, []string{keyParameter}, false, serveJSON((*call).findOperation)},
		{
			http.MethodGet, "/v1/payments/{id}", accessWallet, []string{qrParameter}, false,
			servePayment((*call).getPayment),
		},
		{http.MethodPost, sendPath, accessWallet, nil, true, servePayment((*call).sendCoins)},
		{http.MethodPost, "/v1/preview", accessWallet, []string{requiredCountParameter, timeoutParameter}, false, serveJSON((*call).previewPayment)},
		{http.MethodPost, "/v1/receive", accessWallet, receiveParameters, true, serveTransfer((*call).receivePayment)},
		{http.MethodPost, "/v1/cancel", accessWallet, timeout, true, serveTransfer((*call).cancelPayment)},
		{http.MethodPost, "/v1/rotate", accessWallet, timeout, true, serveTransfer((*call).rotateCoins)},
		{http.MethodPost, "/v1/check", accessWallet, timeout, false, serveJSON((*call).checkCoins)},
		{http.MethodPost, "/v1/repair", accessWallet, timeout, false, serveJSON((*call).repairCoins)},
		{http.MethodGet, eventsPath, accessWallet, nil, false, (*call).streamEvents},
		{http.MethodGet, descriptionPath, accessWallet, nil, false, (*call).serveDescription},
	}
}

// listDaemonRoutes returns the routes that act on the whole daemon.
func listDaemonRoutes() []route {
	return []route{
		{http.MethodPost, backupPath, accessBackup, nil, false, (*call).serveBackup},
		buildEventLogRoute(accessDaemon),
		{http.MethodGet, healthPath, accessPublic, nil, false, serveJSON((*call).getHealth)},
		{http.MethodGet, readinessPath, accessPublic, nil, false, serveJSON((*call).getReadiness)},
		{http.MethodGet, metricsPath, accessMetrics, nil, false, (*call).serveMetrics},
	}
}

func serveJSON[Result any](getResult func(*call) (Result, error)) serveFunc {
	return func(c *call) error {
		result, err := getResult(c)
		if err == nil {
			writeJSON(c.response, http.StatusOK, result)
		}
		return err
	}
}

func (c *call) serveDescription() error {
	setWriteDeadline(c.response)
	c.response.Header().Set("Content-Type", "application/yaml")
	_, _ = c.response.Write(description)
	return nil
}
