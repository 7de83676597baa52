// Package record turns what one shard's wallets send, receive and save into
// checker events. It passes each to the rules and the fracture tracker, and
// optionally writes it to a file.
package record

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// deliveryTimeout is fracture.Config.DeliveryTimeout without the network's delay.
const deliveryTimeout = time.Second

// Options describes the shard of a Recorder.
type Options struct {
	Plan       *control.Plan
	ShardIndex int
	Members    *workload.Shard
	// Origin is time 0 of the events.
	Origin time.Time
	// Directory receives the record, unless it is empty.
	Directory string
	// Fail is called with a malformed event or a failed write.
	Fail func(error)
}

// Recorder is safe for concurrent use.
type Recorder struct {
	Options
	Checker *checker.Checker
	Tracker *fracture.Tracker
	// Checker and Tracker lag behind the wallets until Queue is drained.
	Queue *Queue
	// file is nil without Options.Directory.
	file *file
}

// New returns a Recorder that has observed the header and the initial coins.
func New(options Options) (*Recorder, error) {
	r, members := &Recorder{Options: options}, options.Members
	r.Queue = &Queue{recorder: r, wakeup: make(chan struct{}, 1)}
	r.Checker = checker.New(func(id uint32) int { return members.GetCoinIndex(coin.ID(id)) })
	r.Tracker = fracture.New(fracture.Config{
		Coins: members, WalletCount: members.WalletCount, Now: r.GetTime,
		DeliveryTimeout:  deliveryTimeout + r.Plan.Workload.GetSlowestNetwork().GetMaxRoundTrip(),
		HasHiddenWallets: r.Plan.Workload.Hosts > 0,
	})
	text, err := json.Marshal(&r.Plan.Workload)
	if err == nil && r.Directory != "" {
		r.file, err = createFile(r.Directory, r.ShardIndex)
	}
	if err != nil {
		return nil, err
	}
	r.apply(&checker.Event{Type: "header", Details: checker.Details{
		Version: checker.RecordVersion, Workload: text, Shard: r.ShardIndex, ShardCount: r.Plan.ShardCount, UnixMicroseconds: r.Origin.UnixMicro(),
	}})
	for wallet := range members.WalletCount {
		e := &checker.Event{Type: "initial", Wallet: members.FirstWallet + wallet}
		for index := members.GetFirstCoinIndex(wallet); index < members.GetFirstCoinIndex(wallet+1); index++ {
			e.Coins = append(e.Coins, checker.Version{uint32(members.GetCoinID(index)), 1})
		}
		r.apply(e)
	}
	return r, nil
}

// GetTime returns the time since Origin.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.Origin) }

var eventPool = sync.Pool{New: func() any { return new(Event) }}

// Observe applies the queued events, and then the event base, as completed by fill, on the calling goroutine. fill may be nil.
func (r *Recorder) Observe(base checker.Event, fill func(*Event)) {
	e, _ := eventPool.Get().(*Event)
	defer eventPool.Put(e)
	if e.reset(&base, r.GetTime()); fill != nil {
		fill(e)
	}
	r.Queue.Drain()
	r.apply(e.complete())
}

func (r *Recorder) apply(e *checker.Event) {
	// The line precedes the rules, whose state may cause another goroutine's next event.
	if err := r.file.write(e); err != nil {
		r.Fail(fmt.Errorf("write the record: %w", err))
	}
	if err := r.Checker.Apply(e); err != nil {
		r.Fail(fmt.Errorf("%s event: %w", e.Type, err))
		return
	}
	switch {
	case e.Type == "save":
		r.Tracker.ObserveSave(e.Wallet-r.Members.FirstWallet, e.Coins[0], r.Checker.GetCoin(e.Coins[0][0]).Tag, e.Time.Duration())
	case e.Type == "reported_save":
		root := r.deriveRoot(e.Wallet, e.Coins[0])
		r.Tracker.ObserveSave(e.Wallet-r.Members.FirstWallet, e.Coins[0], root, e.Time.Duration())
	case e.Type == "request" && e.Op == "fix":
		r.Tracker.ObserveFixRequest(e)
	case e.Status == "ok" && (e.Type == "reply" || e.Type == "inspection"):
		r.Tracker.ObserveReply(e)
	}
}

// deriveRoot returns the tag of saved in wallet, without its memo.
func (r *Recorder) deriveRoot(wallet int, saved checker.Version) checker.Tag {
	seed := r.Plan.Workload.DeriveWalletSeed(wallet)
	version := coin.Version{Coin: coin.ID(saved[0]), Generation: coin.Generation(saved[1])}
	root := coin.ComputeRoot(version, seed.DeriveTokens(version, coin.MaxServers))
	return checker.Tag(coin.BuildTag(root, coin.Memo{}))
}

// IsRequestRecorded reports whether a rule or the file takes the transmissions of op.
func (r *Recorder) IsRequestRecorded(op wire.Op) bool { return r.file != nil || op == wire.OpFix }

// ObservePhase takes the start of phase. loadStart is the time from which the faults of control.PhaseLoad count.
func (r *Recorder) ObservePhase(phase control.Phase, loadStart time.Time) {
	details := checker.Details{Name: string(phase.Name), Repetition: phase.Repetition}
	if phase.Name == control.PhaseLoad {
		details.StartAt = checker.ToMicroseconds(loadStart.Sub(r.Origin))
	}
	r.Observe(checker.Event{Type: "phase", Details: details}, nil)
}

// Flush makes the file complete up to here. If isFinal, later events are not written.
func (r *Recorder) Flush(isFinal bool) error {
	r.Queue.Drain()
	return r.file.flush(isFinal)
}
