package walletstore

// IsRestoring reports whether the single wallet of d has an unfinished restore. It reads the whole ledger.
func (d *Database) IsRestoring() (bool, error) {
	store, err := d.OpenStore(0)
	if err != nil {
		return false, err
	}
	entries, err := store.ReadEntries()
	if err != nil {
		return false, err
	}
	return replayEntries(&store.Seed, entries).IsRestoring(), nil
}
