package wallet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/lodestone/internal/walletstore"
)

const (
	// MaxEventBatchSize is the most events in one batch of [EventLog.Deliver].
	MaxEventBatchSize = 1000
	// maxBatchJSONSize keeps a batch within 1 MiB, the default limit of nginx for a body.
	maxBatchJSONSize = 1<<20 - 1024
	// maxEventJSONSize bounds an event, except for its key, whose bytes take up to 6 each, and its coins.
	maxEventJSONSize, maxCoinJSONSize = 900, 11
	// The delay after a failed delivery doubles from minDeliveryDelay up to maxDeliveryDelay.
	minDeliveryDelay = 250 * time.Millisecond
	maxDeliveryDelay = time.Minute
)

// Deliver passes the events to consume in order, one batch at a time, until ctx ends, and then returns nil.
// It returns early with [ErrClosed] or [ErrStorage], and with [ErrInvalidRequest] if another call is running.
//
// It repeats a batch until consume returns nil, after delays that grow to a minute, and logs each error. The directory
// stores each batch's bounds first, so after a crash or a failover the next call repeats exactly that batch.
// The first call starts at the oldest event. No other call waits for consume.
//
// After an error that wraps [ErrTooLarge], it passes the same events in batches of half the size,
// which then grow slowly. It also limits a batch to what consume can be expected to process in 10 to 20 s.
//
// The After of a batch is the Next of the previous one, unless the directory was restored,
// or events have reached [EventRetention] before their delivery.
func (l EventLog) Deliver(ctx context.Context, consume func(context.Context, EventPage) error) error {
	if l.host.isDelivering.Swap(true) {
		return fmt.Errorf("%w: Deliver is already running", ErrInvalidRequest)
	}
	defer l.host.isDelivering.Store(false)
	d := delivery{log: l, progress: l.host.database.GetDelivery(), limit: batchLimit{eventCount: MaxEventBatchSize}}
	for delay := minDeliveryDelay; ctx.Err() == nil; {
		err := d.deliverBatch(ctx, consume)
		switch {
		case errors.Is(err, ErrClosed) && l.host.isClosing():
			return ErrClosed
		case l.host.Err() != nil:
			return l.host.Err()
		case err == nil:
			delay = minDeliveryDelay
		case ctx.Err() == nil:
			slog.Warn("events were not delivered, and will be retried", "after", d.progress.Acknowledged,
				"undelivered_events", l.CountUndeliveredEvents(), "retry_within", delay, "error", err)
			waitFor(ctx, delay/2+rand.N(delay/2))
			delay = min(2*delay, maxDeliveryDelay)
		}
	}
	return nil
}

func (h *Host) isClosing() bool {
	h.lifecycleMutex.RLock()
	defer h.lifecycleMutex.RUnlock()
	return h.isClosed
}

// CountUndeliveredEvents returns the number of events that no [EventLog.Deliver] has stored as consumed.
func (l EventLog) CountUndeliveredEvents() int {
	return int(l.GetLastCursor().CountEventsSince(l.host.database.GetDelivery().Acknowledged))
}

// delivery is the state of one call of Deliver.
type delivery struct {
	log EventLog
	// progress is ahead of the stored one by an acknowledgement, which the bounds of the next batch carry.
	progress walletstore.Delivery
	limit    batchLimit
	// splitEnd is the end of the last batch that was too large. No later batch spans
	// it, so a consumer that had stored that one after all gets only whole repeats.
	splitEnd EventCursor
}

// deliverBatch passes the batch in flight, or else a new one, to consume.
func (d *delivery) deliverBatch(ctx context.Context, consume func(context.Context, EventPage) error) error {
	page, err := d.readBatch(ctx)
	if err != nil || len(page.Events) == 0 {
		return err
	}
	isBehind := page.truncate() || len(page.Events) == d.limit.eventCount
	d.progress = walletstore.Delivery{Acknowledged: page.After, BatchEnd: page.Next}
	if err := d.storeProgress(isBehind); err != nil {
		return err
	}
	startTime := time.Now()
	if err := consume(ctx, page); errors.Is(err, ErrTooLarge) && len(page.Events) > 1 {
		slog.Warn("events were not delivered, and will be retried in smaller batches", "error", err)
		if d.splitEnd.CountEventsSince(page.Next) == 0 {
			d.splitEnd = page.Next
		}
		d.limit.recordRefusal(len(page.Events))
		return nil
	} else if err != nil {
		return err
	}
	d.progress.Acknowledged = page.Next
	hasBacklog := d.log.GetLastCursor() != page.Next
	d.limit.recordSuccess(len(page.Events), time.Since(startTime), hasBacklog)
	if !hasBacklog || ctx.Err() != nil {
		return d.storeProgress(false)
	}
	return nil
}

// truncate removes the events of p beyond maxBatchJSONSize, and reports whether there were any.
func (p *EventPage) truncate() bool {
	size := 0
	for index, event := range p.Events {
		size += maxEventJSONSize
		if event.Operation != nil {
			size += 6*len(event.Operation.IdempotencyKey) + maxCoinJSONSize*len(event.Operation.Coins)
		}
		if size > maxBatchJSONSize {
			p.Events, p.Next = p.Events[:index], p.Events[index-1].ID
			return true
		}
	}
	return false
}

func (d *delivery) storeProgress(isUrgent bool) error {
	if database := d.log.host.database; d.progress != database.GetDelivery() {
		return database.StoreDelivery(d.progress, isUrgent)
	}
	return nil
}

// readBatch returns an empty page if no event has come for a while.
func (d *delivery) readBatch(ctx context.Context) (EventPage, error) {
	query := EventQuery{After: &d.progress.Acknowledged, Limit: d.limit.eventCount, Wait: time.Hour}
	for _, end := range []EventCursor{d.progress.BatchEnd, d.splitEnd} {
		if count := end.CountEventsSince(d.progress.Acknowledged); count > 0 {
			query.Limit = min(query.Limit, int(count))
		}
	}
	page, err := d.log.Read(ctx, query)
	if !errors.Is(err, ErrEventCursorExpired) {
		return page, err
	}
	if d.progress != (walletstore.Delivery{}) {
		slog.Error("events have expired before their delivery, which continues at the oldest one", "error", err)
	}
	return d.log.Read(ctx, EventQuery{Limit: d.limit.eventCount})
}
