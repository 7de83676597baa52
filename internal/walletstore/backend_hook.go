package walletstore

import "example.com/lodestone/internal/rowstore"

// WrapBackend is for tests that inject failed reads and commits, and is otherwise nil. [Open] passes it the rows of
// each directory, and uses its result instead. Set it before the first Open.
var WrapBackend func(directory string, backend rowstore.Store) rowstore.Store

func (d *Database) applyBackendHook() {
	if WrapBackend != nil {
		d.file.backend = WrapBackend(d.config.Directory, d.file.backend)
	}
}
