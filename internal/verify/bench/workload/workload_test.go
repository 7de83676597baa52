package workload

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const validText = `{"name": "test", "seed": 1, "wallets": 300, "coins": 10000, "duration_s": 10, "transfers_per_s": 100,
"coins_per_payment": {"1": 0.5, "3": 0.5}, "payer_zipf": 0.8, "payee_zipf": 1.1, "payer_funding": 0.5, "offline_wallet_fraction": 1,
"faults": [{"at_s": 4, "kind": "restore_snapshot", "servers": [1], "stale_changes": 150},
{"at_s": 1, "kind": "restore_snapshot", "servers": [2], "stale_changes": 400},
{"at_s": 2, "kind": "restore_snapshot", "servers": [3], "stale_changes": 1200},
{"at_s": 3, "kind": "clock_skew", "servers": [4], "skew_s": -60}]}`

func parseValidText(t *testing.T) *Workload {
	t.Helper()
	w, err := Parse([]byte("\uFEFF" + strings.ReplaceAll(validText, "\n", "\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workload files")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseNamesTheProblem(t *testing.T) {
	for _, test := range []struct{ valid, invalid, expected string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"skew_s"`, `"skew"`, `unknown field "skew"`},
		{`"skew_s"`, `"fraction"`, "kind clock_skew has no field fraction"},
		{`clock_skew`, `flood`, `faults[3]: kind is "flood"`},
		{`[4]`, `[25]`, "an index in servers is 25"},
		{`[4]`, `[]`, "needs servers"},
		{`"3": 0.5`, `"3": 0.2`, "the sum of coins_per_payment is 0.7"},
		{`"wallets": 300`, `"wallets": 1`, "wallets is 1"},
		{`"seed": 1`, `"relays": 9`, "relays is 9"},
		{`"seed": 1`, `"relays": -1`, "relays is -1"},
		{`"seed": 1`, `"hosts": 301`, "hosts is 301"},
		{`"skew_s": -60`, `"down_s": 1`, "kind clock_skew has no field down_s"},
		{`"skew_s": -60`, `"read_mib_s": 1`, "kind clock_skew has no field read_mib_s"},
		{`"skew_s": -60`, `"rate_per_s": 1`, "kind clock_skew has no field rate_per_s"},
		{`"seed": 1`, `"sleep": {"suspended_fraction": 2}`, "sleep.suspended_fraction is 2"},
		{`"seed": 1`, `"regions": {"server_counts": [24]}`, "the sum of regions.server_counts is 24"},
		{`"seed": 1`, `"regions": {"server_counts": [25], "peer_rtt_ms": [[1, 2]]}`, "peer_rtt_ms[0] has 2 elements"},
		{`-60}]}`, `-60}]}{}`, "unexpected text"},
		{`-60}]}`, ``, "unexpected EOF"},
	} {
		if _, err := Parse([]byte(strings.Replace(validText, test.valid, test.invalid, 1))); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error with %s is %v, expected %q", test.invalid, err, test.expected)
		}
	}
}

func TestSnapshotsPrecedeTheirFaultsByStaleChanges(t *testing.T) {
	w := parseValidText(t)
	if prelude, expected := w.GetPrelude(), []PreludeSegment{{2, 700}, {1, 300}}; !slices.Equal(prelude, expected) {
		t.Errorf("prelude is %v, expected %v", prelude, expected)
	}
	events := w.GetEvents()
	if len(events) != 8 || events[4] != (Event{2500 * time.Millisecond, StepSnapshot, 0}) {
		t.Errorf("events are %v, expected 8 with the snapshot of fault 0 at 2.5 s", events)
	}
}

func TestRegionsTakeTheServersInOrder(t *testing.T) {
	w := &Workload{Network: Network{RoundTrip: 2}, Regions: Regions{
		ServerCounts: []int{7, 0, 18}, WalletRoundTrips: []Milliseconds{30, 0, 100},
		PeerRoundTrips: [][]Milliseconds{{10, 0, 80}, {0, 0, 0}, {90, 0, 20}},
	}}
	near, far := w.GetWalletNetwork(6).RoundTrip, w.GetWalletNetwork(7).RoundTrip
	delays := []time.Duration{w.GetPeerDelay(0, 6), w.GetPeerDelay(6, 7), w.GetPeerDelay(24, 0)}
	expected := []time.Duration{6 * time.Millisecond, 41 * time.Millisecond, 46 * time.Millisecond}
	if near != 32 || far != 102 || !slices.Equal(delays, expected) {
		t.Errorf("round trips are %v and %v, and peer delays %v, expected 32, 102 and %v", near, far, delays, expected)
	}
}

func TestTopPayeesNeverSleep(t *testing.T) {
	w := parseValidText(t)
	w.Sleep.SuspendedFraction = 1
	p := NewPopulation(w, 3)
	thirdWeight := slices.Sorted(slices.Values(p.PayeeWeights))[w.Wallets-3]
	for wallet, sleeps := range p.Sleeps {
		if isTop := p.PayeeWeights[wallet] >= thirdWeight; sleeps == isTop {
			t.Errorf("wallet %d sleeps: %t, and is among the top 1%% of payees: %t", wallet, sleeps, isTop)
		}
	}
}

func TestShardsPartitionTheCoins(t *testing.T) {
	w := parseValidText(t)
	population, isDealt, totalShare := NewPopulation(w, 7), map[coin.ID]bool{}, 0.0
	for shardIndex := range 7 {
		shard := population.GetShard(shardIndex)
		totalShare += shard.RateShare
		for wallet := range shard.WalletCount {
			isQuarterUsed := map[int]bool{}
			for index := shard.GetFirstCoinIndex(wallet); index < shard.GetFirstCoinIndex(wallet+1); index++ {
				id := shard.GetCoinID(index)
				if int(id) >= w.Coins || shard.GetCoinIndex(id) != index || population.GetInitialOwner(id) != shard.FirstWallet+wallet {
					t.Fatalf("coin %d does not map back to index %d of wallet %d", id, index, wallet)
				}
				isDealt[id], isQuarterUsed[4*int(id)/w.Coins] = true, true
			}
			coinCount := shard.GetFirstCoinIndex(wallet+1) - shard.GetFirstCoinIndex(wallet)
			expected := 5000.0/300 + 5000*population.PayerWeights[shard.FirstWallet+wallet]
			if len(isQuarterUsed) != 4 || math.Abs(float64(coinCount)-expected) > 2 {
				t.Errorf("wallet %d has %d coins in %d quarters of the IDs, expected %.1f in 4", wallet, coinCount, len(isQuarterUsed), expected)
			}
		}
	}
	if len(isDealt) != w.Coins || math.Abs(totalShare-1) > 1e-9 {
		t.Errorf("shards have %d coins and a rate share of %v, expected %d and 1", len(isDealt), totalShare, w.Coins)
	}
}

func TestSkewedPayeesFindCoinsInEveryShard(t *testing.T) {
	for _, exponent := range []float64{0, 0.7, 1.1, 1.4, 3} {
		for _, changeCount := range []float64{1e4, 1e5, 4e5, 8e5} {
			for _, shardCount := range []int{1, 8, 975} {
				w := &Workload{Wallets: 50_000, Coins: 1e6, Duration: 1, TransfersPerSecond: changeCount, PayeeZipf: exponent}
				population := NewPopulation(w, shardCount)
				for index := range shardCount {
					shard := population.GetShard(index)
					topWeight := slices.Max(population.PayeeWeights[shard.FirstWallet:][:shard.WalletCount])
					collectedShare := topWeight * changeCount / float64(shard.GetCoinCount())
					if shard.WalletCount < minShardSize || collectedShare > 1.1*max(changeCount/float64(w.Coins), maxCollectedShare) ||
						shard.RateShare > 1.5*max(topWeight, 1/float64(shardCount)) {
						t.Fatalf("in %+v, shard %d of %d has %d wallets and %.4f of the payments; its top payee has %.4f and collects %.2f of its coins",
							w, index, shardCount, shard.WalletCount, shard.RateShare, topWeight, collectedShare)
					}
				}
			}
		}
	}
}

func TestTopPayeesStayOnline(t *testing.T) {
	population := NewPopulation(parseValidText(t), 7)
	threshold := slices.Sorted(slices.Values(population.PayeeWeights))[297]
	for wallet, weight := range population.PayeeWeights {
		if population.GoesOffline[wallet] != (weight < threshold) {
			t.Errorf("GoesOffline is %v for weight %v; the top 1%% starts at %v", population.GoesOffline[wallet], weight, threshold)
		}
	}
}

func FuzzParse(f *testing.F) {
	races, err := os.ReadFile("../../../../workloads/races.json")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(races)
	f.Add([]byte(validText))
	f.Fuzz(func(t *testing.T, text []byte) {
		w, err := Parse(text)
		if err != nil {
			return
		}
		if rate := w.GetPaymentsPerSecond(); !(rate >= 0) || math.IsInf(rate, 0) {
			t.Errorf("payment rate is %v", rate)
		}
		for _, event := range w.GetEvents() {
			if event.At < -time.Microsecond {
				t.Errorf("event %+v precedes the load", event)
			}
		}
	})
}

func TestShardCountAndSettleTargetOfShippedWorkloads(t *testing.T) {
	for name, expected := range map[string]struct {
		shardCount int
		target     time.Duration
	}{
		"smoke": {1, 4 * time.Second}, "settle-lossy": {6, 6 * time.Second}, "settle-wake": {6, 15 * time.Second},
		"settle-partition": {5, 5200 * time.Millisecond}, "settle-merchant": {8, 5200 * time.Millisecond}, "wipe-tenth": {8, 4 * time.Second},
	} {
		w, err := Load("../../../../workloads/" + name + ".json")
		if err != nil {
			t.Fatal(err)
		}
		if shardCount, target := w.ChooseShardCount(8), w.GetSettleTarget(); shardCount != expected.shardCount || target != expected.target {
			t.Errorf("%s has %d shards and a target of %v, expected %+v", name, shardCount, target, expected)
		}
	}
}
