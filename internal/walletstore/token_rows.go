package walletstore

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"example.com/lodestone/internal/rowstore"
)

// tokenNumber is the partition that holds, on PostgreSQL, the rows of a token store.
const tokenNumber = hostNumber - 1

// GetTokenRows returns the store that replaces [TokenFileName] on PostgreSQL, and otherwise nil. Its keys, here called
// names, are hashed and sealed. So a scan reads all names of one group: those with the same text up to the first slash.
// Its errors include [ErrCorrupt]. Closing it does nothing.
func (d *Database) GetTokenRows() rowstore.Store {
	if d.postgres == nil {
		return nil
	}
	return tokenStore{d.file}
}

type tokenStore struct{ file *file }

func (s tokenStore) View(read func(rowstore.Rows) error) error {
	return s.file.view(func(t transaction) error { return accessTokenRows(t, read) })
}

func (s tokenStore) Update(write func(rowstore.Rows) error) error {
	return s.file.update(func(t transaction) error { return accessTokenRows(t, write) })
}

func (tokenStore) Close() error { return nil }

func accessTokenRows(t transaction, access func(rowstore.Rows) error) error {
	rows := &tokenRows{Rows: t.rows, keys: t.keys}
	err := access(rows)
	return cmp.Or(rows.damageErr, err)
}

// buildGroupPrefix returns the start of the keys of the group of name.
func (k *fileKeys) buildGroupPrefix(name []byte) []byte {
	return k.buildIndexPrefix(tokenNumber, "g"+string(name[:bytes.IndexByte(name, '/')+1]))
}

func (k *fileKeys) buildTokenKey(name []byte) []byte {
	return append(k.buildGroupPrefix(name), k.hashTerm(tokenNumber, "n"+string(name))[tablePrefixSize:][:16]...)
}

func (k *fileKeys) sealTokenRow(name, value []byte) (key, sealed []byte) {
	key = k.buildTokenKey(name)
	return key, k.sealRow(key, append(appendBytes(nil, name), value...))
}

// tokenRows is a transaction of a tokenStore.
type tokenRows struct {
	rowstore.Rows
	keys      *fileKeys
	damageErr error
}

type tokenRow struct{ name, value []byte }

func (r *tokenRows) openRow(key, sealed []byte) (row tokenRow) {
	err := r.keys.decodeRow(key, sealed, func(input *decoder) {
		row.name = input.readBytes()
		row.value, input.data = input.data, nil
	})
	r.damageErr = cmp.Or(r.damageErr, err)
	return row
}

func (r *tokenRows) Get(name []byte) []byte {
	key := r.keys.buildTokenKey(name)
	if sealed := r.Rows.Get(key); sealed != nil {
		return r.openRow(key, sealed).value
	}
	return nil
}

func (r *tokenRows) Put(name, value []byte) error {
	return r.Rows.Put(r.keys.sealTokenRow(name, value))
}
func (r *tokenRows) Delete(name []byte) error { return r.Rows.Delete(r.keys.buildTokenKey(name)) }

func (r *tokenRows) Ascend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return r.scanRows(start, end, 1)
}

func (r *tokenRows) Descend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return r.scanRows(start, end, -1)
}

func (r *tokenRows) scanRows(start, end []byte, direction int) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		var rows []tokenRow
		prefix := r.keys.buildGroupPrefix(start)
		for key, sealed := range r.Rows.Ascend(prefix, slices.Concat(prefix, bytes.Repeat([]byte{0xff}, 17))) {
			if row := r.openRow(key, sealed); bytes.Compare(row.name, start) >= 0 && bytes.Compare(row.name, end) < 0 {
				rows = append(rows, row)
			}
		}
		slices.SortFunc(rows, func(a, b tokenRow) int { return direction * bytes.Compare(a.name, b.name) })
		for _, row := range rows {
			if !yield(row.name, row.value) {
				return
			}
		}
	}
}

func (r *tokenRows) RunInParallel(count, workerCount int, write func(rowstore.Rows, int) error) error {
	return r.Rows.RunInParallel(count, workerCount, func(rows rowstore.Rows, index int) error {
		return accessTokenRows(transaction{rows, r.keys}, func(rows rowstore.Rows) error { return write(rows, index) })
	})
}
