package report

import (
	"reflect"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
)

func TestBreakdownCountsOnlyTheHealAndSeparatesShards(t *testing.T) {
	const start, end = 10 * time.Second, 20 * time.Second
	var merged timeline
	merged.addShard(&control.ShardResult{
		LoadStart: time.Unix(1000, 0),
		TicketRequests: []control.RequestTime{
			{AnsweredAt: start}, {SentAt: start + time.Second, AnsweredAt: start + 3*time.Second},
		},
		Fixes: []control.RequestTime{
			{SentAt: start + 3*time.Second, AnsweredAt: start + 7*time.Second}, {SentAt: 2 * end},
		},
		Fractures: fracture.Fractures{Healings: []fracture.Healing{
			{At: start + 7*time.Second, Cause: fracture.HealedByFix}, {At: 2 * end, Cause: fracture.HealedByFix},
		}},
	})
	merged.addShard(&control.ShardResult{})
	newSingle := func(value float64) *Distribution { return &Distribution{1, value, value, value, value, value} }
	expected := Breakdown{
		StartUnixTime: 1010, TicketLatency: newSingle(2), FixLatency: newSingle(4),
		Shards: []ShardBreakdown{{Requested: newSingle(1), Ticketed: newSingle(3), Healed: newSingle(7)}, {}},
	}
	if actual := merged.measureBreakdown(start, end); !reflect.DeepEqual(actual, expected) {
		t.Errorf("breakdown is %+v, expected %+v", actual, expected)
	}
}
