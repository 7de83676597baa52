package ledger

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

// buildEntry returns an entry for coin 1.
func buildEntry(kind EntryKind, generation coin.Generation) Entry {
	return Entry{Kind: kind, Version: coin.Version{Coin: 1, Generation: generation}}
}

func buildLedger(entries ...Entry) *Ledger {
	l := New()
	for index := range entries {
		l.Apply(&entries[index])
	}
	return &l
}

func TestEvidenceAndMarkOfEachChangeOfOwner(t *testing.T) {
	held, sent, rotation := buildEntry(EntrySaved, 1), buildEntry(EntrySent, 1), buildEntry(EntryIntent, 1)
	spent, saved, adopted := buildEntry(EntrySpent, 1), buildEntry(EntrySaved, 2), buildEntry(EntryAdopted, 2)
	gap, finish := BuildGapEntry(7, CauseRestore), Entry{Kind: EntryRestored}
	receive := Entry{Kind: EntryIntent, Version: held.Version, Tokens: make([]coin.SpendToken, 1)}
	early := Entry{Kind: EntryEarlyOffer}
	for name, test := range map[string]struct {
		earlier  []Entry
		entry    Entry
		evidence Evidence
		mark     Mark
	}{
		"claim":                         {[]Entry{held, sent}, spent, EvidenceNone, MarkNone},
		"claim during a cancel":         {[]Entry{held, sent, rotation}, spent, EvidenceNone, MarkNone},
		"own rotate":                    {[]Entry{held, rotation}, saved, EvidenceNone, MarkNone},
		"own payment":                   {[]Entry{held, sent, receive}, saved, EvidenceNone, MarkNone},
		"return of a sent coin":         {[]Entry{held, sent}, buildEntry(EntrySaved, 3), EvidenceNone, MarkNone},
		"receive after a gap":           {[]Entry{gap, receive}, saved, EvidenceNone, MarkNone},
		"rotate of a restored coin":     {[]Entry{held, gap, rotation}, saved, EvidenceNone, MarkNone},
		"receive from before a gap":     {[]Entry{receive, gap, receive}, saved, EvidenceNone, MarkRestored},
		"late claim":                    {[]Entry{held, gap, finish}, spent, EvidenceKnownGap, MarkNone},
		"late claim during a rotate":    {[]Entry{held, gap, finish, rotation}, spent, EvidenceKnownGap, MarkNone},
		"find of a gap's search":        {[]Entry{gap}, adopted, EvidenceKnownGap, MarkRestored},
		"late win of a lost receive":    {[]Entry{gap, finish, receive}, adopted, EvidenceKnownGap, MarkRestored},
		"spend":                         {[]Entry{held}, spent, EvidenceNewGap, MarkNone},
		"spend of a coin after a gap":   {[]Entry{gap, held}, spent, EvidenceNewGap, MarkNone},
		"forgotten own payment":         {[]Entry{held, receive}, saved, EvidenceNewGap, MarkNone},
		"return of an unsent coin":      {[]Entry{held}, buildEntry(EntrySaved, 3), EvidenceNewGap, MarkNone},
		"forgotten receive":             {[]Entry{receive}, adopted, EvidenceNewGap, MarkRestored},
		"receive after an early offer":  {[]Entry{early, receive}, adopted, EvidenceNone, MarkRestored},
		"rotate after an early offer":   {[]Entry{early, held, rotation}, adopted, EvidenceNewGap, MarkRestored},
		"rotate after the gap's search": {[]Entry{held, gap, finish}, adopted, EvidenceNewGap, MarkRestored},
	} {
		l := buildLedger(test.earlier...)
		evidence, mark := l.FindEvidence(&test.entry), l.FindMark(&test.entry)
		if evidence != test.evidence || mark != test.mark {
			t.Errorf("%s: evidence %d and mark %d, expected %d and %d", name, evidence, mark, test.evidence, test.mark)
		}
	}
}

func TestCompactionKeepsAnEarlyOffer(t *testing.T) {
	entries := buildLedger(Entry{Kind: EntryEarlyOffer}).GetEntries(25)
	if len(entries) != 1 || entries[0].Kind != EntryEarlyOffer {
		t.Fatalf("the entries are %+v, expected one EntryEarlyOffer", entries)
	}
}

func TestFinishedRestoreOfAnEarlierReleaseIsNoGap(t *testing.T) {
	l := buildLedger(Entry{Kind: EntryRecreated}, buildEntry(EntryAdopted, 1))
	if !l.IsGapMissing() {
		t.Error("the unfinished restore needs no gap, expected that it does")
	}
	l.Apply(&Entry{Kind: EntryRestored})
	if l.IsGapMissing() || l.GetGap() != (Gap{}) || l.CountRestored() > 0 {
		t.Errorf("the gap is %+v with %d restored coins, expected none", l.GetGap(), l.CountRestored())
	}
}

func TestConfirmedMoveTakesBackOnlyTheLatestCopy(t *testing.T) {
	held, first, second := buildEntry(EntrySaved, 1), BuildGapEntry(1, CauseCopy), BuildGapEntry(2, CauseCopy)
	for index, entries := range [][]Entry{{held, first, first}, {held, first, second}} {
		l := buildLedger(entries...)
		l.Apply(&l.BuildMoveConfirmation()[0])
		hasGap := index == 1
		if l.GetGap().IsOpen != hasGap || l.IsRestoring() != hasGap || l.IsRestored(1) != hasGap {
			t.Errorf("sequence %d ends with gap %+v and %d restored coins", index, l.GetGap(), l.CountRestored())
		}
	}
}
