package vfs

import "cmp"

// FileID identifies a file, so that a copy of it has another one. It survives writes, renames, changes
// of owner and mode, and remounts. A field is 0 if the file system has no stable value for it.
type FileID struct {
	Inode uint64 `json:"inode"`
	// BirthTime is in nanoseconds since 1970. It tells a copy from a deleted original whose inode it has got.
	BirthTime int64 `json:"birth_time"`
	// Generation is the inode's, and does the same on ext2 to ext4 if that has no birth times. It is 0 elsewhere.
	Generation uint32 `json:"generation,omitempty"`
}

// Differs reports whether a field that both id and other have shows them to be two files.
func (id FileID) Differs(other FileID) bool {
	return id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode ||
		id.BirthTime != 0 && other.BirthTime != 0 && id.BirthTime != other.BirthTime ||
		id.Generation != 0 && other.Generation != 0 && id.Generation != other.Generation
}

// Merge returns id with the fields of earlier, an ID of the same file, in place of those that are 0.
func (id FileID) Merge(earlier FileID) FileID {
	return FileID{cmp.Or(id.Inode, earlier.Inode), cmp.Or(id.BirthTime, earlier.BirthTime), cmp.Or(id.Generation, earlier.Generation)}
}
