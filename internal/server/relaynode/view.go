package relaynode

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/wire"
)

// operatorView is the relay's copy of its server's view. It is never modified.
type operatorView struct {
	gateway.View
	// process and version identify the latest wire.RelayView. They are 0 if the relay needs one.
	process, version uint64
	// clockOffset is the fleet's logical time minus the own clock.
	clockOffset   time.Duration
	fleetSequence uint8
}

// viewTracker follows the views of one server across its processes. It implements gateway.Clock.
type viewTracker struct {
	operator coin.ServerIndex
	// mutex orders the changes of current.
	mutex   sync.Mutex
	current atomic.Pointer[operatorView]
}

func (t *viewTracker) initialize(operator coin.ServerIndex) {
	t.operator = operator
	t.current.Store(new(operatorView))
}

func (t *viewTracker) getView() *operatorView { return t.current.Load() }

// GetStamp returns the stamp of the operator's server at now.
func (t *viewTracker) GetStamp(now time.Duration) replica.Stamp {
	return replica.Stamp(max(now+t.getView().clockOffset, 0) / replica.StampUnit)
}

// applyView adopts received, unless it is older than the current view. A server in recovery may have forgotten
// incarnations, so its view only shows that it does not serve. It reports whether the view has changed.
func (t *viewTracker) applyView(received *wire.RelayView, now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next, process := *t.getView(), received.Processes[t.operator]
	if process == next.process && received.Version < next.version {
		return false
	}
	isNew := process != next.process || received.Version != next.version
	next.process, next.version = process, received.Version
	if received.Serving.Has(t.operator) {
		next.View = gateway.View{
			Version: next.Version, Epoch: received.Epoch, Live: received.Live, Serving: received.Serving,
			Processes: received.Processes, Incarnations: received.Incarnations, Set: received.Set,
		}
		next.clockOffset, next.fleetSequence = received.Clock-now, received.FleetSequence
	} else {
		next.Serving = next.Serving.Without(t.operator)
	}
	if isNew {
		next.Version++
	}
	t.current.Store(&next)
	return isNew
}

// dropView follows the loss of the link to the server. The relay sends no notice until the next view.
func (t *viewTracker) dropView() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if next := *t.getView(); next.process != 0 {
		next.process, next.version, next.Serving = 0, 0, next.Serving.Without(t.operator)
		next.Version++
		t.current.Store(&next)
	}
}
