package walletapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// DaemonRequest is a request on the control socket, which needs no token.
type DaemonRequest struct {
	// Path includes the query.
	Method, Path string
	// IdempotencyKey and RestoreID are the values of their headers, or empty.
	IdempotencyKey, RestoreID string
	// Body is encoded as JSON, unless it is nil.
	Body any
}

// CheckDaemonKey returns an error unless a daemon would get key, the IdempotencyKey of a request, unchanged.
func CheckDaemonKey(key string) error {
	if strings.TrimSpace(key) != key || strings.ContainsFunc(key, isUnprintable) {
		return buildRequestError("the idempotency key is %.64q, expected printable ASCII characters "+
			"without a space at either end", key)
	}
	return nil
}

// daemonError is an error response. It wraps the error of package wallet that has its code.
type daemonError struct {
	Message string `json:"error"`
	Code    string `json:"code"`
	Result  any    `json:"result"`
}

func (e daemonError) Error() string { return e.Message }

func (e daemonError) Unwrap() error {
	if index := slices.IndexFunc(errorKinds, func(kind errorKind) bool { return kind.code == e.Code }); index >= 0 {
		return errorKinds[index].cause
	}
	return nil
}

// Call sends request, and decodes the answer into result, or the result of an error if it has one.
func (d Daemon) Call(ctx context.Context, request DaemonRequest, result any) error {
	response, err := d.send(ctx, request)
	if err != nil {
		return fmt.Errorf("ask the daemon: %w", err)
	}
	defer response.Body.Close()
	var failure daemonError
	if response.StatusCode != http.StatusOK {
		failure.Result = result
		result = &failure
	}
	if err := json.NewDecoder(response.Body).Decode(result); err != nil {
		return fmt.Errorf("read the daemon's answer with status %d: %w", response.StatusCode, err)
	}
	if response.StatusCode != http.StatusOK {
		return failure
	}
	return nil
}

func (d Daemon) send(ctx context.Context, request DaemonRequest) (*http.Response, error) {
	var body bytes.Buffer
	if request.Body != nil {
		if err := json.NewEncoder(&body).Encode(request.Body); err != nil {
			return nil, err
		}
	}
	message, err := http.NewRequestWithContext(ctx, request.Method, "http://localhost"+request.Path, &body)
	if err != nil {
		return nil, err
	}
	for name, value := range map[string]string{keyHeader: request.IdempotencyKey, restoreIDHeader: request.RestoreID} {
		if value != "" {
			message.Header.Set(name, value)
		}
	}
	return (&http.Transport{DisableKeepAlives: true, DialContext: d.dial}).RoundTrip(message)
}
