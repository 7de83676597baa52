package treefile

import (
	"errors"

	"example.com/lodestone/internal/vfs"
)

// appendedFile is a file of another format to which a tree is being appended. It drops the tree's meta pages.
type appendedFile struct{ unsyncedFile }

func (f appendedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset < metaPageCount*PageSize {
		return len(data), nil
	}
	return f.File.WriteAt(data, offset)
}

// CreateInPlace is [Create] for a file of another format, and needs no write access to its directory. It appends the
// tree and then replaces the first pages, so fill can read the original content, whose pages are free afterwards.
// It does nothing if another process has converted the file. The error to expect is [vfs.ErrLocked].
func CreateInPlace(fileSystem vfs.FS, path string, partitionSize int, fill func(*File) error) (err error) {
	source, err := openLocked(fileSystem, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if err := source.loadLastCommit(); !errors.Is(err, ErrNoMetaPage) {
		return err
	}
	size, err := source.file.Size()
	if err != nil {
		return err
	}
	f := newFile(appendedFile{unsyncedFile{source.file}}, path)
	if err = f.buildTree(uint64(size+PageSize-1)/PageSize, partitionSize, fill); err == nil {
		err = source.file.Sync()
	}
	if err != nil {
		return errors.Join(err, source.file.Truncate(size))
	}
	return source.writeAndSync(f.current.encodePages(), 0)
}
