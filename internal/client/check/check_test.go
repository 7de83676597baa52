package check

import (
	"testing"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
)

func TestRootIsDerivedUnlessAQuorumIsUnanimousOnTheStoredMemo(t *testing.T) {
	version, reportedRoot, derivedRoot, storedMemo := coin.Version{Coin: 1, Generation: 2}, coin.Root{1}, coin.Root{2}, coin.Memo{3}
	for name, test := range map[string]struct {
		edit     func(k *Check, set *tally.ReportSet)
		expected coin.Root
	}{
		"unanimous":        {func(*Check, *tally.ReportSet) {}, reportedRoot},
		"untrusted":        {func(k *Check, _ *tally.ReportSet) { k.TrustsMemos = false }, derivedRoot},
		"no quorum":        {func(_ *Check, set *tally.ReportSet) { set.Answered = 0b11 }, derivedRoot},
		"one other root":   {func(_ *Check, set *tally.ReportSet) { set.Reports[4].Record.Tag[0]++ }, derivedRoot},
		"other memo":       {func(_ *Check, set *tally.ReportSet) { setRecords(set, 2, reportedRoot, coin.Memo{4}) }, derivedRoot},
		"older generation": {func(_ *Check, set *tally.ReportSet) { setRecords(set, 1, reportedRoot, storedMemo) }, derivedRoot},
		"later generation": {func(_ *Check, set *tally.ReportSet) { setRecords(set, 3, reportedRoot, storedMemo) }, coin.Root{}},
		"no memo": {func(k *Check, set *tally.ReportSet) {
			k.caller.Engine.Ledger = ledger.New()
			k.caller.Engine.Ledger.Apply(&ledger.Entry{Kind: ledger.EntrySaved, Version: version})
			setRecords(set, 2, reportedRoot, coin.Memo{})
		}, derivedRoot},
	} {
		caller := &rpc.Caller{Engine: &engine.Engine{Size: 5, Ledger: ledger.New()}}
		caller.Engine.Ledger.Apply(&ledger.Entry{Kind: ledger.EntrySaved, Version: version, Memo: storedMemo})
		k, set := New(caller, []coin.Version{version}, nil, nil), tally.ReportSet{Answered: caller.Engine.Size.All()}
		k.TrustsMemos, k.getRoot = true, func(int) coin.Root { return derivedRoot }
		setRecords(&set, version.Generation, reportedRoot, storedMemo)
		test.edit(k, &set)
		if root := k.findRoot(0, &set); root != test.expected {
			t.Errorf("%s: root = %x, expected %x", name, root, test.expected)
		}
	}
}

func setRecords(set *tally.ReportSet, generation coin.Generation, root coin.Root, memo coin.Memo) {
	for server := range set.Answered.Members() {
		set.Reports[server].Record = quorum.Record{Generation: generation, Tag: coin.BuildTag(root, memo)}
	}
}
