package workload

import (
	"encoding/json"
	"math/bits"
	"reflect"
	"testing"
)

func TestGeneratedWorkloadsAreValidVariedAndWithinBounds(t *testing.T) {
	const seedCount = 1000
	counts := map[string]int{}
	for seed := range int64(seedCount) {
		text, err := json.Marshal(Generate(seed))
		if err != nil {
			t.Fatal(err)
		}
		w, err := Parse(text)
		if err != nil || !reflect.DeepEqual(w, Generate(seed)) {
			t.Fatalf("seed %d gives %s with error %v, expected the same valid workload each time", seed, text, err)
		}
		lostServers, lostCoinCount, isOverlapping, hasSecondRollback := uint32(0), 0, false, false
		for index, fault := range w.Faults {
			counts[string(fault.Kind)]++
			isOverlapping = isOverlapping || index > 0 && fault.At < w.Faults[index-1].At+w.Faults[index-1].Duration
			if fault.LosesData() {
				hasSecondRollback = hasSecondRollback || lostServers&fault.GetServerMask() != 0
				lostServers |= fault.GetServerMask()
			}
			if lostCoinCount = max(lostCoinCount, fault.StaleChanges); fault.Kind == Wipe {
				lostCoinCount = w.Coins
			}
		}
		fractureBound := min(lostCoinCount+int(w.TransfersPerSecond*float64(w.Duration)), w.Coins)
		lostServerCount := bits.OnesCount32(lostServers)
		if lostServerCount > 6 || fractureBound > MaxTargetFractures || w.Duration > 20 || w.TransfersPerSecond < 20 {
			t.Fatalf("seed %d exceeds a bound: %s", seed, text)
		}
		for name, isPresent := range map[string]bool{
			"2 coins a wallet": w.Coins/w.Wallets == 2, "over 200,000 fractures": fractureBound > 200000, "overlap": isOverlapping,
			"3% loss": w.Network.ReplyLoss >= 0.03, "150 ms": w.Network.RoundTrip >= 150, "merchant": w.PayeeZipf >= 1.2, "small": w.TransfersPerSecond <= 600,
			"contested merchant": w.HasContestedMerchant(), "regions": len(w.Regions.ServerCounts) > 0,
			"flapping links": len(w.Faults) >= len(GenerateBasic(seed).Faults)+3,
			"hosts":          w.Hosts > 0, "phones": w.Sleep.SuspendedFraction > 0, "second rollback": hasSecondRollback,
		} {
			if isPresent {
				counts[name]++
			}
		}
	}
	if len(counts) != 10+13 || counts["small"] < seedCount*3/4 {
		t.Errorf("counts are %v, expected 10 fault kinds and 13 properties, with three quarters small", counts)
	}
}
