package rowstore

import "example.com/lodestone/internal/treefile"

// Tree is a tree file as a [Store].
type Tree struct{ *treefile.File }

// View implements [Store].
func (t Tree) View(read func(Rows) error) error {
	return t.File.View(func(rows *treefile.Transaction) error { return read(TreeRows{rows}) })
}

// Update implements [Store].
func (t Tree) Update(write func(Rows) error) error {
	return t.File.Update(func(rows *treefile.Transaction) error { return write(TreeRows{rows}) })
}

// TreeRows is a transaction of a tree file as [Rows].
type TreeRows struct{ *treefile.Transaction }

// RunInParallel implements [Rows].
func (t TreeRows) RunInParallel(count, workerCount int, write func(Rows, int) error) error {
	return t.Transaction.RunInParallel(count, workerCount, func(rows *treefile.Transaction, index int) error {
		return write(TreeRows{rows}, index)
	})
}

// AddTag is [treefile.Transaction.AddTag]. Other stores have no commit log, and ignore tag.
func AddTag(rows Rows, tag treefile.Tag) {
	if tree, isTree := rows.(TreeRows); isTree {
		tree.AddTag(tag)
	}
}

// StartPartition is [treefile.Transaction.StartPartition]. Other stores have no damaged pages, so it is Put there.
func StartPartition(rows Rows, key, value []byte) error {
	if tree, isTree := rows.(TreeRows); isTree {
		return tree.StartPartition(key, value)
	}
	return rows.Put(key, value)
}

// Salvage is [treefile.Transaction.Salvage]. Other stores have no damaged pages, so it is Ascend there.
func Salvage(rows Rows, start, end []byte, visit treefile.SalvageVisitor) (isDamaged bool, err error) {
	if tree, isTree := rows.(TreeRows); isTree {
		return tree.Salvage(start, end, visit)
	}
	return false, rows.RunAtomically(func() error {
		for key, value := range rows.Ascend(start, end) {
			visit(key, value, true)
		}
		return nil
	})
}
