package fleetwatch

import (
	"context"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
)

const (
	// fetchStagger is the head start of one server over the next, so that one download usually suffices and no server can stall it.
	fetchStagger = 250 * time.Millisecond
	// fetchTimeout bounds one download, and retryInterval is how long one that failed is ignored.
	fetchTimeout  = 15 * time.Second
	retryInterval = 30 * time.Second
)

// Fetcher downloads the successions that servers report to a wallet. It sends nothing
// while the Tracker's fleet is current. It is safe for concurrent use.
type Fetcher struct {
	tracker   *Tracker
	ctx       context.Context
	cancel    context.CancelFunc
	downloads sync.WaitGroup

	mutex   sync.Mutex
	retryAt [coin.MaxServers]time.Time
	pending map[coin.ServerIndex]download
	// idle is closed while pending is empty.
	idle chan struct{}
}

// download is a running or scheduled one, up to sequence.
type download struct {
	sequence int
	cancel   context.CancelFunc
}

// NewFetcher returns a Fetcher for tracker.
func NewFetcher(tracker *Tracker) *Fetcher {
	f := &Fetcher{tracker: tracker, pending: map[coin.ServerIndex]download{}, idle: make(chan struct{})}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	close(f.idle)
	return f
}

func (f *Fetcher) isBehind(sequence int) bool { return sequence > f.tracker.GetFleet().GetSequence() }

// NoteSequence records that server reports sequence as that of its fleet file. It does not block.
func (f *Fetcher) NoteSequence(server coin.ServerIndex, sequence int) {
	if !f.isBehind(sequence) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isPending := f.pending[server]; isPending || f.ctx.Err() != nil || time.Now().Before(f.retryAt[server]) || !f.isBehind(sequence) {
		return
	}
	if len(f.pending) == 0 {
		f.idle = make(chan struct{})
	}
	delay := time.Duration(len(f.pending)) * fetchStagger
	ctx, cancel := context.WithCancel(f.ctx)
	f.pending[server] = download{sequence, cancel}
	f.downloads.Go(func() {
		defer cancel()
		select {
		case <-time.After(delay):
			f.fetchSuccessions(ctx, server, sequence)
		case <-ctx.Done():
		}
		f.finishDownload(server)
	})
}

func (f *Fetcher) fetchSuccessions(ctx context.Context, server coin.ServerIndex, sequence int) {
	current := f.tracker.GetFleet()
	for next := current.GetSequence() + 1; next <= sequence; next = max(next, f.tracker.GetFleet().GetSequence()) + 1 {
		text, err := transport.FetchSuccession(ctx, current.Servers[server].Address, uint8(next), fetchTimeout)
		if err == nil {
			err = f.tracker.AdoptSuccession(text)
		}
		if err != nil {
			f.tracker.logger.Debug("succession not adopted", "server", server, "sequence", next, "error", err)
			return
		}
	}
}

// finishDownload removes the download from server, and cancels those that are no longer needed.
func (f *Fetcher) finishDownload(server coin.ServerIndex) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isBehind(f.pending[server].sequence) {
		f.retryAt[server] = time.Now().Add(retryInterval)
	}
	if delete(f.pending, server); len(f.pending) == 0 {
		close(f.idle)
	}
	for _, other := range f.pending {
		if !f.isBehind(other.sequence) {
			other.cancel()
		}
	}
}

// WaitIdle returns once no download is pending, or after timeout.
func (f *Fetcher) WaitIdle(timeout time.Duration) {
	f.mutex.Lock()
	idle := f.idle
	f.mutex.Unlock()
	select {
	case <-idle:
	case <-time.After(timeout):
	}
}

// Close ends all downloads. None changes the Tracker after it returns.
func (f *Fetcher) Close() {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	f.downloads.Wait()
}
