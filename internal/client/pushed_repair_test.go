package client

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

var pushedVersion = coin.Version{Coin: 5, Generation: 1}

// pushingRelay answers the first poll of a wallet's primary with tickets for pushedVersion on fakeTarget.
type pushingRelay struct {
	*fakeFleet
	// sealResult seals a passing result of incarnation for the wallet's fix. It is nil before that fix.
	sealResult func(incarnation uint32) []byte
	// editNotice changes the later answers of the primary.
	editNotice  func(notice *wire.Notice)
	collectedAt time.Duration
}

func startPushingRelay(t *testing.T) *pushingRelay {
	r := &pushingRelay{fakeFleet: startFakeFleet(t, 2), editNotice: func(*wire.Notice) {}}
	hasPushed := false
	r.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch {
		case request.Op == wire.OpCollect && r.collectedAt == 0:
			r.collectedAt = r.now
		case request.Op != wire.OpPoll || request.Poll.IsBackup:
		case !hasPushed:
			hasPushed, reply.Notice.Repairs = true, []wire.RepairNotice{r.buildPush()}
		default:
			r.editNotice(reply.Notice)
		}
		return request.Op == wire.OpPoll
	}
	r.onTicketKeyed = func(header channel.Header, frame []byte) {
		shares := &channel.Shares{Target: fakeTarget, Version: pushedVersion, Issuers: header.Issuers}
		session, _, err := channel.OpenTicketKeyedRequest(nil, frame, shares)
		if err != nil {
			t.Fatal(err)
		}
		r.sealResult = func(incarnation uint32) []byte {
			reply := wire.Reply{
				Op: wire.OpFix, Incarnations: incarnation, Results: []replica.Result{replica.ResultPass},
			}
			return session.SealReply(channel.Nonce{}, reply.Append(nil))
		}
	}
	r.restartWith(append(r.client.GetEntries(),
		Entry{Kind: EntrySaved, Version: pushedVersion, Stamp: 100, UnconfirmedServers: 1 << fakeTarget}))
	for deadline := r.now + wire.PollInterval; r.sealResult == nil; r.runFor(fakeRoundTrip) {
		if r.now > deadline {
			t.Fatal("the wallet sent no fix for the pushed tickets")
		}
	}
	return r
}

func (r *pushingRelay) buildPush() wire.RepairNotice {
	tickets := r.buildTickets(pushedVersion)
	return wire.RepairNotice{ID: 1, Target: fakeTarget, Coins: []coin.Version{pushedVersion}, Tickets: tickets}
}

func (r *pushingRelay) buildTickets(version coin.Version) *wire.CollectReply {
	tickets := &wire.CollectReply{State: wire.CollectTicketed, Collection: 1}
	claims := ticket.Claims{}.Add(version.Coin, quorum.Record{Generation: 1, Tag: r.getTag(version)})
	size := r.client.engine.Size
	for issuer := range size.All().Without(fakeTarget).Select(size.Quorum(), 0).Members() {
		context := ticket.BoxContext{Issuer: issuer, Target: fakeTarget, Claims: claims.Sum()}
		numbers := ticket.Numbers{}.Add(r.client.engine.Config.Seed.DeriveNumber(version, issuer))
		box := context.SealBox(numbers, ticket.MAC{}, ticket.Share{})
		tickets.Tickets = append(tickets.Tickets, wire.BoxedTicket{Issuer: issuer, Box: box})
	}
	return tickets
}

func TestResultFromBeforeARecoveryConfirmsNoPushedCoin(t *testing.T) {
	for handled, expectedCount := range map[uint32]int{1: 0, 2: 1} {
		r := startPushingRelay(t)
		r.client.engine.Lock()
		r.client.engine.Commit([]Entry{{Kind: EntryChecked, Server: fakeTarget, Incarnations: handled}}, nil)
		r.client.engine.Unlock()
		r.editNotice = func(notice *wire.Notice) {
			notice.Results = []wire.FixResult{{Target: fakeTarget, Frame: r.sealResult(1)}}
		}
		r.runFor(wire.PollInterval + time.Second)
		if count := r.client.GetBalance().Suspect; count != expectedCount {
			t.Errorf("after incarnation %d, a result of 1 left %d suspect coins, expected %d", handled, count,
				expectedCount)
		}
	}
}

func TestWalletAsksOnceItsRelayHasHeldAPushedFixForTooLong(t *testing.T) {
	r := startPushingRelay(t)
	fixedAt := r.now
	r.editNotice = func(notice *wire.Notice) { notice.Held = 1 << fakeTarget }
	r.runFor(2 * wire.PollInterval)
	if delay := r.collectedAt - fixedAt; delay < wire.MaxRepairWait {
		t.Errorf("the wallet asked for tickets %v after its fix, expected after %v and within two polls", delay,
			wire.MaxRepairWait)
	}
}

// The run for the wallet's other coin has listed its coins when the second tickets arrive, and prevents their use.
func TestRunTakesACoinWhosePushedTicketsAreReplaced(t *testing.T) {
	r := &pushingRelay{fakeFleet: startFakeFleet(t, 2)}
	var pushedAt time.Duration
	r.onTicketKeyed = func(channel.Header, []byte) { pushedAt = cmp.Or(pushedAt, r.now) }
	r.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch {
		case request.Op == wire.OpCollect:
			if slices.Contains(request.Coins, pushedVersion) {
				r.collectedAt = cmp.Or(r.collectedAt, r.now)
			}
			reply.Collect = r.buildTickets(request.Coins[0])
		case request.Op == wire.OpPoll && !request.Poll.IsBackup && pushedAt == 0:
			reply.Notice.Repairs = []wire.RepairNotice{r.buildPush(), r.buildPush()}
			reply.Notice.Repairs[1].ID++
		}
		return request.Op == wire.OpPoll || request.Op == wire.OpCollect
	}
	entries := r.client.GetEntries()
	for _, version := range []coin.Version{pushedVersion, {Coin: pushedVersion.Coin + 1, Generation: 1}} {
		entries = append(entries, Entry{
			Kind: EntrySaved, Version: version, Stamp: 100, UnconfirmedServers: 1 << fakeTarget,
		})
	}
	r.restartWith(entries)
	r.runFor(wire.PollInterval)
	if pushedAt == 0 || r.collectedAt == 0 || r.collectedAt > pushedAt+time.Second {
		t.Errorf("the wallet asked for tickets at %v, expected within 1s of its fix at %v", r.collectedAt, pushedAt)
	}
}
