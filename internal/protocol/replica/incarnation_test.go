package replica

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const version1Lineage = `{"version":1,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null}],` +
	`"accounted":[10],"current":10,"last_served":10,"unserved_count":0,"discarded":false}`

const version3Lineage = `{"version":3,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null,"Number":1,"Trust":1}],` +
	`"accounted":[10],"current":10,"last_served":10,"unserved_count":0,"discarded":false}`

const version2Lineage = `{"version":2,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null,"Number":1}],"accounted":[10],"current":10,"last_served":10,"unserved_count":0,"discarded":false}`

const goldenLineage = `{"version":4,"set":[{"Server":1,"ID":20,"Predecessors":null},{"Server":3,"ID":10,"Predecessors":null,"Number":1,"KeyNumber":1,` +
	`"Signature":"haDXD/jlzboWdRfTggRTkMWeLNt8GgZU8mxrELNEF4WoEni+TJkDEAtB/1y7p7xal34sgwjyBOyQVKaiz4pqCg==","Trust":1}],` +
	`"accounted":[10],"current":10,"last_served":10,"number":1,"unserved_count":0,"discarded":false}`

const self = 3

var signer = Signer{Fleet: coin.FleetID{1}, Server: self, KeyNumber: 1, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// recoverDisk returns disk after it has merged knownSet and taken id.
func recoverDisk(disk Lineage, knownSet []Incarnation, id uint64) Lineage {
	disk.Set = disk.Set.Add(knownSet...)
	disk.TakeIncarnation(signer, id, 0)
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
	if epoch := lineage.Set.ComputeEpoch(); epoch != 0x6551f9b624a831e3 {
		t.Errorf("epoch = %#x", epoch)
	}
}

func TestVersion1LineageHasNoHorizon(t *testing.T) {
	lineage, err := ParseLineage([]byte(version1Lineage))
	if err != nil || lineage.Version != LineageVersion || lineage.LastServed != 10 {
		t.Fatalf("ParseLineage = %+v, %v", lineage, err)
	}
	lineage.TakeIncarnation(signer, 11, 500)
	if legacy, current := FindHorizon(lineage.Set, 3, 0, 2), FindHorizon(lineage.Set, 3, 1, 2); legacy != 0 || current != 500 {
		t.Errorf("the horizons with and without the version-1 incarnation are %d and %d, expected 0 and 500", legacy, current)
	}
}

func TestParseLineageRefusesNewerVersion(t *testing.T) {
	if _, err := ParseLineage([]byte(`{"version":5}`)); err == nil || !strings.Contains(err.Error(), "version 5") {
		t.Errorf("error = %v, expected one that names version 5", err)
	}
}

func TestEarlierVersionsKeepTheirIncarnationNumbers(t *testing.T) {
	for _, stored := range []string{version1Lineage, version2Lineage} {
		lineage, err := ParseLineage([]byte(stored))
		if numbers := lineage.Set.ComputeNumbers(TrustEstablished); err != nil || numbers != [coin.MaxServers]uint32{1: 1, self: 1} || lineage.IsSuperseded(signer) {
			t.Errorf("%s: numbers %v with error %v, expected 1 for servers 1 and %d and no recovery", stored, numbers, err, self)
		}
	}
}

func TestVersion3LineageKeepsItsTrustAndNumber(t *testing.T) {
	lineage, err := ParseLineage([]byte(version3Lineage))
	if err != nil || lineage.Number != 1 || lineage.Set[0].Trust != TrustNone || lineage.Set[1].Trust != TrustVouched {
		t.Errorf("ParseLineage = %+v, %v, expected number 1 and the stored levels", lineage, err)
	}
}

func TestOnlySignedEntriesAffectTheEpoch(t *testing.T) {
	signed := IncarnationSet{signer.Sign(Incarnation{ID: 1})}
	if extended := signed.Add(Incarnation{ID: 2}); extended.ComputeEpoch() != signed.ComputeEpoch() || extended.ComputeRevision() == signed.ComputeRevision() {
		t.Error("an unsigned entry changed the epoch or left the revision, expected the opposite")
	}
}

func TestSignatureCoversEveryFieldButTrust(t *testing.T) {
	key := signer.Key.Public().(ed25519.PublicKey)
	keys, signed := []ed25519.PublicKey{key, key}, signer.Sign(Incarnation{ID: 5, Number: 2, Predecessors: []uint64{4}})
	if signed.Trust = TrustEstablished; !signed.VerifySignature(signer.Fleet, keys) || signed.VerifySignature(coin.FleetID{2}, keys) {
		t.Fatal("expected the signature to be valid in its own fleet alone")
	}
	for name, edit := range map[string]func(*Incarnation){
		"Server":            func(i *Incarnation) { i.Server++ },
		"ID":                func(i *Incarnation) { i.ID++ },
		"Number":            func(i *Incarnation) { i.Number++ },
		"Horizon":           func(i *Incarnation) { i.Horizon++ },
		"Predecessors":      func(i *Incarnation) { i.Predecessors = []uint64{3} },
		"KeyNumber 0":       func(i *Incarnation) { i.KeyNumber = 0 },
		"KeyNumber 2":       func(i *Incarnation) { i.KeyNumber = 2 },
		"unknown KeyNumber": func(i *Incarnation) { i.KeyNumber = 3 },
		"Signature":         func(i *Incarnation) { i.Signature = i.Signature[1:] },
	} {
		changed := signed
		if edit(&changed); changed.VerifySignature(signer.Fleet, keys) {
			t.Errorf("the signature is valid with another %s", name)
		}
	}
}

func TestEpochCoversEveryFieldButTrust(t *testing.T) {
	entries := []Incarnation{{ID: 5}, {ID: 6}, {ID: 5, Server: 1}, {ID: 5, Number: 1}, {ID: 5, Horizon: 1}, {ID: 5, Predecessors: []uint64{1}}, {ID: 5, Predecessors: []uint64{2}}, {ID: 5, Signature: []byte{1}}, {ID: 5, KeyNumber: 1}}
	for index := range entries {
		entries[index].KeyNumber++
	}
	var backward IncarnationSet
	epochs := map[quorum.Epoch]bool{}
	for _, entry := range slices.Backward(entries) {
		epochs[IncarnationSet{entry}.ComputeEpoch()] = true
		entry.Trust = TrustVouched
		backward = backward.Add(entry)
	}
	forward := IncarnationSet{}.Add(entries...)
	if len(epochs) != len(entries) || len(forward) != len(entries) {
		t.Errorf("%d epochs and %d entries, expected %d of each", len(epochs), len(forward), len(entries))
	}
	if forward.ComputeEpoch() != backward.ComputeEpoch() || forward.ComputeRevision() == backward.ComputeRevision() {
		t.Errorf("sets %v and %v, expected one epoch and two revisions", forward, backward)
	}
}

func TestTrustComesFromTheOwnerOrFromTwoPeers(t *testing.T) {
	const owner, sender, other = 1, 2, 4
	type levels = map[coin.ServerIndex]TrustLevel
	for name, test := range map[string]struct {
		shown          levels
		from           coin.ServerIndex
		hasIncarnation bool
		expected       TrustLevel
	}{
		"one peer":                       {levels{sender: TrustEstablished}, sender, true, TrustNone},
		"one peer and its gossip":        {levels{sender: TrustEstablished, other: TrustNone}, sender, true, TrustNone},
		"two peers at different levels":  {levels{sender: TrustEstablished, other: TrustVouched}, sender, true, TrustVouched},
		"two peers":                      {levels{sender: TrustEstablished, other: TrustEstablished}, sender, true, TrustEstablished},
		"the owner":                      {levels{owner: TrustEstablished}, owner, true, TrustEstablished},
		"the owner of an unchecked disk": {levels{owner: TrustEstablished}, owner, false, TrustNone},
	} {
		var sets PeerSets
		for peer, level := range test.shown {
			sets[peer] = IncarnationSet{{Server: owner, ID: 9, Trust: level}}
		}
		if updates := sets.FindUpdates(nil, test.from, test.hasIncarnation, func(Incarnation) bool { return true }); len(updates) != 1 || updates[0].Trust != test.expected {
			t.Errorf("%s: updates = %+v, expected one entry with level %d", name, updates, test.expected)
		}
	}
}

func TestDiskIsForeignWithLoneEstablishedIDsOfSevenServers(t *testing.T) {
	buildSet := func(serverCount coin.ServerIndex, level TrustLevel) (set IncarnationSet) {
		for server := range serverCount {
			set = set.Add(Incarnation{Server: server, ID: 1, Trust: level}, Incarnation{Server: server, ID: 2, Trust: level})
		}
		return set
	}
	for name, test := range map[string]struct {
		stored, shown IncarnationSet
		expected      bool
	}{
		"seven servers":      {buildSet(7, TrustEstablished), nil, true},
		"known by gossip":    {buildSet(7, TrustEstablished), buildSet(7, TrustNone), true},
		"six lone servers":   {buildSet(7, TrustEstablished), buildSet(1, TrustVouched), false},
		"aborted recoveries": {buildSet(coin.MaxServers, TrustVouched), nil, false},
	} {
		if actual := (&PeerSets{test.shown}).IsForeign(coin.MaxServers, self, test.stored); actual != test.expected {
			t.Errorf("%s: IsForeign = %t", name, actual)
		}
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

func TestUnsignedIDThatNoPeerKnowsHidesNoAbandonedDisk(t *testing.T) {
	snapshot, err := ParseLineage([]byte(version2Lineage))
	if err != nil {
		t.Fatal(err)
	}
	disk := snapshot
	disk.Set = disk.Set.Add(Incarnation{Server: self, ID: 11, Predecessors: []uint64{10}, Number: 2, Trust: TrustEstablished})
	disk.Accounted, disk.Current, disk.Number = []uint64{10, 11}, 11, 2
	if !recoverDisk(snapshot, []Incarnation{disk.TakeIncarnation(signer, 12, 0)}, 13).Discarded {
		t.Error("the snapshot from before ID 12 was not discarded")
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

func TestLateIDOfAnEqualNumberKeepsTheLowerHorizon(t *testing.T) {
	var wiped, disk, rebooted Lineage
	first := wiped.TakeIncarnation(signer, 10, 0)
	// disk has a stamp that is far ahead, so only the horizon of first shows what it lacks.
	disk.Set, rebooted = disk.Set.Add(first), serveDisk(wiped)
	disk.TakeIncarnation(signer, 20, 3600)
	late := rebooted.TakeIncarnation(signer, 30, 200)
	if disk.Set = disk.Set.Add(late); late.Number != disk.Number || !disk.IsSuperseded(signer) {
		t.Fatalf("numbers are %d and %d and IsSuperseded is %t, expected equal numbers and true", late.Number, disk.Number, disk.IsSuperseded(signer))
	}
	if next := disk.TakeIncarnation(signer, 40, 3600); next.Number != 3 || next.Horizon != 0 || disk.IsSuperseded(signer) {
		t.Errorf("next ID has number %d and horizon %d, and IsSuperseded is %t, expected 3, 0 and false", next.Number, next.Horizon, disk.IsSuperseded(signer))
	}
}
