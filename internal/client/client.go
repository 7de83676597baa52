package client

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Errors of operations.
var (
	ErrClosed            = errors.New("wallet is closed")
	ErrNoQuorum          = errors.New("quorum not reached")
	ErrInsufficientCoins = errors.New("insufficient coins")
	ErrNotOwned          = errors.New("coin is not owned")
	ErrInvalidOffer      = errors.New("invalid payment")
)

// minParallelCount is the fewest coins whose derivations repay starting goroutines.
const minParallelCount = 64

// Cancel ends an operation early, as its timeout would.
type Cancel func()

// Client is one run of one wallet.
type Client struct {
	config Config
	size   quorum.Size

	// mutex guards every field below.
	mutex sync.Mutex
	// callbacks run after the next unlock.
	callbacks []func()
	// closeError is nil until Close or a storage failure.
	closeError error
	jitter     rand.PCG
	// nonces is nil while the lock is free.
	nonces     *nonceBuffer
	operations []*operation
	ledger     ledger

	calls     map[channel.RequestID]*call
	roundTrip roundTrip
	// serving holds the servers that probably serve, by the latest notice and the replies since.
	serving quorum.Set
	keys    keyTable

	// deliveringCount is the number of running transfers; idleWaiters wait for it to reach 0.
	deliveringCount int
	idleWaiters     []*operation
	transfers       transferQueue

	// isStarted means that background work runs.
	isStarted, isAuditing bool
	subscriber            subscriber
	repairs               repairScheduler
	repairOperations      []*repairOperation
	claims                claimChecker
}

// New returns a Client in the state that entries describe. It sends nothing.
func New(config Config, entries iter.Seq[Entry]) *Client {
	c := &Client{config: config, size: config.Fleet.Size, calls: map[channel.RequestID]*call{}}
	c.config.Random = cmp.Or(config.Random, cryptorand.Reader)
	c.mutex.Lock()
	defer c.unlock()
	c.jitter.Seed(c.drawSecret(), c.drawSecret())
	c.ledger.holdings = map[coin.ID]holding{}
	c.serving = c.size.All()
	if entries != nil {
		for entry := range entries {
			c.ledger.apply(&entry)
		}
	}
	return c
}

// Close stops all work. Running operations end with ErrClosed; their intents stay stored.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.unlock()
	c.closeWithError(ErrClosed)
}

func (c *Client) closeWithError(err error) {
	if c.closeError != nil {
		return
	}
	c.closeError = err
	c.stopBackground()
	for len(c.operations) > 0 {
		c.operations[0].end(err)
	}
}

// unlock releases the lock and runs the callbacks that were queued under it.
func (c *Client) unlock() {
	callbacks := c.callbacks
	c.callbacks = nil
	if c.nonces != nil {
		nonceBufferPool.Put(c.nonces)
		c.nonces = nil
	}
	c.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

func (c *Client) queueCallback(callback func()) { c.callbacks = append(c.callbacks, callback) }

// forEach calls task for each index below count. The calls may run in parallel.
func (c *Client) forEach(count int, task func(index int)) {
	if c.config.ForEach != nil && count >= minParallelCount {
		c.config.ForEach(count, task)
		return
	}
	for index := range count {
		task(index)
	}
}

func (c *Client) now() time.Duration { return c.config.Host.Now() }

// drawSecret returns 64 bits of Config.Random.
func (c *Client) drawSecret() uint64 {
	var secret [8]byte
	c.fillRandom(secret[:])
	return binary.LittleEndian.Uint64(secret[:])
}

// drawDuration returns a random duration up to limit.
func (c *Client) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.jitter.Uint64() % uint64(limit+1))
}

// addJitter returns a random duration from delay to 1.5 times delay.
func (c *Client) addJitter(delay time.Duration) time.Duration {
	return delay + c.drawDuration(delay/2)
}

// computeBackoff returns the jittered delay before retry number retryCount, which starts at 0.
func (c *Client) computeBackoff(minDelay, maxDelay time.Duration, retryCount int) time.Duration {
	return c.addJitter(min(minDelay<<min(retryCount, 16), maxDelay))
}

// timer is a Host timer whose callback runs under the lock, and never after stop or Close.
type timer struct {
	handle    Timer
	isStopped bool
}

func (c *Client) startTimer(delay time.Duration, callback func()) *timer {
	t := &timer{}
	t.handle = c.config.Host.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.unlock()
		if !t.isStopped && c.closeError == nil {
			t.isStopped = true
			callback()
		}
	})
	return t
}

// isPending reports whether t, which may be nil, will still fire.
func (t *timer) isPending() bool { return t != nil && !t.isStopped }

// stop cancels t, which may be nil.
func (t *timer) stop() {
	if t.isPending() {
		t.isStopped = true
		t.handle.Stop()
	}
}

// commit applies entries and stores them. If then is not nil, it runs under the
// lock once they are synced. A storage failure closes the Client.
func (c *Client) commit(entries []Entry, then func()) {
	for index := range entries {
		entry := &entries[index]
		if entry.Kind == EntrySaved || entry.Kind == EntryAdopted || entry.Kind == EntrySpent {
			entry.HeldGeneration = c.ledger.holdings[entry.Version.Coin].generation
		}
		c.ledger.apply(entry)
	}
	switch {
	case len(entries) == 0 && then != nil:
		then()
	case len(entries) == 0:
	case then == nil:
		c.config.Host.Append(entries, nil)
	default:
		c.config.Host.Append(entries, func(err error) {
			c.mutex.Lock()
			defer c.unlock()
			if err != nil {
				c.closeWithError(fmt.Errorf("store wallet entries: %w", err))
			} else if c.closeError == nil {
				then()
			}
		})
	}
}

// operation is one call of a public method that has not reported yet.
type operation struct {
	client  *Client
	timer   *timer
	isEnded bool
	// report queues the caller's done function. err is nil on completion, timeout and Cancel.
	report func(err error)
}

// startOperation registers an operation, with no timeout if timeout is 0. On a
// closed Client the operation has already ended.
func (c *Client) startOperation(timeout time.Duration, report func(err error)) *operation {
	o := &operation{client: c, report: report}
	c.operations = append(c.operations, o)
	if c.closeError != nil {
		o.end(c.closeError)
	} else if timeout > 0 {
		o.scheduleTimeout(timeout, c.now()+maxTimeoutFactor*timeout)
	}
	return o
}

// scheduleTimeout ends o after delay. Slow transfers postpone that until limit.
func (o *operation) scheduleTimeout(delay, limit time.Duration) {
	c := o.client
	o.timer = c.startTimer(delay, func() {
		if c.getSlowStreams() != 0 && c.now() < limit {
			o.scheduleTimeout(min(timeoutExtension, limit-c.now()), limit)
		} else {
			o.end(nil)
		}
	})
}

// end reports o, unless it has already ended.
func (o *operation) end(err error) {
	if o.isEnded {
		return
	}
	o.isEnded = true
	o.timer.stop()
	c := o.client
	index := slices.Index(c.operations, o)
	c.operations = slices.Delete(c.operations, index, index+1)
	o.report(err)
}

func (o *operation) cancel() {
	o.client.mutex.Lock()
	defer o.client.unlock()
	o.end(nil)
}
