package walletapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestone/wallet"
)

// keepAliveInterval is below the idle timeouts of common proxies.
const keepAliveInterval = 15 * time.Second

// streamEvents writes the wallet's events as server-sent events, starting with
// the current balance, until the client disconnects, its token is replaced, the wallet is closed or the shutdown begins.
func (c *call) streamEvents() error {
	events := c.wallet.Subscribe(c.request.Context())
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	c.response.Header().Set("Content-Type", "text/event-stream")
	c.response.Header().Set("X-Accel-Buffering", "no") // nginx would hold events until its buffer is full.
	message := formatEvent(wallet.Event{Kind: wallet.EventChange, Balance: new(c.wallet.Balance())})
	for c.checkRevocation() == nil && writeMessage(c.response, message) {
		select {
		case event, isOpen := <-events:
			if !isOpen {
				return nil
			}
			message = formatEvent(event)
		case <-keepAlive.C:
			message = ": keep-alive\n\n"
		case <-c.stopping:
			return nil
		}
	}
	return nil
}

func formatEvent(event wallet.Event) string {
	data, _ := json.Marshal(event) // An Event has only strings and integers.
	return fmt.Sprintf("event: %s\ndata: %s\n\n", event.Kind, data)
}

// writeMessage reports whether the client is still connected.
func writeMessage(response http.ResponseWriter, message string) bool {
	setWriteDeadline(response)
	_, err := fmt.Fprint(response, message)
	return err == nil && http.NewResponseController(response).Flush() == nil
}
