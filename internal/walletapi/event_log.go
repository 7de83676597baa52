package walletapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestone/wallet"
)

const (
	// EventLogPath is the route of the event log, also on the control socket.
	EventLogPath = "/v1/event-log"
	// LatestCursor stands for the ID of the newest event.
	LatestCursor = "latest"
	// MaxEventWait is the longest wait of one request for an event.
	MaxEventWait = time.Minute
)

func buildEventLogRoute(required access) route {
	parameters := []string{"after", "limit", "wait_ms"}
	return route{http.MethodGet, EventLogPath, required, parameters, false, serveJSON((*call).readEventLog)}
}

// ParseEventCursor returns the [wallet.EventQuery.After] for text, which is a cursor of log or LatestCursor.
func ParseEventCursor(log wallet.EventLog, text string) (*wallet.EventCursor, error) {
	if text == LatestCursor {
		return new(log.GetLastCursor()), nil
	}
	cursor, err := wallet.ParseEventCursor(text)
	return &cursor, err
}

func (c *call) readEventQuery() (query wallet.EventQuery, err error) {
	limit, limitErr := c.getQueryInteger("limit", wallet.DefaultEventPageSize, 1, wallet.MaxEventPageSize)
	milliseconds, waitErr := c.getQueryInteger("wait_ms", 0, 0, uint64(MaxEventWait.Milliseconds()))
	query.Limit, query.Wait = int(limit), time.Duration(milliseconds)*time.Millisecond
	if parameters := c.request.URL.Query(); parameters.Has("after") {
		query.After, err = ParseEventCursor(c.eventLog, parameters.Get("after"))
	}
	return query, cmp.Or(limitErr, waitErr, err)
}

func (c *call) readEventLog() (wallet.EventPage, error) {
	query, err := c.readEventQuery()
	if err == nil && query.Wait > 0 {
		err = c.awaitEvent(query)
	}
	if err == nil {
		err = c.reserveMemory(int64(query.Limit) * sizePerOperation)
	}
	if err != nil {
		return wallet.EventPage{}, err
	}
	query.Wait = 0
	return c.eventLog.Read(c.request.Context(), query)
}

// awaitEvent holds no memory for the page of query while it waits. The shutdown ends it at once.
func (c *call) awaitEvent(query wallet.EventQuery) error {
	ctx, cancel := context.WithCancel(c.request.Context())
	defer cancel()
	go func() {
		select {
		case <-c.stopping:
			cancel()
		case <-ctx.Done():
		}
	}()
	query.Limit = 1
	_, err := c.eventLog.Read(ctx, query)
	return err
}

// prepareWebhook adds the metrics of Options.Webhook, and returns the function that delivers until its context ends.
func (s *service) prepareWebhook() func(context.Context) error {
	s.metrics.addGauge("undelivered_events", "Events that the webhook's receiver has not confirmed.", nil,
		s.eventLog.CountUndeliveredEvents)
	attempts := s.metrics.factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "webhook_attempts_total", Help: "Requests to the webhook's receiver, by result.",
	}, []string{"result"})
	delivered, failed := attempts.WithLabelValues("ok"), attempts.WithLabelValues("failed")
	return func(ctx context.Context) error {
		return s.eventLog.Deliver(ctx, func(ctx context.Context, page wallet.EventPage) error {
			err := s.options.Webhook.Send(ctx, page)
			if err == nil {
				delivered.Inc()
			} else {
				failed.Inc()
			}
			return err
		})
	}
}
