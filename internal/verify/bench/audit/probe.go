package audit

import (
	"context"
	"math/rand/v2"
	"os"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout exceeds the time for which a target waits for a silent issuer.
	probeTimeout = 5 * time.Second
	// expiredTicketAge is the age, since its receipt, at which a ticket is presented as expired.
	expiredTicketAge = 30*time.Second + 100*time.Millisecond
	// issuerCount is the number of tickets that a fix needs.
	issuerCount = 13
)

// ProbeServers starts a sequence of invalid fixes every probeInterval until ctx
// ends. Only one shard may probe. A fault may end a sequence early.
func (a *Auditor) ProbeServers(ctx context.Context) {
	var faulted []int
	for _, fault := range a.recorder.Plan.Workload.Faults {
		faulted = append(faulted, fault.Servers...)
	}
	for count := 0; ctx.Err() == nil; count++ {
		target := rand.IntN(coin.MaxServers)
		if count%2 == 0 && len(faulted) > 0 {
			target = faulted[rand.IntN(len(faulted))]
		}
		go func() {
			p := a.newProbeCoin(coin.ServerIndex(target))
			if tickets := p.presentInvalidFixes(ctx); tickets != nil && control.SleepUntil(ctx, time.Now().Add(expiredTicketAge)) == nil {
				p.presentFix(ctx, checker.ProbeExpiredTickets, p.second, tickets)
			}
		}()
		_ = control.SleepUntil(ctx, time.Now().Add(probeInterval))
	}
}

// ProbeOnce runs one sequence to its end, on a fleet whose faults are over, and
// then presents a valid fix. It also probes the sync of the product's file system.
// If no sequence finishes within timeout, the valid fix counts as refused.
func (a *Auditor) ProbeOnce(ctx context.Context, timeout time.Duration) {
	a.probeSync()
	var p *probeCoin
	for deadline := time.Now().Add(timeout); p == nil || control.SleepUntil(ctx, time.Now().Add(servingRetryDelay)) == nil && time.Now().Before(deadline); {
		p = a.newProbeCoin(coin.ServerIndex(rand.IntN(coin.MaxServers)))
		tickets := p.presentInvalidFixes(ctx)
		// After an accepted invalid fix the run has failed, and every sequence would end at that fix.
		if tickets != nil && p.presentFix(ctx, checker.ProbeValidTickets, p.second, tickets) || a.hasAcceptedInvalidFix.Load() {
			return
		}
	}
	p.recordProbe(checker.ProbeValidTickets, p.second, "unanswered", quorum.Report{})
}

// probeSync relies on the kernel's refusal to sync a device file. The servers' fault
// injection takes a sync for durable, which holds only if it makes the system call.
func (a *Auditor) probeSync() {
	file, err := vfs.OS.OpenReadWrite(os.DevNull)
	if err != nil {
		a.recorder.Fail(err)
		return
	}
	defer file.Close()
	for _, syncErr := range []error{file.Sync(), vfs.OS.SyncDirectory(os.DevNull)} {
		e := checker.Event{Type: "probe", Op: checker.ProbeSync}
		if syncErr == nil {
			e.Status = "ok"
		}
		a.recorder.Observe(e, nil)
	}
}

// ticketSet holds tickets of distinct issuers in one epoch.
type ticketSet struct {
	tickets []wire.Ticket
	epoch   quorum.Epoch
}

func (s *ticketSet) selectTickets(tickets ...wire.Ticket) *ticketSet {
	return &ticketSet{tickets, s.epoch}
}

// presentInvalidFixes mints and transfers the coin, with invalid fixes before and after the
// transfer. It returns valid tickets for the second owner, or nil if it could not finish.
func (p *probeCoin) presentInvalidFixes(ctx context.Context) *ticketSet {
	p.sendVotes(ctx, p.first, p.issuers)
	first := p.collectTickets(ctx, p.first)
	if first == nil {
		return nil
	}
	few, last := first.tickets[:issuerCount-1:issuerCount-1], first.tickets[issuerCount-1]
	isComplete := p.presentFix(ctx, checker.ProbeFewTickets, p.first, first.selectTickets(few...)) &&
		p.presentFix(ctx, checker.ProbeFewTickets, p.first, first.selectTickets(append(few, few[0])...)) &&
		p.sendVotes(ctx, p.second, []coin.ServerIndex{last.Issuer}) == 1 &&
		p.presentFix(ctx, checker.ProbeWithdrawnTicket, p.first, first.selectTickets(append(few, last)...))
	p.sendVotes(ctx, p.second, p.issuers)
	second := p.collectTickets(ctx, p.second)
	if !isComplete || second == nil ||
		!p.presentFix(ctx, checker.ProbeEarlierOwner, p.first, first) || !p.presentFix(ctx, checker.ProbeEarlierOwner, p.second, first) {
		return nil
	}
	return second
}

// presentFix sends the fix of owner with tickets, reads the target's state, and passes both to the
// rules. It returns false after an accepted invalid fix, and if the outcome says nothing about
// the tickets: a reply is missing, or a recovery has made them void.
func (p *probeCoin) presentFix(ctx context.Context, kind string, owner *probeOwner, tickets *ticketSet) bool {
	request := &wire.Request{Op: wire.OpFix, Coins: []coin.Version{owner.version}, Proofs: []wire.Proof{owner.buildProof(p.target)}, Tickets: tickets.tickets}
	fix := p.ask(ctx, p.target, request, probeTimeout)
	check := p.ask(ctx, p.target, newReadRequest(owner.version.Coin), probeTimeout)
	if fix == nil || check == nil || len(fix.Results) != 1 || len(check.Reports) != 1 {
		return false
	}
	result, report := fix.Results[0], check.Reports[0]
	isAccepted := result == replica.ResultPass || report.HasNumber
	if !isAccepted && (fix.Epoch != tickets.epoch || result == replica.ResultIssuerTimeout) {
		return false
	}
	p.recordProbe(kind, owner, result.String(), report)
	if isAccepted && kind != checker.ProbeValidTickets {
		p.hasAcceptedInvalidFix.Store(true)
		return false
	}
	return true
}

func (p *probeCoin) recordProbe(kind string, owner *probeOwner, result string, report quorum.Report) {
	p.recorder.Observe(checker.Event{
		Type: "probe", Op: kind, Server: int(p.target), Results: []string{result}, Reports: []checker.Report{record.DescribeReport(report)},
	}, func(e *record.Event) { e.AddCoins(owner.version) })
}
