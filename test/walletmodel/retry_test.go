package walletmodel_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

const (
	retryCoinCount = 2
	// outageTimeout is the timeout of a call while the fleet has no quorum.
	outageTimeout = 40 * time.Millisecond
)

// scenario is one thing that a user wants done once, and retries until some call has reported it.
type scenario struct {
	t       *testing.T
	random  *rand.Rand
	servers *localfleet.Fleet
	// other pays the wallet in directory, and claims its payments.
	other     *wallet.Wallet
	directory string
	newDriver func(directory string) retryDriver
	driver    retryDriver
	request   call
	backup    []byte
	// eventCounts counts the faults that took effect, over all scenarios of a test.
	eventCounts map[string]int

	// mutex guards the fields below, and eventCounts, during concurrent calls.
	mutex sync.Mutex
	log   []string
	// reports holds the final answers that list a coin, and isRefused means that the command line was refused.
	reports   []report
	isRefused bool
}

type report struct {
	call
	answer
}

func (s *scenario) require(isMet bool, format string, arguments ...any) {
	s.t.Helper()
	if !isMet {
		s.t.Errorf("seed %d, %s: %s\n\t%s", *seed, s.request.kind, fmt.Sprintf(format, arguments...), strings.Join(s.log, "\n\t"))
	}
}

func (s *scenario) useWallet(use func(*wallet.Wallet)) {
	s.driver.releaseDirectory()
	w := must(wallet.Open(s.t.Context(), s.directory, wallet.Options{}))
	defer w.Close()
	use(w)
}

func (s *scenario) mintCoins(w *wallet.Wallet, count int) {
	must(0, must(w.Mint(s.t.Context(), wallet.MintRequest{KeyPath: s.servers.GetMintKeyPath(), Count: count})).Err())
}

// prepareWallet gives the request its coins. Of the two payments that a cancel finds, the payee has claimed one.
func (s *scenario) prepareWallet(w *wallet.Wallet) {
	sendCoins := func(payer *wallet.Wallet) *wallet.Payment {
		return must(payer.Send(s.t.Context(), wallet.SendRequest{Count: retryCoinCount})).Payment
	}
	switch s.request.kind {
	case wallet.KindMint:
	case wallet.KindReceive:
		s.mintCoins(s.other, retryCoinCount)
		s.request.payment = sendCoins(s.other).Encode()
	case wallet.KindCancel:
		s.mintCoins(w, 2*retryCoinCount)
		sendCoins(w)
		must(0, must(s.other.Receive(s.t.Context(), wallet.ReceiveRequest{Payment: sendCoins(w)})).Err())
	default:
		s.mintCoins(w, 4*retryCoinCount)
	}
}

func (s *scenario) makeCall(c call) {
	result, err := s.driver.makeCall(c)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = append(s.log, fmt.Sprintf("%v: ID %d, %v, error %v", c, result.ID, result.Coins, err))
	switch {
	case errors.Is(err, errRefused) && c.key != nil && *c.key == "":
		s.isRefused = true
	case errors.Is(err, errNoAnswer):
		if c.hasClosedOutput {
			s.eventCounts["kill"]++
		}
	case err != nil:
		s.require(false, "%v fails", c)
	case result.Pending > 0:
		s.eventCounts["pending "+string(c.kind)]++
	case len(result.Coins) > 0 || c.kind != kindResume:
		s.reports = append(s.reports, report{c, result})
	}
}

// drawCall returns a resume or a retry. A payment may be presented at any time, with any key. Another request is
// repeated with its own key, and without one only until it is reported, since it is then a new request.
func (s *scenario) drawCall() call {
	c := s.request
	if c.kind == wallet.KindReceive && s.random.IntN(3) == 0 {
		c.key = new(fmt.Sprint("order-", s.random.IntN(2)))
	}
	if s.random.IntN(4) == 0 || c.kind != wallet.KindReceive && c.key == nil && len(s.reports) > 0 {
		c = call{kind: kindResume}
	}
	c.timeout = time.Minute
	return c
}

func (s *scenario) runWithoutQuorum(run func()) {
	paused := s.random.Perm(25)[:13]
	must(0, s.servers.Pause(paused...))
	defer func() { must(0, s.servers.Resume(paused...)) }()
	run()
}

// runConcurrentCalls starts calls one after another in an outage, so that all of them are running when it ends.
func (s *scenario) runConcurrentCalls() {
	calls := []call{s.drawCall(), s.drawCall(), s.drawCall()}
	var group sync.WaitGroup
	s.runWithoutQuorum(func() {
		for _, c := range calls {
			group.Go(func() { s.makeCall(c) })
			time.Sleep(outageTimeout / 2)
		}
	})
	group.Wait()
	s.eventCounts["concurrent calls"]++
}

// finishInBackground lets Run finish the transfers, so that no call reports them.
func (s *scenario) finishInBackground(w *wallet.Wallet) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(ctx) })
	for w.Balance().Incoming+w.Balance().Rotating > 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	cancel()
	running.Wait()
}

func (s *scenario) runStep(isFirst bool) {
	_, isLibrary := s.driver.(*concurrentDriver)
	c, choice := s.drawCall(), s.random.IntN(7)
	if isFirst {
		c, choice = s.request, s.random.IntN(2)
	}
	switch {
	case choice == 0 && !isLibrary:
		c.hasClosedOutput = true
		s.makeCall(c)
	case choice <= 1:
		c.timeout = outageTimeout
		s.runWithoutQuorum(func() { s.makeCall(c) })
	case choice == 2:
		s.log = append(s.log, "restart and Run")
		s.useWallet(s.finishInBackground)
	case choice == 3:
		s.log = append(s.log, "backup")
		s.useWallet(func(w *wallet.Wallet) { s.backup = createBackup(w, wallet.BackupOptions{}) })
	case choice <= 5 && isLibrary && s.request.kind == wallet.KindReceive:
		s.runConcurrentCalls()
	default:
		s.makeCall(c)
	}
}

func (s *scenario) run() {
	must(0, must(wallet.Create(s.t.Context(), s.directory, s.servers.Description, wallet.Options{})).Close())
	s.useWallet(s.prepareWallet)
	for step := range 2 + s.random.IntN(3) {
		s.runStep(step == 0)
	}
	if len(s.reports) == 0 || s.request.key != nil || s.request.kind == wallet.KindReceive {
		s.makeCall(s.request)
	}
	if s.request.kind == wallet.KindReceive {
		for index := range 2 {
			keyed := s.request
			keyed.key = new(fmt.Sprint("order-", index))
			s.makeCall(keyed)
		}
	}
	if !s.isRefused {
		s.useWallet(s.checkReports)
		s.checkRestoredCopy()
	}
}

// checkReports requires that the request took effect once, and that the reports say so.
func (s *scenario) checkReports(w *wallet.Wallet) {
	balance := w.Balance()
	s.require(balance.Incoming+balance.Rotating == 0 && len(s.reports) > 0, "the balance is %+v after %d reports, expected a finished request", balance, len(s.reports))
	switch s.request.kind {
	case wallet.KindReceive:
		s.checkCredits()
	case wallet.KindMint:
		s.require(balance.Owned == retryCoinCount, "%d coins are minted, expected %d", balance.Owned, retryCoinCount)
	case wallet.KindSend:
		s.require(balance.Sent == retryCoinCount, "%d coins are sent, expected %d", balance.Sent, retryCoinCount)
	case wallet.KindCancel:
		for _, r := range s.reports {
			s.require(r.Saved == retryCoinCount && r.Taken == retryCoinCount, "a report has %d saved and %d taken coins, expected %d of each", r.Saved, r.Taken, retryCoinCount)
		}
	default:
		for _, held := range must(w.Coins(wallet.CoinQuery{})).Coins {
			s.require(held.Generation >= 2, "coin %d has generation %d, expected at least 2", held.ID, held.Generation)
		}
	}
}

// checkCredits requires that the payment is new money once. A key may repeat its answer, and resume may show that of a key.
func (s *scenario) checkCredits() {
	keys, unkeyedCount, resumeCount := map[string]bool{}, 0, 0
	for _, r := range s.reports {
		switch {
		case r.Saved == 0:
		case r.key != nil:
			keys[*r.key] = true
		case r.kind == kindResume:
			resumeCount++
		default:
			unkeyedCount++
		}
	}
	creditCount := unkeyedCount + len(keys)
	if len(keys) == 0 {
		creditCount += resumeCount
	}
	s.require(creditCount == 1, "the payment is reported as new money %d times, expected once", creditCount)
}

// checkRestoredCopy requires that a backup from the middle of the retries does not repeat what the original has reported since.
func (s *scenario) checkRestoredCopy() {
	if s.backup == nil || s.request.key != nil || s.request.kind != wallet.KindReceive && s.request.kind != wallet.KindSend {
		return
	}
	directory := s.t.TempDir()
	if _, err := wallet.Restore(s.t.Context(), directory, s.backup, wallet.RestoreOptions{}); !errors.Is(err, wallet.ErrNoQuorum) {
		must(0, err)
	}
	if s.request.kind == wallet.KindSend {
		w := must(wallet.Open(s.t.Context(), directory, wallet.Options{}))
		must(0, errors.Join(must(w.Rotate(s.t.Context(), wallet.RotateRequest{Restored: true})).Err(), w.Close()))
	}
	restored := s.newDriver(directory)
	defer restored.releaseDirectory()
	result := must(restored.makeCall(s.request))
	s.require(result.Saved == 0 && (s.request.kind == wallet.KindReceive || !result.IsRepeat), "a restored backup reports operation %d again", result.ID)
	s.eventCounts["restore"]++
}

// TestRetriesTakeEffectAndAreReportedOnce interrupts a request, and then mixes its retries with resume, restarts, backups and concurrent calls.
func TestRetriesTakeEffectAndAreReportedOnce(t *testing.T) {
	servers := startFleet(t, fleet.Unit{})
	other := must(wallet.Create(t.Context(), t.TempDir(), servers.Description, wallet.Options{}))
	defer other.Close()
	const receive, mint, send, cancel, rotate = wallet.KindReceive, wallet.KindMint, wallet.KindSend, wallet.KindCancel, wallet.KindRotate
	for _, test := range []struct {
		name      string
		newDriver func(directory string) retryDriver
		kinds     []wallet.OperationKind
		keys      []*string
		events    []string
	}{
		{
			"library", func(directory string) retryDriver {
				return &concurrentDriver{libraryDriver: libraryDriver{directory: directory}}
			},
			[]wallet.OperationKind{receive, receive, receive, receive, cancel, rotate}, []*string{nil, nil, new("order")}, []string{"concurrent calls"},
		},
		{
			"command", func(directory string) retryDriver { return commandDriver{directory} },
			[]wallet.OperationKind{receive, mint, send, cancel, rotate, mint}, []*string{nil, nil, nil, new(""), new("unfinished-order"), new("unfinished-mint-2")}, []string{"kill"},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, eventCounts := rand.New(rand.NewPCG(*seed, 1)), map[string]int{}
			for index := range *scenarioCount {
				s := &scenario{t: t, random: random, servers: servers, other: other, directory: t.TempDir(), newDriver: test.newDriver, eventCounts: eventCounts}
				s.driver, s.request = s.newDriver(s.directory), call{kind: test.kinds[index%len(test.kinds)], mintKeyPath: servers.GetMintKeyPath(), timeout: time.Minute}
				if s.request.kind != receive {
					s.request.key = test.keys[random.IntN(len(test.keys))]
				}
				s.run()
			}
			t.Logf("events: %v", eventCounts)
			for _, event := range append(test.events, "restore", "pending receive", "pending cancel", "pending rotate") {
				if eventCounts[event] == 0 {
					t.Errorf("event %q never happened", event)
				}
			}
		})
	}
}
