package vfs

// FileID identifies a file, so that a copy of it has another one. It survives writes, renames, changes
// of owner and mode, and remounts. A field is 0 if the file system has no stable value for it.
type FileID struct {
	Inode uint64 `json:"inode"`
	// BirthTime is in nanoseconds since 1970. It tells a copy from a deleted original whose inode it has got.
	BirthTime int64 `json:"birth_time"`
}

// Differs reports whether a field that both id and other have shows them to be two files.
func (id FileID) Differs(other FileID) bool {
	return id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode ||
		id.BirthTime != 0 && other.BirthTime != 0 && id.BirthTime != other.BirthTime
}
