package walletmodel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

const (
	walletCount      = 2
	initialCoinCount = 400
	// largePaymentSize takes two transfers, so that a fault can leave a part of the payment saved.
	largePaymentSize = 260
	// The sizes in bytes of the fields of a payment.
	fleetIDSize, paymentCoinSize = 16, 408
)

// schedule makes random requests of the wallets, and gives their answers to the model.
type schedule struct {
	t           *testing.T
	random      *rand.Rand
	newDriver   func(directory string) driver
	requiresKey bool
	directories [walletCount]string
	drivers     [walletCount]driver
	coinCounts  [walletCount]int
	hasGap      [walletCount]bool
	payments    []*paymentModel
	keyCount    int
	// maxFaultDelay follows the duration of an attempt, so that about half of the faults interrupt one.
	maxFaultDelay              time.Duration
	interruptionCounts         [faultKindCount]int
	attemptCount, restoreCount int
}

func newSchedule(t *testing.T, servers *localfleet.Fleet, newDriver func(directory string) driver) *schedule {
	s := &schedule{t: t, random: rand.New(rand.NewPCG(*seed, 0)), newDriver: newDriver, maxFaultDelay: 20 * time.Millisecond}
	for index := range walletCount {
		directory := t.TempDir()
		w := must(wallet.Create(t.Context(), directory, servers.Description, wallet.Options{}))
		request := wallet.MintRequest{KeyPath: servers.GetMintKeyPath(), Count: initialCoinCount, Denomination: 1}
		must(0, errors.Join(must(w.Mint(t.Context(), request)).Err(), w.Close()))
		s.setDirectory(index, directory)
		s.coinCounts[index] = initialCoinCount
	}
	return s
}

func (s *schedule) setDirectory(walletIndex int, directory string) {
	s.directories[walletIndex], s.drivers[walletIndex] = directory, s.newDriver(directory)
	s.t.Cleanup(s.drivers[walletIndex].releaseDirectory)
}

func (s *schedule) lacksFault() bool {
	return s.restoreCount == 0 || slices.Contains(s.interruptionCounts[faultTimeout:], 0)
}

func (s *schedule) requireSuccess(subject any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("seed %d, payment %d, %v: %v", *seed, len(s.payments), subject, err)
	}
}

// useWallet calls use with a wallet that no driver has open.
func (s *schedule) useWallet(walletIndex int, use func(*wallet.Wallet)) {
	s.drivers[walletIndex].releaseDirectory()
	w := must(wallet.Open(s.t.Context(), s.directories[walletIndex], wallet.Options{}))
	defer w.Close()
	use(w)
}

// runPayment makes a payment, has requests compete for it under faults, and then checks every final answer.
func (s *schedule) runPayment() {
	m := s.sendPayment()
	restoredIndex, restoreStep := s.random.IntN(walletCount), s.random.IntN(24)
	stepCount := 2 + s.random.IntN(6)
	var backup []byte
	for step := range stepCount {
		if restoreStep < stepCount && step == 0 {
			s.useWallet(restoredIndex, func(w *wallet.Wallet) { backup = createBackup(w, wallet.BackupOptions{}) })
		}
		if step == 0 || s.random.IntN(2) == 0 {
			s.attemptRequest(m, s.addRandomRequest(m), s.drawFault())
		} else {
			s.attemptRequest(m, m.requests[s.random.IntN(len(m.requests))], s.drawFault())
		}
		if step == restoreStep {
			s.restoreWallet(m, restoredIndex, backup)
		}
	}
	s.addRequest(m, request{walletIndex: m.payerIndex, coins: m.coins}) // Takes back what is left.
	s.finishRequests(m)
	s.readOwners(m)
	for _, r := range m.requests {
		s.requireSuccess(r, m.checkFinalAnswer(r))
	}
	s.payments = append(s.payments, m)
	s.repeatOldPayment(s.payments[s.random.IntN(len(s.payments))])
}

func (s *schedule) sendPayment() *paymentModel {
	m := &paymentModel{payerIndex: s.random.IntN(walletCount), winners: map[wallet.CoinID]*request{}, owners: map[wallet.CoinID]int{}}
	count := 1 + s.random.IntN(4)
	if s.random.IntN(12) == 0 {
		count = largePaymentSize
	}
	if s.coinCounts[m.payerIndex] < count {
		m.payerIndex = (m.payerIndex + 1) % walletCount
	}
	s.useWallet(m.payerIndex, func(w *wallet.Wallet) {
		s.requireSuccess("rotate", must(w.Rotate(s.t.Context(), wallet.RotateRequest{Restored: true})).Err())
		sent := must(w.Send(s.t.Context(), wallet.SendRequest{Count: count}))
		m.id, m.text = sent.ID, sent.Payment.Encode()
		for _, item := range must(w.Coins(wallet.CoinQuery{State: wallet.StateSent})).Coins {
			m.coins = append(m.coins, item.ID)
		}
	})
	s.coinCounts[m.payerIndex] -= count
	return m
}

func (s *schedule) addRequest(m *paymentModel, r request) *request {
	s.keyCount++
	r.key, r.paymentID, r.outcomes = fmt.Sprint("key-", s.keyCount), m.id, map[wallet.CoinID]wallet.Outcome{}
	m.requests = append(m.requests, &r)
	return &r
}

// addRandomRequest adds a cancel, or a receive of the payment, of a part of it or of a forgery.
func (s *schedule) addRandomRequest(m *paymentModel) *request {
	r := request{walletIndex: s.random.IntN(walletCount), coins: m.coins}
	body := must(armor.Decode("payment", m.text))
	switch choice := s.random.IntN(10); {
	case choice < 3:
		return s.addRequest(m, request{walletIndex: m.payerIndex, coins: m.coins})
	case choice < 5:
		skippedCount := s.random.IntN(len(m.coins))
		r.coins, body = m.coins[skippedCount:], slices.Delete(body, fleetIDSize, fleetIDSize+skippedCount*paymentCoinSize)
	case choice == 5:
		r.isForged = true
		for index := range m.coins {
			clear(body[fleetIDSize+index*paymentCoinSize:][8:paymentCoinSize])
		}
	}
	r.text = armor.Encode("payment", body)
	hasUnkeyed := slices.ContainsFunc(m.requests, func(other *request) bool { return other.key == "" && other.walletIndex == r.walletIndex })
	added := s.addRequest(m, r)
	if s.random.IntN(3) == 0 && !s.requiresKey && !hasUnkeyed {
		added.key = ""
	}
	return added
}

func (s *schedule) drawFault() fault {
	return fault{faultKind(s.random.IntN(int(faultKindCount))), time.Microsecond + time.Duration(s.random.Float64()*float64(s.maxFaultDelay))}
}

func (s *schedule) attemptRequest(m *paymentModel, r *request, f fault) {
	if r.key == "" && r.isFinal() {
		return
	}
	result, err := s.makeAttempt(r, f)
	if !errors.Is(err, errNoAnswer) {
		s.requireSuccess(r, err)
		s.requireSuccess(r, m.recordAnswer(r, result))
	}
}

// makeAttempt runs r under f, and adapts the delay of the next faults.
func (s *schedule) makeAttempt(r *request, f fault) (wallet.TransferResult, error) {
	s.attemptCount++
	result, err := s.drivers[r.walletIndex].attemptRequest(r, f)
	if errors.Is(err, errNoAnswer) || result.Pending > 0 {
		s.interruptionCounts[f.kind]++
		s.maxFaultDelay += s.maxFaultDelay / 20
	} else if f.kind != faultNone && !result.IsRepeat && result.ID != 0 {
		s.maxFaultDelay -= s.maxFaultDelay / 5
	}
	return result, err
}

func (s *schedule) restoreWallet(m *paymentModel, walletIndex int, backup []byte) {
	s.drivers[walletIndex].releaseDirectory()
	directory := s.t.TempDir()
	// A coin with the votes of an interrupted transfer leaves the restore unfinished.
	if _, err := wallet.Restore(s.t.Context(), directory, backup, wallet.RestoreOptions{}); !errors.Is(err, wallet.ErrNoQuorum) {
		s.requireSuccess("restore", err)
	}
	s.setDirectory(walletIndex, directory)
	m.restoreWallet(walletIndex)
	s.hasGap[walletIndex] = true
	s.restoreCount++
}

// finishRequests repeats every request, final or not. One that a pending forgery blocks needs another pass.
func (s *schedule) finishRequests(m *paymentModel) {
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(m.requests, func(r *request) bool { return !r.isFinal() }); {
		if time.Now().After(deadline) {
			s.requireSuccess(m.requests, errors.New("a request has no final answer"))
		}
		for _, r := range m.requests {
			s.attemptRequest(m, r, fault{})
		}
	}
}

// readOwners asks the servers who has the coins of m, and compares each wallet's history with the answers.
func (s *schedule) readOwners(m *paymentModel) {
	for index := range walletCount {
		s.useWallet(index, func(w *wallet.Wallet) {
			must(w.ResumeRestore(s.t.Context(), nil))
			var held []wallet.CoinID
			for _, item := range must(w.Coins(wallet.CoinQuery{})).Coins {
				if _, isPaid := slices.BinarySearch(m.coins, item.ID); isPaid {
					held, m.owners[item.ID] = append(held, item.ID), index
				}
			}
			if s.coinCounts[index] += len(held); len(held) > 0 {
				if report := must(w.Check(s.t.Context(), wallet.CheckRequest{Coins: held})); report.Healthy+report.Fractured != len(held) {
					s.requireSuccess(index, fmt.Errorf("the check gives %+v, expected %d spendable coins", report.HealthCounts, len(held)))
				}
			}
			s.requireSuccess(index, s.checkHistory(m, index, w))
		})
	}
	if total := s.coinCounts[0] + s.coinCounts[1]; len(m.owners) != len(m.coins) || total != walletCount*initialCoinCount {
		s.requireSuccess(m.owners, fmt.Errorf("the wallets have %d coins, expected one owner for each of %v", total, m.coins))
	}
}

func (s *schedule) checkHistory(m *paymentModel, walletIndex int, w *wallet.Wallet) error {
	total, operations := 0, map[string]wallet.Operation{}
	for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
		if _, isRepeated := operations[operation.IdempotencyKey]; isRepeated && operation.IdempotencyKey != "" {
			return fmt.Errorf("key %q has two operations", operation.IdempotencyKey)
		}
		total, operations[operation.IdempotencyKey] = total+operation.BalanceChange, operation
	}
	if balance := w.Balance(); total != s.coinCounts[walletIndex] || balance.Owned != total || balance.Incoming+balance.Sent+balance.Rotating > 0 {
		return fmt.Errorf("the history adds up to %d and the balance is %+v, expected %d owned coins", total, balance, s.coinCounts[walletIndex])
	}
	for _, r := range m.requests {
		if r.walletIndex != walletIndex {
			continue
		}
		counts := map[wallet.Outcome]int{}
		for _, outcome := range r.outcomes {
			counts[outcome]++
		}
		if r.isCancel() && must(w.Operation(m.id)).Taken != counts[wallet.OutcomeTaken] {
			return fmt.Errorf("the send is %+v, but %v has the outcomes %v", must(w.Operation(m.id)), r, counts)
		}
		if r.id == 0 {
			continue
		}
		if stored := must(w.Operation(r.id)); stored.Saved != counts[wallet.OutcomeSaved] || stored.Invalid != counts[wallet.OutcomeInvalid] ||
			stored.AlreadyReceived != counts[wallet.OutcomeAlreadyReceived] || stored.CoinCount != len(r.coins) || r.key != "" && operations[r.key].ID != r.id {
			return fmt.Errorf("the history has %+v, but %v has the outcomes %v", stored, r, counts)
		}
	}
	return nil
}

// repeatOldPayment repeats a request of m, whose coins may have moved on, and presents m under a new key.
func (s *schedule) repeatOldPayment(m *paymentModel) {
	s.attemptRequest(m, m.requests[s.random.IntN(len(m.requests))], fault{})
	r := s.addRequest(m, request{walletIndex: s.random.IntN(walletCount), coins: m.coins, text: m.text})
	r.mayBeForgotten = s.hasGap[r.walletIndex] && m != s.payments[len(s.payments)-1]
	s.attemptRequest(m, r, fault{})
	s.requireSuccess(r, m.checkFinalAnswer(r))
}
