// Package webhook posts the events of a [wallet.EventLog] to one URL, signed as Standard Webhooks
// (https://www.standardwebhooks.com). Pass [Sender.Send] to [wallet.EventLog.Deliver], which orders and retries.
// A receiver verifies a request with any library of that standard, and decodes its body as a [Message].
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/lodestone/wallet"
)

const (
	// MessageType is the Type of each Message.
	MessageType = "events"
	// Timeout bounds one attempt.
	Timeout = 30 * time.Second
	// maxResponseSize is the most bytes of a response that are read, so that its connection can be reused.
	maxResponseSize = 64 << 10
	// pingTimeout is how long an HTTP/2 connection may be silent before a ping, and then before it is closed.
	pingTimeout = 10 * time.Second
	// idleTimeout closes a connection that no request uses.
	idleTimeout = 90 * time.Second
	// maxSlowAttempts is how many attempts in a row a receiver gets to process one page in time.
	// One that had stored the page would have answered a repeat at once.
	maxSlowAttempts = 3
	// minSlowDuration is the time from which any failure may be the timeout of a gateway, whatever its status.
	minSlowDuration = 5 * time.Second
)

// Message is the body of a request.
type Message struct {
	Type string `json:"type"`
	// Timestamp is the time of the last event.
	Timestamp time.Time        `json:"timestamp"`
	Data      wallet.EventPage `json:"data"`
}

// Sender posts to one URL. It is safe for concurrent use.
type Sender struct {
	url, secretPath string
	client          http.Client
	// slowAttemptCount counts the attempts in a row that the receiver got, and did not answer in time.
	slowAttemptCount atomic.Int32
}

// NewSender returns a Sender to rawURL, which signs with the secrets in the file secretPath; see [LoadOrCreateSecrets].
// rawURL must be HTTPS, or HTTP on loopback, and have no user name or password. It sends nothing.
// The errors to expect are [wallet.ErrInvalidRequest] and [ErrInvalidSecret]. None contains rawURL or a secret.
func NewSender(rawURL, secretPath string) (*Sender, error) {
	if err := CheckURL(rawURL); err != nil {
		return nil, err
	}
	if _, err := LoadOrCreateSecrets(secretPath); err != nil {
		return nil, err
	}
	// A redirect would pass the events to a URL that the operator has not named.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	// A timeout ends only its HTTP/2 stream, so without pings every retry would use the same dead connection.
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, IdleConnTimeout: idleTimeout, TLSHandshakeTimeout: Timeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	client := http.Client{Transport: transport, Timeout: Timeout, CheckRedirect: refuseRedirect}
	return &Sender{url: rawURL, secretPath: secretPath, client: client}, nil
}

// CheckURL returns the error of [NewSender] for rawURL, or nil.
func CheckURL(rawURL string) error {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return fmt.Errorf("%w: the webhook URL is malformed, expected https://HOST/PATH", wallet.ErrInvalidRequest)
	}
	if parsed.User != nil {
		return fmt.Errorf("%w: the webhook URL has a user name or password, expected none; the signature authenticates",
			wallet.ErrInvalidRequest)
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // A name gives the zero value, which is not loopback.
	if parsed.Scheme == "http" && !address.IsLoopback() && !strings.EqualFold(parsed.Hostname(), "localhost") {
		return fmt.Errorf("%w: the webhook URL is HTTP and not loopback, expected HTTPS, because the events show "+
			"every payment's amount and key", wallet.ErrInvalidRequest)
	}
	return nil
}

// Send makes one attempt to post page, which has at least one event, and returns nil after a 2xx status.
// The same page always gets the same webhook-id. It reads the secrets again, so a replaced file takes effect at once.
// The error wraps [wallet.ErrTooLarge] after the status 413, and after three slow failures of the receiver in a row.
func (s *Sender) Send(ctx context.Context, page wallet.EventPage) error {
	var isWritten atomic.Bool
	trace := httptrace.ClientTrace{WroteRequest: func(info httptrace.WroteRequestInfo) { isWritten.Store(info.Err == nil) }}
	request, err := s.buildRequest(httptrace.WithClientTrace(ctx, &trace), page)
	if err != nil {
		return fmt.Errorf("sign the webhook: %w", err)
	}
	startTime := time.Now()
	status, err := s.postRequest(request)
	isSlow := status == http.StatusGatewayTimeout || err != nil && isWritten.Load() && time.Since(startTime) >= minSlowDuration
	if isSlow && s.slowAttemptCount.Add(1) < maxSlowAttempts {
		return err
	}
	if s.slowAttemptCount.Store(0); isSlow || status == http.StatusRequestEntityTooLarge {
		return fmt.Errorf("%w for the receiver: %d events: %w", wallet.ErrTooLarge, len(page.Events), err)
	}
	return err
}

// postRequest returns the status, or 0 without a response, and an error unless it is 2xx.
func (s *Sender) postRequest(request *http.Request) (status int, err error) {
	response, err := s.client.Do(request)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlErr.Err // The path or query may hold a secret of the receiver.
	}
	if err != nil {
		return 0, fmt.Errorf("post the webhook: %w", err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // The status is the answer.
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("post the webhook: the status is %d, expected 2xx", response.StatusCode)
	}
	return response.StatusCode, err
}

func (s *Sender) buildRequest(ctx context.Context, page wallet.EventPage) (*http.Request, error) {
	if len(page.Events) == 0 {
		return nil, fmt.Errorf("%w: the page has no event", wallet.ErrInvalidRequest)
	}
	secrets, err := loadSecrets(s.secretPath)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(Message{MessageType, page.Events[len(page.Events)-1].Time, page})
	if err != nil {
		return nil, err
	}
	id, now := fmt.Sprintf("msg_%s_%s", page.After, page.Next), time.Now()
	signatures := make([]string, len(secrets))
	for index, secret := range secrets {
		signatures[index], err = secret.Sign(id, now, body)
		if err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}
