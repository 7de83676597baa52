package walletstore

import (
	"errors"
	"fmt"
	"io/fs"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

// file is an open database of sealed rows. Each wallet is a partition of it.
type file struct {
	backend rowstore.Store
	// tree is the file behind backend, or nil if that is PostgreSQL.
	tree *treefile.File
	keys *fileKeys
}

func newTreeFile(tree *treefile.File, seed *coin.Seed) *file {
	return &file{backend: rowstore.Tree{File: tree}, tree: tree, keys: deriveFileKeys(seed)}
}

// openFile opens the existing database of config. After an error that wraps ErrCorrupt, the file is unchanged.
func openFile(config *Config, seed *coin.Seed) (*file, error) {
	return wrapTree(config, seed, func() (*treefile.File, error) {
		return treefile.Open(config.FS, config.getPath(databaseFileName))
	})
}

// wrapTree is openFile for the tree that open returns.
func wrapTree(config *Config, seed *coin.Seed, open func() (*treefile.File, error)) (*file, error) {
	tree, err := open()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, config.getPath(databaseFileName))
	} else if err != nil {
		return nil, convertTreeError(err)
	}
	return newTreeFile(tree, seed), nil
}

// view runs read on the last commit.
func (f *file) view(read func(transaction) error) error {
	return convertTreeError(f.backend.View(func(rows rowstore.Rows) error { return read(transaction{rows, f.keys}) }))
}

// update commits what write puts and deletes, atomically, unless it returns an error.
func (f *file) update(write func(transaction) error) error {
	err := f.backend.Update(func(rows rowstore.Rows) error { return write(transaction{rows, f.keys}) })
	return convertTreeError(err)
}

// listTags returns the tags in the commit log, which only a tree file has.
func (f *file) listTags() (treefile.TagCounts, error) {
	if f.tree == nil {
		return treefile.TagCounts{}, nil
	}
	return f.tree.ListTags()
}

func convertTreeError(err error) error {
	switch {
	case errors.Is(err, treefile.ErrDamaged) && !errors.Is(err, ErrCorrupt):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case errors.Is(err, treefile.ErrClosed):
		return ErrClosed
	}
	return err
}
