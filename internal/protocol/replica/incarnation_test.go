package replica

import (
	"reflect"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

const version1Lineage = `{"version":1,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null}],` +
	`"accounted":[10],"current":10,"last_served":10,"unserved_count":0,"discarded":false}`

const goldenLineage = `{"version":2,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null,"Number":1}],"accounted":[10],"current":10,"last_served":10,"unserved_count":0,"discarded":false}`

const self = 3

// recoverDisk returns disk after it has merged knownSet and taken id.
func recoverDisk(disk Lineage, knownSet []Incarnation, id uint64) Lineage {
	disk.Merge(knownSet)
	disk.TakeIncarnation(self, id, 0)
	return disk
}

func serveDisk(disk Lineage) Lineage {
	disk.BeginServing()
	return disk
}

func TestLineageMatchesGoldenVector(t *testing.T) {
	lineage := serveDisk(recoverDisk(Lineage{Version: LineageVersion}, []Incarnation{{Server: 1, ID: 20}}, 10))
	if actual := string(lineage.Encode()); actual != goldenLineage {
		t.Errorf("encoding = %s, expected %s", actual, goldenLineage)
	}
	if parsed, err := ParseLineage([]byte(goldenLineage)); err != nil || !reflect.DeepEqual(parsed, lineage) {
		t.Errorf("ParseLineage = %+v, %v, expected %+v", parsed, err, lineage)
	}
	if epoch := lineage.ComputeEpoch(); epoch != 0x97f1467e31b06876 {
		t.Errorf("epoch = %#x", epoch)
	}
}

func TestVersion1LineageKeepsItsEpochAndHasNoHorizon(t *testing.T) {
	lineage, err := ParseLineage([]byte(version1Lineage))
	if err != nil || lineage.Version != LineageVersion || lineage.LastServed != 10 || lineage.ComputeEpoch() != 0x97f1467e31b06876 {
		t.Fatalf("ParseLineage = %+v, %v", lineage, err)
	}
	lineage.TakeIncarnation(3, 11, 500)
	if legacy, current := FindHorizon(lineage.Set, 3, 0, 2), FindHorizon(lineage.Set, 3, 1, 2); legacy != 0 || current != 500 {
		t.Errorf("the horizons with and without the version-1 incarnation are %d and %d, expected 0 and 500", legacy, current)
	}
}

func TestParseLineageRefusesNewerVersion(t *testing.T) {
	if _, err := ParseLineage([]byte(`{"version":3}`)); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("error = %v, expected one that names version 3", err)
	}
}

func TestEpochDependsOnlyOnTheSet(t *testing.T) {
	entries := []Incarnation{{Server: 2, ID: 5}, {Server: 0, ID: 9}, {Server: 2, ID: 1}}
	var forward, backward Lineage
	epochs := map[quorum.Epoch]bool{forward.ComputeEpoch(): true}
	for index := range entries {
		if !forward.Merge(entries[:index+1]) || !backward.Merge(entries[len(entries)-1-index:]) {
			t.Fatalf("merge %d did not grow the set", index)
		}
		epochs[forward.ComputeEpoch()] = true
	}
	if len(epochs) != 4 || forward.ComputeEpoch() != backward.ComputeEpoch() || forward.Merge(backward.Set) {
		t.Errorf("sets %v and %v with %d distinct epochs, expected equal sets and 4", forward.Set, backward.Set, len(epochs))
	}
}

func TestOnlyAnAbandonedDiskIsDiscarded(t *testing.T) {
	first := serveDisk(recoverDisk(Lineage{}, nil, 10))
	second := serveDisk(recoverDisk(first, nil, 11))
	aborted := recoverDisk(first, nil, 12)
	// This replacement disk never learned of the aborted ID.
	replacement := serveDisk(recoverDisk(Lineage{}, first.Set, 13))
	for name, test := range map[string]struct {
		disk     Lineage
		knownSet []Incarnation
		expected bool
	}{
		"first start":                        {Lineage{}, []Incarnation{{Server: 1, ID: 20}}, false},
		"intact disk":                        {second, second.Set, false},
		"intact disk after an aborted start": {aborted, aborted.Set, false},
		"intact disk and a late aborted ID":  {replacement, aborted.Set, false},
		"snapshot before a later recovery":   {first, second.Set, true},
		"snapshot of a replaced disk":        {first, replacement.Set, true},
		"empty disk":                         {Lineage{}, first.Set, true},
		"discarded disk that has not served": {recoverDisk(first, second.Set, 14), second.Set, true},
	} {
		if actual := recoverDisk(test.disk, test.knownSet, 99).Discarded; actual != test.expected {
			t.Errorf("%s: Discarded = %t", name, actual)
		}
	}
}

func FuzzParseLineage(f *testing.F) {
	f.Add([]byte(goldenLineage))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		lineage, err := ParseLineage(data)
		if err != nil {
			return
		}
		if parsed, err := ParseLineage(lineage.Encode()); err != nil || !reflect.DeepEqual(parsed, lineage) {
			t.Errorf("round trip = %+v, %v, expected %+v", parsed, err, lineage)
		}
	})
}

func TestSetGrowsLinearlyAndStillRevealsAnOldDisk(t *testing.T) {
	const rebootCount = 500
	oldDisk := serveDisk(recoverDisk(Lineage{}, nil, 1))
	// An ID that never served lies between the old disk's last served ID and every later one.
	oldDisk = recoverDisk(oldDisk, nil, 2)
	disk := oldDisk
	for id := range uint64(rebootCount) {
		disk = serveDisk(recoverDisk(disk, nil, id+3))
	}
	predecessorCount := 0
	for _, incarnation := range disk.Set {
		predecessorCount += len(incarnation.Predecessors)
	}
	if predecessorCount > len(disk.Set) || disk.Discarded {
		t.Fatalf("%d predecessors after %d reboots, expected at most one each; discarded: %t", predecessorCount, rebootCount, disk.Discarded)
	}
	if !recoverDisk(oldDisk, disk.Set, rebootCount+3).Discarded {
		t.Error("the disk from before the reboots was not discarded")
	}
}
