package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// otherTag is the tag of another seed.
var otherTag = coin.BuildTag(coin.Root{9}, coin.Memo{9})

// restoreScript is what a fakeFleet shows to a restore.
type restoreScript struct {
	// listed holds the ascending IDs whose generation 1 a scan lists with the wallet's root.
	listed   []coin.ID
	hasFence bool
	// wipedServers makes the wallet use the public key, which a key coin above generation 1 requires.
	wipedServers quorum.Set
	// Only the servers below serverCount answer.
	serverCount coin.ServerIndex
	// editReport, which may be nil, changes a report that shows the checked version as the wallet's.
	editReport func(server coin.ServerIndex, id coin.ID, report *quorum.Report)
}

func (f *fakeFleet) setRestoreScript(script restoreScript) {
	// The script has no replies for repairs.
	f.client.Stop()
	f.wipedServers = script.wipedServers
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op == wire.OpScan {
			reply.Scan = &wire.ScanReply{Count: request.Scan.Count, Limit: 2 * wire.MaxScanCoins, HasFence: script.hasFence}
			for _, id := range script.listed {
				version := coin.Version{Coin: id, Generation: 1}
				if root := f.getTag(version).GetRoot(); uint32(id-request.Scan.Start) < request.Scan.Count {
					reply.Scan.Records = append(reply.Scan.Records, wire.ScanEntry{Version: version, Fingerprint: [4]byte(root[:])})
				}
			}
		}
		for index := 0; index < len(reply.Reports) && script.editReport != nil; index++ {
			script.editReport(server, request.Coins[index].Coin, &reply.Reports[index])
		}
		return server < script.serverCount
	}
}

// runRestore checks the held coins, scans, and finishes the restore if that succeeds.
func (f *fakeFleet) runRestore() error {
	const timeout = time.Minute
	err := errors.New("the scan has not ended")
	f.client.BeginRestore()
	f.client.CheckRestoredCoins(true, timeout, func([]CoinStatus, error) {
		f.client.Scan(false, timeout, nil, func(_ []coin.Version, scanErr error) {
			if err = scanErr; err == nil {
				err = f.client.FinishRestore()
			}
		})
	})
	f.runFor(2 * timeout)
	return err
}

func (f *fakeFleet) requireHeldVersions(expected ...coin.Version) {
	f.t.Helper()
	var versions []coin.Version
	for _, holding := range f.client.GetHoldings() {
		versions = append(versions, holding.Version)
	}
	if !slices.Equal(versions, expected) {
		f.t.Fatalf("the wallet holds %v, expected %v", versions, expected)
	}
}

func (f *fakeFleet) requireRestoreError(expected error) {
	f.t.Helper()
	if err := f.runRestore(); !errors.Is(err, expected) || f.client.IsRestoring() != (expected != nil) {
		f.t.Fatalf("the restore ended with %v and IsRestoring %t, expected %v", err, f.client.IsRestoring(), expected)
	}
}

func buildVersion(id coin.ID, generation coin.Generation) coin.Version {
	return coin.Version{Coin: id, Generation: generation}
}

// laterOwnerScripts each show coin 5 of generation 1 with a later owner who may have saved it, and coin 6 as unspent.
var laterOwnerScripts = map[string]restoreScript{
	"18 votes": {serverCount: 18, editReport: func(_ coin.ServerIndex, id coin.ID, report *quorum.Report) {
		if id == 5 {
			report.HasVote, report.Vote = true, otherTag
		}
	}},
	"12 later records": {serverCount: 24, editReport: func(server coin.ServerIndex, id coin.ID, report *quorum.Report) {
		if id == 5 && server < 12 {
			report.Record = quorum.Record{Generation: 2, Tag: otherTag}
		}
	}},
}

func TestRestoreFollowsACoinThatACopyRotatesAfterTheScan(t *testing.T) {
	for _, generation := range []coin.Generation{2, 5} {
		f := startFakeFleet(t, 1)
		f.setRestoreScript(restoreScript{listed: []coin.ID{5}, serverCount: 25, wipedServers: f.client.engine.Size.All(), editReport: func(_ coin.ServerIndex, id coin.ID, report *quorum.Report) {
			report.Record = quorum.Record{Generation: generation, Tag: f.getTag(buildVersion(id, generation))}
		}})
		f.requireRestoreError(nil)
		f.requireHeldVersions(buildVersion(0, generation), buildVersion(5, generation))
	}
}

func TestSearchAdoptsNoCoinThatTheWalletSpendsDuringItsCheck(t *testing.T) {
	f, isChecked := startFakeFleet(t, 1), false
	script := restoreScript{listed: []coin.ID{5, 6}, serverCount: 20}
	script.editReport = func(coin.ServerIndex, coin.ID, *quorum.Report) { isChecked = true }
	f.setRestoreScript(script)
	err := errors.New("the scan has not ended")
	f.client.Scan(false, time.Minute, nil, func(_ []coin.Version, scanErr error) { err = scanErr })
	for deadline := f.now + time.Minute; !isChecked && f.now < deadline; {
		f.runFor(time.Millisecond)
	}
	// While the check waits for the silent servers, the wallet saves and spends coin 5, and then 100 others.
	f.requireHeldVersions(buildVersion(0, 1))
	f.client.RunLocked(func(Locked) {
		for offset := range coin.ID(101) {
			for _, kind := range []ledger.EntryKind{ledger.EntrySaved, ledger.EntrySent, ledger.EntrySpent} {
				f.client.engine.Commit([]ledger.Entry{{Kind: kind, Version: buildVersion(5+10*offset, 1)}}, nil)
			}
		}
	})
	f.runFor(time.Minute)
	if err != nil {
		t.Fatalf("the scan ended with %v, expected no error", err)
	}
	f.requireHeldVersions(buildVersion(0, 1), buildVersion(6, 1))
}

func TestRestoreWaitsForAnOwnSuccessorThatIsNotSaved(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.setRestoreScript(restoreScript{listed: []coin.ID{5}, serverCount: 24, editReport: func(server coin.ServerIndex, id coin.ID, report *quorum.Report) {
		if generation := coin.Generation(2 + server%2); id == 5 {
			report.Record = quorum.Record{Generation: generation, Tag: f.getTag(buildVersion(id, generation))}
		}
	}})
	f.requireRestoreError(ErrNoQuorum)
}

func TestRestoreAdoptsNoUndecidedCoinAndEveryOther(t *testing.T) {
	const farID = wire.MaxScanCoins + 9
	for name, script := range laterOwnerScripts {
		t.Run(name, func(t *testing.T) {
			f := startFakeFleet(t, 1)
			script.listed = []coin.ID{5, 6, farID}
			f.setRestoreScript(script)
			f.requireRestoreError(ErrNoQuorum)
			f.requireHeldVersions(buildVersion(0, 1), buildVersion(6, 1), buildVersion(farID, 1))
		})
	}
}

func TestUndecidedHeldCoinKeepsTheRestoreUnfinishedAndIsNotSent(t *testing.T) {
	for name, script := range laterOwnerScripts {
		t.Run(name, func(t *testing.T) {
			f := startFakeFleet(t, 7)
			script.listed = []coin.ID{6} // A coin that the scan finds would begin a gap, and no send would take any.
			f.setRestoreScript(script)
			f.requireRestoreError(ErrNoQuorum)
			var errs []error
			for _, request := range []struct {
				ids   []coin.ID
				count int
			}{{[]coin.ID{5}, 1}, {nil, 7}, {nil, 6}} {
				f.client.Send(request.ids, request.count, 0, func(_ []Offer, err error) { errs = append(errs, err) })
				f.runFor(time.Second)
			}
			if holding, _ := f.client.GetHolding(5); !errors.Is(errs[0], ErrUndecided) || !errors.Is(errs[1], ErrUndecided) || errs[2] != nil || holding.State != StateOwned {
				t.Fatalf("the sends ended with %v and coin 5 is %+v, expected only the last to succeed, without coin 5", errs, holding)
			}
			f.setRestoreScript(restoreScript{serverCount: 25})
			f.requireRestoreError(nil)
		})
	}
}

func TestScanReportsAnOutageAfterItsFirstPage(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.setRestoreScript(restoreScript{serverCount: 25})
	answer := f.editReply
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		return answer(server, request, reply) && (request.Op != wire.OpScan || request.Scan.Start == 0 || server >= 15)
	}
	f.requireRestoreError(restore.ErrPageUnanswered)
}

func TestAbandonedVotesOfAMinorityDoNotBlockARestore(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.setRestoreScript(restoreScript{listed: []coin.ID{5}, serverCount: 25, editReport: func(server coin.ServerIndex, _ coin.ID, report *quorum.Report) {
		if server < 12 {
			report.HasVote, report.Vote = true, otherTag
		}
	}})
	f.requireRestoreError(nil)
	f.requireHeldVersions(buildVersion(0, 1), buildVersion(5, 1))
}

func TestFenceOnAnotherCoinHidesNoCoinFromARestore(t *testing.T) {
	const farID = wire.MaxScanCoins + 9
	f := startFakeFleet(t, 1)
	f.setRestoreScript(restoreScript{listed: []coin.ID{5, farID}, hasFence: true, serverCount: 18})
	f.requireRestoreError(ErrNoQuorum)
	f.requireHeldVersions(buildVersion(0, 1), buildVersion(5, 1), buildVersion(farID, 1))
	if start := f.client.engine.Ledger.GetRestoreStart(); start != 0 {
		t.Errorf("the restore continues from coin %d, expected 0", start)
	}
}

func TestCheckFollowsACoinThatTheWalletRotatesTwiceMeanwhile(t *testing.T) {
	f := startFakeFleet(t, 1)
	rotated := buildVersion(0, 3)
	f.setRestoreScript(restoreScript{serverCount: 25, editReport: func(_ coin.ServerIndex, _ coin.ID, report *quorum.Report) {
		report.Record = quorum.Record{Generation: rotated.Generation, Tag: f.getTag(rotated)}
	}})
	var statuses []CoinStatus
	f.client.Check(nil, time.Minute, func(result []CoinStatus, _ error) { statuses = result })
	f.client.RunLocked(func(Locked) { f.client.engine.Commit([]Entry{{Kind: EntrySaved, Version: rotated}}, nil) })
	if f.runFor(time.Minute); len(statuses) != 1 || statuses[0].Version != rotated || statuses[0].Health != HealthHealthy {
		t.Fatalf("statuses are %+v, expected %v to be healthy", statuses, rotated)
	}
}

func TestScanThatAdvancesOutlastsItsTimeout(t *testing.T) {
	const timeout, limit = 2 * time.Second, 1 << 32
	for _, stallID := range []uint64{limit, limit / 2} {
		f := startFakeFleet(t, 1)
		f.setRestoreScript(restoreScript{listed: []coin.ID{5, limit - 1}, serverCount: 25})
		editReply := f.editReply
		f.queueDelay = 100 * time.Millisecond
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			isDelivered := editReply(server, request, reply)
			if request.Op == wire.OpScan {
				if reply.Scan.Limit = limit; uint64(request.Scan.Start) >= stallID {
					reply.Scan.Count = 0 // A rate limit defers the page, which the scan repeats until its timeout.
				}
			}
			return isDelivered
		}
		var err error
		startTime, duration := f.now, time.Duration(0)
		f.client.Scan(false, timeout, nil, func(_ []coin.Version, scanErr error) { err, duration = scanErr, f.now-startTime })
		if f.runFor(time.Minute); duration < 3*timeout || (err == nil) != (stallID == limit) {
			t.Fatalf("with stallID %d the scan ended after %v with error %v, expected at least %v, and an error only after a stall", stallID, duration, err, 3*timeout)
		}
		if err == nil {
			f.requireHeldVersions(buildVersion(0, 1), buildVersion(5, 1), buildVersion(limit-1, 1))
		}
	}
}

func TestContinuedScanFindsCoinsSavedBelowItsProgress(t *testing.T) {
	const progress = wire.MaxScanCoins + 9
	for _, includesUnlabeled := range []bool{false, true} {
		f := startFakeFleet(t, 1)
		f.setRestoreScript(restoreScript{listed: []coin.ID{5, progress - 1, progress}, serverCount: 25})
		f.client.RunLocked(func(Locked) { f.client.engine.Commit([]Entry{ledger.BuildRestoringEntry(progress)}, nil) })
		editReply := f.editReply
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if scan := request.Scan; request.Op == wire.OpScan && scan.IncludesUnlabeled != (includesUnlabeled && scan.Start+coin.ID(scan.Count) > progress) {
				t.Errorf("the scan of %d IDs from %d has IncludesUnlabeled %t, expected the opposite", scan.Count, scan.Start, scan.IncludesUnlabeled)
			}
			return editReply(server, request, reply)
		}
		err := errors.New("the scan has not ended")
		f.client.Scan(includesUnlabeled, time.Minute, nil, func(_ []coin.Version, scanErr error) { err = scanErr })
		if f.runFor(2 * time.Minute); err != nil {
			t.Fatal(err)
		}
		f.requireHeldVersions(buildVersion(0, 1), buildVersion(5, 1), buildVersion(progress-1, 1), buildVersion(progress, 1))
	}
}
