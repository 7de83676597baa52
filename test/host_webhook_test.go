//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"

	"example.com/lodestone/wallet"
	"example.com/lodestone/webhook"
)

// webhookReceiver collects the events that the daemons of a testHost post.
type webhookReceiver struct {
	mutex  sync.Mutex
	events map[wallet.EventCursor]wallet.LogEventType
}

// startWebhookReceiver makes the daemons that start later post their events to a loopback receiver.
func (h *testHost) startWebhookReceiver() *webhookReceiver {
	receiver := &webhookReceiver{events: map[wallet.EventCursor]wallet.LogEventType{}}
	server := httptest.NewServer(receiver)
	h.f.t.Cleanup(server.Close)
	secretPath := filepath.Join(h.f.t.TempDir(), "webhook.secret")
	_, err := webhook.LoadOrCreateSecrets(secretPath)
	requireNoError(h.f.t, err)
	h.webhookFlags = []string{"--webhook-url", server.URL, "--webhook-secret-file", secretPath}
	return receiver
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message webhook.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range message.Data.Events {
		r.events[event.ID] = event.Type
	}
}

// readEventLog returns all events of the host, and the ID of the last one.
func (h *testHost) readEventLog() (events []wallet.LogEvent, last wallet.EventCursor) {
	for query := ""; ; query = "&after=" + last.String() {
		page := h.administer("GET /v1/event-log?limit=10000"+query, "").Events
		if len(page) == 0 {
			return events, last
		}
		events, last = append(events, page...), page[len(page)-1].ID
	}
}

// waitForWholeLog waits until the receiver has exactly the events of the host's log.
func (r *webhookReceiver) waitForWholeLog(h *testHost) {
	waitUntil(h.f.t, func() error {
		events, _ := h.readEventLog()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, event := range events {
			if r.events[event.ID] != event.Type {
				return fmt.Errorf("the receiver lacks the event %s of type %s", event.ID, event.Type)
			}
		}
		if len(events) == 0 || len(r.events) != len(events) {
			return fmt.Errorf("the receiver has %d events, and the log has %d", len(r.events), len(events))
		}
		return nil
	})
}
