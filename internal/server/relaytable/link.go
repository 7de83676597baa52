package relaytable

import (
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// A link may cause workRate units of work a second, about a third of a core, and workBurst at once.
	// A unit is one coin of an IssueRequest, or bytesPerUnit bytes of a message. A message costs messageWork more,
	// and each fix in it fixWork, since a short one too is opened and answered.
	workRate, workBurst                = 500_000, 1 << 17
	bytesPerUnit, messageWork, fixWork = 64, 64, 4
	// viewInterval is how often an unchanged view is repeated, for its clock.
	viewInterval = 5 * time.Second
)

// Link is the link of one relay process.
type Link struct {
	Connection
	// slot is the route.Route.RelaySlot.
	slot   uint8
	frames *relay.SeparateLink

	mutex sync.Mutex
	// status arrived at heardAt. Before the first it is zero, and heardAt is the start of the link.
	status  wire.RelayStatus
	heardAt time.Duration
	budget  flow.TokenBucket
	// sentView is the view that was sent last, at viewSentAt.
	sentView   viewID
	viewSentAt time.Duration
}

type viewID struct{ process, version uint64 }

// Inbound is all that a relay can ask of a server.
type Inbound struct {
	// Fixes are sealed for this server, and alias the driver's buffer.
	Fixes         []route.Request
	IssueRequests []*wire.IssueRequest
	// Pings go to Link.HandlePing after the others are handled.
	Pings []*wire.Ping
	// MalformedCount counts the messages and frames that a relay may not send, and LimitedCount those beyond its rate.
	MalformedCount, LimitedCount uint64
}

// ReadMessages returns the requests among messages, and keeps the relay's status.
func (l *Link) ReadMessages(messages [][]byte, now time.Duration) (in Inbound) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.budget.Refill(now, workRate, workBurst)
	for _, data := range messages {
		if !l.takeWork(messageWork + len(data)/bytesPerUnit) {
			in.LimitedCount++
			continue
		}
		if wire.IsRelayed(data) {
			l.readFixes(&in, data)
			continue
		}
		message, err := wire.ParseMessageFromRelay(data)
		if err != nil {
			in.MalformedCount++
			continue
		}
		switch message := message.(type) {
		case *wire.Ping:
			in.Pings = append(in.Pings, message)
		case *wire.RelayStatus:
			l.status, l.heardAt = *message, now
		case *wire.IssueRequest:
			if l.takeWork(len(message.Coins) + len(message.Lengths)) {
				in.IssueRequests = append(in.IssueRequests, message)
			} else {
				in.LimitedCount++
			}
		}
	}
	return in
}

func (l *Link) takeWork(amount int) bool { return l.budget.Take(amount) == amount }

// readFixes adds the pulled fixes of batch to in. A relay carries no payment and no reply.
func (l *Link) readFixes(in *Inbound, batch []byte) {
	for relayed := range wire.ParseRelayed(batch) {
		//safeguard:false separate-relay-carries-only-fixes
		if relayed.Kind != wire.RelayedPulledFix {
			in.MalformedCount++
			continue
		}
		if !l.takeWork(fixWork) {
			in.LimitedCount++
			continue
		}
		path := route.Route{
			Kind: route.PeerRepair, Peer: l.Operator, RelaySlot: l.slot, Group: relayed.Group, Client: relayed.Client,
		}
		in.Fixes = append(in.Fixes, route.Request{Route: path, Frame: relayed.Frame})
	}
}

// HandlePing measures the link.
func (l *Link) HandlePing(ping *wire.Ping) { l.frames.HandlePing(ping) }

// getStatus returns the latest status, and whether it is recent.
func (l *Link) getStatus(now time.Duration) (status wire.RelayStatus, isLive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.status, now-l.heardAt <= wire.RelayTimeout
}

// sendView sends view if it is new, if the relay has not acknowledged it, or after viewInterval.
func (l *Link) sendView(view *wire.RelayView, now time.Duration) {
	l.mutex.Lock()
	id, age := viewID{view.Processes[l.Operator], view.Version}, now-l.viewSentAt
	isAcknowledged := id == viewID{l.status.ViewProcess, l.status.ViewVersion}
	isDue := id != l.sentView || age >= viewInterval || !isAcknowledged && age >= 2*wire.RelayPingInterval
	if isDue {
		l.sentView, l.viewSentAt = id, now
	}
	l.mutex.Unlock()
	if isDue {
		l.Send(wire.EncodePeerMessage(view), true)
	}
}
