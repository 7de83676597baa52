package walletstore

// ReadLastOperationIDs returns the highest operation ID, or 0, of each wallet of b, by name. It consumes the content of b.
// It omits operations without coins, since each reading of a version 1 backup may add one with a new ID.
func (b *Backup) ReadLastOperationIDs() (map[string]uint64, error) {
	lastIDs, name := map[string]uint64{}, ""
	for item, err := range b.listRecords() {
		switch {
		case err != nil:
			return nil, err
		case item.identity != nil:
			name = item.identity.Name
			lastIDs[name] = 0
		case item.operation != nil && len(item.operation.Coins) > 0:
			lastIDs[name] = item.operation.ID
		}
	}
	return lastIDs, nil
}
