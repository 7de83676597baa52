package hosts

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	// requestTimeout is far above a host's default timeout, so that it ends only a request that the host has lost.
	requestTimeout = 5 * time.Minute
	sendRoute      = "send"
	// MaxPageSize is the highest limit of ListCoins.
	MaxPageSize = 10000
	// CodeNoResponse is the Error.Code of a request without a complete response.
	CodeNoResponse = "no_response"
)

// OutcomeSaved is the CoinOutcome.Outcome of new money.
const OutcomeSaved = "saved"

// The values of Coin.State that the checks distinguish.
const (
	StateOwned    = "owned"
	StateIncoming = "incoming"
)

// Client calls the accounts of all hosts of a run. It restates docs/http-api.md, and shares no type with the
// product's API. It is safe for concurrent use.
type Client struct {
	workload      *workload.Workload
	urls          []string
	authorization string
	// Payers and payees are different programs, so a receive never waits for the connection of a send.
	sendClient, otherClient *http.Client
}

// CoinOutcome is the result of a receive for one coin.
type CoinOutcome struct {
	ID      coin.ID
	Outcome string
}

type transferResult struct{ Coins []CoinOutcome }

// Coin is one coin of an account.
type Coin struct {
	ID             coin.ID
	Generation     coin.Generation
	State          string
	SuspectServers []int `json:"suspect_servers"`
}

// Error is a response other than 200, or the lack of one.
type Error struct {
	Status  int
	Code    string
	Message string `json:"error"`
	Result  transferResult
}

func (e *Error) Error() string {
	return fmt.Sprintf("status %d, code %s: %s", e.Status, e.Code, e.Message)
}

// IsTemporary reports whether a repeat of the request with the same key may succeed.
func (e *Error) IsTemporary() bool {
	return e.Code == CodeNoResponse || e.Status >= http.StatusInternalServerError || e.Code == "transfer_pending"
}

// NewClient returns a Client that has at most connectionLimit connections to each host, rounded up to an even
// number. Half are for sends. Further requests wait.
func NewClient(plan *control.Plan, connectionLimit int) (*Client, error) {
	certificate, err := deriveCertificate(&plan.Workload)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	c := &Client{workload: &plan.Workload, authorization: "Bearer " + deriveToken(&plan.Workload)}
	poolSize := (connectionLimit + 1) / 2
	transport := &http.Transport{
		MaxConnsPerHost: poolSize, MaxIdleConnsPerHost: poolSize, IdleConnTimeout: 10 * time.Second,
		TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: serverName},
	}
	c.sendClient = &http.Client{Timeout: requestTimeout, Transport: transport}
	c.otherClient = &http.Client{Timeout: requestTimeout, Transport: transport.Clone()}
	scheme := "http://"
	if plan.HostsUseTLS {
		scheme = "https://"
	}
	for _, address := range plan.HostAddresses {
		c.urls = append(c.urls, scheme+address)
	}
	return c, err
}

func (c *Client) buildURL(wallet int, route string) string {
	return c.urls[c.workload.GetHost(wallet)] + "/wallets/" + formatAccountID(wallet) + "/v1/" + route
}

// Send returns the text of the payment of ids from wallet.
func (c *Client) Send(ctx context.Context, wallet int, key string, ids []coin.ID) (string, *Error) {
	var response struct{ Payment string }
	err := c.call(ctx, http.MethodPost, c.buildURL(wallet, sendRoute), key, map[string]any{"coins": ids}, &response)
	return response.Payment, err
}

// Receive presents payment to wallet. An Error may come with outcomes.
func (c *Client) Receive(ctx context.Context, wallet int, key, payment string) ([]CoinOutcome, *Error) {
	var response transferResult
	body := map[string]any{"payment": payment}
	err := c.call(ctx, http.MethodPost, c.buildURL(wallet, "receive"), key, body, &response)
	if err != nil {
		return err.Result.Coins, err
	}
	return response.Coins, nil
}

// ListCoins returns up to limit coins of wallet from the ID from, and the from of the next page, or 0 after the last.
func (c *Client) ListCoins(ctx context.Context, wallet int, from coin.ID, limit int) ([]Coin, coin.ID, *Error) {
	var response struct {
		Coins []Coin
		Next  coin.ID
	}
	url := c.buildURL(wallet, fmt.Sprintf("coins?from=%d&limit=%d", from, limit))
	err := c.call(ctx, http.MethodGet, url, "", nil, &response)
	return response.Coins, response.Next, err
}

func (c *Client) checkHealth(ctx context.Context, host int) *Error {
	return c.call(ctx, http.MethodGet, c.urls[host]+"/healthz", "", nil, nil)
}

// call sends body, and decodes the response into result, unless they are nil.
func (c *Client) call(ctx context.Context, method, url, key string, body, result any) *Error {
	status, text, err := c.exchange(ctx, method, url, key, body)
	switch {
	case err != nil:
	case status != http.StatusOK:
		failure := &Error{Status: status}
		if err = json.Unmarshal(text, failure); err == nil {
			return failure
		}
	case result != nil:
		err = json.Unmarshal(text, result)
	}
	if err != nil {
		return &Error{Status: status, Code: CodeNoResponse, Message: err.Error()}
	}
	return nil
}

func (c *Client) exchange(
	ctx context.Context, method, url, key string, body any,
) (status int, text []byte, err error) {
	if body != nil {
		text, err = json.Marshal(body)
	}
	request, requestErr := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(text))
	if err := errors.Join(err, requestErr); err != nil {
		return 0, nil, err
	}
	request.Host = serverName
	request.Header.Set("Authorization", c.authorization)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	httpClient := c.otherClient
	if strings.HasSuffix(url, "/"+sendRoute) {
		httpClient = c.sendClient
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	return response.StatusCode, text, err
}
