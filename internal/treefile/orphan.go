package treefile

import (
	"errors"

	"github.com/bits-and-blooms/bitset"
)

// orphanIndex maps a partition to the orphans that may have its rows. An orphan is a node of a commit that no intact branch links.
type orphanIndex map[string][]reference

// findOrphans returns an index that has the leaves under the damaged branch, or nil if the commit of t has no page map.
func (t *Transaction) findOrphans(branch reference) (orphanIndex, error) {
	if cached, exists := t.file.orphansByBranch.Load(branch); exists {
		return cached.(orphanIndex), nil
	}
	live, err := t.file.readLivePages(t.base)
	if live == nil {
		return nil, err
	}
	linked, _, err := t.file.findLinkedPages(t.base, branch)
	if err != nil {
		return nil, err
	}
	orphans := orphanIndex{}
	for page := range live.Difference(linked).EachSet() {
		orphan, rows, err := t.readOrphan(uint64(page), live)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			orphans.addOrphan(row.key[:min(len(row.key), int(t.meta.PartitionSize))], orphan)
		}
	}
	t.file.orphansByBranch.Store(branch, orphans)
	return orphans, nil
}

func (o orphanIndex) addOrphan(partition []byte, orphan reference) {
	if earlier := o[string(partition)]; len(earlier) == 0 || earlier[len(earlier)-1] != orphan {
		o[string(partition)] = append(earlier, orphan)
	}
}

// readOrphan reads page as the start of a leaf, which may be damaged too. Any other page yields rows that are not authentic.
func (t *Transaction) readOrphan(page uint64, live *bitset.BitSet) (orphan reference, rows []entry, err error) {
	orphan = reference{page: page, pageCount: 1}
	data, err := t.file.readPages(page, 1)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return orphan, nil, err
	}
	if header := decodePageHeader(data); header.page == page {
		for orphan.pageCount <= header.additionalPageCount && live.Test(uint(page)+uint(orphan.pageCount)) {
			orphan.pageCount++
		}
	}
	rows, err = t.readDamagedNode(orphan, false)
	return orphan, rows, err
}
