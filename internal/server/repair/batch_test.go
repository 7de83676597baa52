package repair

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

// buildRandomFixes returns fixes of 200 coins among 60 million, each with tickets of 13 consecutive issuers.
func buildRandomFixes(random *rand.Rand, fixCount int, maxGeneration uint32) (fixes []*Fix) {
	for range fixCount {
		fix := &Fix{issuers: quorum.Size(coin.MaxServers).All().Select(13, random.IntN(coin.MaxServers))}
		for range 200 {
			record := quorum.Record{Generation: coin.Generation(1 + random.Uint32N(maxGeneration))}
			id := coin.ID(random.IntN(60_000_000))
			fix.coins = append(fix.coins, claimedCoin{id: id, record: record, ticketed: fix.issuers})
		}
		fixes = append(fixes, fix)
	}
	return fixes
}

func TestChecksAreSortedAndRefusalsMarkTheirCoins(t *testing.T) {
	const issuer = 7
	random := rand.New(rand.NewPCG(1, 1))
	var builder batchBuilder
	for _, maxGeneration := range []uint32{1, 3, 1 << 17} {
		fixes := buildRandomFixes(random, 20, maxGeneration)
		b := builder.buildBatch(fixes, 0)
		var checks [coin.MaxServers][]coin.Version
		b.listChecks(&checks)
		var refused []uint16
		isRefused := map[coin.Version]bool{}
		for index, version := range checks[issuer] {
			if index == 0 || index == len(checks[issuer])-1 || random.IntN(4) == 0 {
				refused, isRefused[version] = append(refused, uint16(index)), true
			}
		}
		b.markRefusals(issuer, append(refused, uint16(len(checks[issuer]))))

		var expected, actual []uint64
		for _, fix := range fixes {
			for index, claimed := range fix.coins {
				version, isAsked := fix.GetVersion(index), claimed.ticketed.Has(issuer)
				if isAsked {
					expected = append(expected, wire.GetCheckOrder(version))
				}
				if (claimed.refused != 0) != (isAsked && isRefused[version]) {
					t.Fatalf("%v has the refusals %b, expected one: %t", version, claimed.refused, claimed.refused == 0)
				}
			}
		}
		for _, version := range checks[issuer] {
			actual = append(actual, wire.GetCheckOrder(version))
		}
		slices.Sort(expected)
		if len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("with maxGeneration %d, the check of %d coins is not the issuer's %d coins in order",
				maxGeneration, len(actual), len(expected))
		}
	}
}

// BenchmarkBatch measures a storm's batch of 10,000 coins, and the refusal of one coin by each issuer.
func BenchmarkBatch(b *testing.B) {
	fixes := buildRandomFixes(rand.New(rand.NewPCG(1, 1)), 50, 3)
	var builder batchBuilder
	b.Run("Build", func(b *testing.B) {
		for b.Loop() {
			builder.buildBatch(fixes, 0)
		}
	})
	b.Run("MarkRefusals", func(b *testing.B) {
		for built := builder.buildBatch(fixes, 0); b.Loop(); {
			for issuer := range built.waiting.Members() {
				built.markRefusals(issuer, []uint16{4000})
			}
		}
	})
}

// buildMixedFixes returns fixes whose coins repeat, have extreme IDs and generations, and differ in their issuers.
func buildMixedFixes(random *rand.Rand) (fixes []*Fix) {
	drawValue := func() uint32 {
		return random.Uint32()>>random.IntN(33) ^ -random.Uint32N(2)
	}
	all, maxCoinCount := quorum.Size(coin.MaxServers).All(), 2<<random.IntN(11)
	for range 1 + random.IntN(40) {
		fix := &Fix{issuers: all.Select(13+random.IntN(13), random.IntN(coin.MaxServers))}
		for range 1 + random.IntN(maxCoinCount) {
			record := quorum.Record{Generation: coin.Generation(drawValue())}
			ticketed := fix.issuers & quorum.Set(random.Uint32()|random.Uint32())
			fix.coins = append(fix.coins, claimedCoin{id: coin.ID(drawValue()), record: record, ticketed: ticketed})
		}
		fixes = append(fixes, fix)
	}
	return fixes
}

// refusingIssuers answers each check with the refusals of isRefusedBy.
type refusingIssuers struct {
	t       *testing.T
	replies [coin.MaxServers][]*wire.TicketCheckReply
}

func isRefusedBy(issuer coin.ServerIndex, version coin.Version) bool {
	return rand.NewPCG(uint64(issuer), wire.GetCheckOrder(version)).Uint64()%5 == 0
}

// SendPeer implements PeerSender.
func (r *refusingIssuers) SendPeer(issuer coin.ServerIndex, data []byte, _ bool) {
	message, err := wire.ParsePeerMessage(data)
	check, isCheck := message.(*wire.TicketCheck)
	if err != nil || !isCheck {
		r.t.Fatalf("issuer %d got a %T with the error %v, expected a TicketCheck", issuer, message, err)
	}
	reply := &wire.TicketCheckReply{Exchange: wire.Exchange{ID: check.ID}}
	for index, version := range check.Coins {
		if isRefusedBy(issuer, version) {
			reply.Refused = append(reply.Refused, uint16(index))
		}
	}
	r.replies[issuer] = append(r.replies[issuer], reply)
}

// Several batches share the scratch space while they wait, and later verdicts meet entries that are decided.
func TestCoinIsApprovedExactlyByTheIssuersThatDidNotRefuseIt(t *testing.T) {
	random, issuers := rand.New(rand.NewPCG(2, 2)), &refusingIssuers{t: t}
	target := NewTarget(0, coin.MaxServers, issuers, 0)
	for round := range 60 {
		fixes, now := buildMixedFixes(random), time.Duration(round+1)*time.Second
		for _, fix := range fixes {
			fix.view = &membership.View{}
			for issuer := range fix.expiries {
				fix.expiries[issuer] = ticket.ComputeExpiry(0)
			}
		}
		decided := target.Submit(nil, fixes, now)
		for _, issuer := range random.Perm(coin.MaxServers) {
			for _, reply := range issuers.replies[issuer] {
				decided, _ = target.HandleVerdicts(decided, coin.ServerIndex(issuer), reply)
			}
			issuers.replies[issuer] = nil
		}
		if len(decided) != len(fixes) {
			t.Fatalf("round %d: %d fixes are decided, expected %d", round, len(decided), len(fixes))
		}
		for _, fix := range fixes {
			for index, claimed := range fix.coins {
				expected := claimed.ticketed &^ fix.waiting
				for issuer := range expected.Members() {
					if isRefusedBy(issuer, fix.GetVersion(index)) {
						expected = expected.Without(issuer)
					}
				}
				if claimed.approved != expected {
					t.Fatalf("round %d: %v has the approvals %b, expected %b",
						round, fix.GetVersion(index), claimed.approved, expected)
				}
			}
		}
	}
}
