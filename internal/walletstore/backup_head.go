package walletstore

import "example.com/lodestone/internal/treefile"

// BackupHead is what a directory needs in order to stand for a backup.
type BackupHead struct {
	// LastIDs holds the highest operation ID, or 0, of each wallet, by name. It omits operations
	// without coins, since each reading of a version 1 backup may add one with a new ID.
	LastIDs map[string]uint64
	// LostKeys is for [Database.RefuseKeys].
	LostKeys []treefile.Tag
}

// ReadHead consumes the content of b.
func (b *Backup) ReadHead() (BackupHead, error) {
	head, name := BackupHead{LastIDs: map[string]uint64{}}, ""
	for item, err := range b.listRecords() {
		switch {
		case err != nil:
			return BackupHead{}, err
		case item.identity != nil:
			name = item.identity.Name
			head.LastIDs[name] = 0
		case item.operation != nil && len(item.operation.Coins) > 0:
			head.LastIDs[name] = item.operation.ID
		}
		head.LostKeys = append(head.LostKeys, item.lostKeys...)
	}
	return head, nil
}
