package repair

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

// checkRecorder keeps the checks for issuer 1.
type checkRecorder struct{ messages [][]byte }

func (r *checkRecorder) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	if peer == 1 {
		r.messages = append(r.messages, message)
	}
}

// buildFixRequest returns a fix of the most coins for server 0 of 3, and a view in which both its tickets verify.
func buildFixRequest() (*wire.Request, *membership.View) {
	request, view := &wire.Request{Op: wire.OpFix}, &membership.View{}
	for id := range coin.ID(wire.MaxRequestCoins) {
		request.Coins, request.Proofs = append(request.Coins, coin.Version{Coin: id, Generation: 1}), append(request.Proofs, wire.Proof{})
	}
	digest := newFix(request, view, new(ticket.Claims)).hashClaims(new(ticket.Claims), nil)
	for _, issuer := range []coin.ServerIndex{1, 2} {
		view.Keys[issuer] = ticket.NewKey([32]byte{byte(issuer)})
		request.Tickets = append(request.Tickets, wire.Ticket{Issuer: issuer, MAC: view.Keys[issuer].SignTicket(0, 0, digest)})
	}
	return request, view
}

func TestPendingFixesAreBoundedAndTimeOut(t *testing.T) {
	const size quorum.Size = 3
	const fixCount, now = maxPendingCoins / wire.MaxRequestCoins, time.Second
	request, view := buildFixRequest()
	peers, claims := &checkRecorder{}, new(ticket.Claims)
	target := NewTarget(0, size, peers, 0)
	for index := range fixCount {
		if fix := target.VerifyFix(request, view, claims); fix == nil || target.Submit(nil, []*Fix{fix}, now) != nil {
			t.Fatalf("fix %d of %d was not queued", index, fixCount)
		}
	}
	if target.VerifyFix(request, view, claims) != nil {
		t.Fatalf("a fix beyond %d pending coins was accepted", maxPendingCoins)
	}

	decided := target.Tick(nil, size.All(), 0, now+batchInterval)
	checkedCount := 0
	for _, message := range peers.messages {
		parsed, err := wire.ParsePeerMessage(message)
		check, isCheck := parsed.(*wire.TicketCheck)
		if err != nil || !isCheck {
			t.Fatalf("peer message is %T with error %v, expected a check", parsed, err)
		}
		checkedCount += len(check.Coins)
	}
	decided = target.Tick(decided, size.All(), 0, now+checkTimeout-1)
	if len(decided) != 0 || checkedCount != maxPendingCoins {
		t.Fatalf("%d fixes were decided before the timeout and %d coins checked, expected 0 and %d", len(decided), checkedCount, maxPendingCoins)
	}
	decided = target.Tick(nil, size.All(), 0, now+batchInterval+checkTimeout)
	if pendingCount, _ := target.GetCounts(); len(decided) != fixCount || pendingCount != 0 || target.VerifyFix(request, view, claims) == nil {
		t.Fatalf("%d fixes timed out and %d coins are pending, expected %d and room for new ones", len(decided), pendingCount, fixCount)
	}
	if results, _ := decided[0].Apply(nil, 0, 1, nil, size, 0, now+checkTimeout); results[0] != replica.ResultIssuerTimeout {
		t.Errorf("result = %v, expected %v", results[0], replica.ResultIssuerTimeout)
	}
}

func TestFixesThatAwaitSubmitCountAsPending(t *testing.T) {
	request, view := buildFixRequest()
	request.Tickets = nil
	target, claims := NewTarget(0, 3, nil, 0), new(ticket.Claims)
	var fixes []*Fix
	for range maxPendingCoins / len(request.Coins) {
		fixes = append(fixes, target.VerifyFix(request, view, claims))
	}
	if target.VerifyFix(request, view, claims) != nil {
		t.Fatalf("a fix was accepted while %d coins awaited Submit, expected a refusal", maxPendingCoins)
	}
	decided := target.Submit(nil, fixes, 0)
	if pendingCount, _ := target.GetCounts(); len(decided) != len(fixes) || pendingCount != 0 {
		t.Errorf("%d of %d fixes without tickets are decided and %d coins pending, expected all and 0", len(decided), len(fixes), pendingCount)
	}
}
