package wallet

import (
	"context"
	"sync"
)

const eventBufferSize = 64

// EventKind is the type of an [Event].
type EventKind string

// The event kinds.
const (
	// EventChange follows each durable change of the coins or the history.
	EventChange EventKind = "change"
	// EventProgress reports the progress of a call of [Wallet.Repair].
	EventProgress EventKind = "progress"
	// EventRepair reports coins that were fixed, in the background or by [Wallet.Repair].
	EventRepair EventKind = "repair"
)

// Event tells a subscriber that something happened.
type Event struct {
	Kind EventKind `json:"kind"`
	// Balance belongs to EventChange.
	Balance *Balance `json:"balance,omitempty"`
	// Progress belongs to EventProgress.
	Progress *Progress `json:"progress,omitempty"`
	// CoinCount and Servers belong to EventRepair.
	CoinCount int   `json:"coin_count,omitempty"`
	Servers   []int `json:"servers,omitempty"`
}

// Progress is the number of finished steps of a call.
type Progress struct {
	Done  int `json:"done"`
	Total int `json:"total"`
}

// Subscribe returns a channel of events, which is closed when ctx ends, the wallet or its
// account is closed, or [Host.RecoverWallet] replaces it. A subscriber that falls 64 events behind loses the oldest;
// [Wallet.History] is the complete record. Subscribers must not modify an event.
func (w *Wallet) Subscribe(ctx context.Context) <-chan Event {
	events := make(chan Event, eventBufferSize)
	w.events.add(events)
	go func() {
		select {
		case <-ctx.Done():
		case <-w.host.closed:
		}
		w.events.remove(events)
	}()
	return events
}

func (w *Wallet) publishChange() {
	w.events.publish(Event{Kind: EventChange, Balance: new(w.Balance())})
}

type eventBroadcaster struct {
	mutex       sync.Mutex
	subscribers map[chan Event]struct{}
	isClosed    bool
}

func (b *eventBroadcaster) add(events chan Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		close(events)
		return
	}
	if b.subscribers == nil {
		b.subscribers = map[chan Event]struct{}{}
	}
	b.subscribers[events] = struct{}{}
}

func (b *eventBroadcaster) remove(events chan Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		delete(b.subscribers, events)
		close(events)
	}
}

// close closes the channels of all present and later subscribers.
func (b *eventBroadcaster) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for events := range b.subscribers {
		close(events)
	}
	b.subscribers, b.isClosed = nil, true
}

func (b *eventBroadcaster) hasSubscribers() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.subscribers) > 0
}

func (b *eventBroadcaster) publish(event Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for events := range b.subscribers {
		if len(events) == cap(events) {
			select {
			case <-events:
			default:
			}
		}
		events <- event
	}
}
