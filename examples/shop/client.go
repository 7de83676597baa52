package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const retryDelay = 200 * time.Millisecond

// client calls the HTTP API of a host with one token. It has no proxy, which would see that token.
type client struct {
	// urls holds the base URL of each daemon. A load balancer that probes /readyz would be the only one.
	urls  []string
	token string
}

var httpClient = http.Client{Transport: &http.Transport{}, Timeout: 30 * time.Second}

// request is one call. A change has a key, and the restore ID that was current when the key was created.
type request struct {
	method, path   string
	key, restoreID string
	body           any
}

// refusal is a response with a 4xx status, which is final.
type refusal struct {
	Message string          `json:"error"`
	Code    string          `json:"code"`
	Result  json.RawMessage `json:"result"`
}

func (r *refusal) Error() string { return r.Code + ": " + r.Message }

// call repeats r, on each daemon in turn, until the status is 200 or 4xx. It decodes a success into result.
func (c client) call(ctx context.Context, r request, result any) error {
	for attempt := 0; ; attempt++ {
		err := c.send(ctx, c.urls[attempt%len(c.urls)], r, result)
		if _, isRefused := errors.AsType[*refusal](err); err == nil || isRefused {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s %s: %w; last error: %w", r.method, r.path, ctx.Err(), err)
		case <-time.After(retryDelay):
		}
	}
}

func (c client) send(ctx context.Context, url string, r request, result any) error {
	var body bytes.Buffer
	if r.body != nil {
		if err := json.NewEncoder(&body).Encode(r.body); err != nil {
			return err
		}
	}
	message, err := http.NewRequestWithContext(ctx, r.method, url+r.path, &body)
	if err != nil {
		return err
	}
	message.Header.Set("Authorization", "Bearer "+c.token)
	if r.key != "" {
		message.Header.Set("Idempotency-Key", r.key)
		message.Header.Set("Restore-Id", r.restoreID)
	}
	response, err := httpClient.Do(message)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(result)
	}
	var failure refusal
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil || response.StatusCode >= 500 {
		return fmt.Errorf("status %d: %s", response.StatusCode, failure.Message)
	}
	return &failure
}
