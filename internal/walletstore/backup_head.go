package walletstore

import "example.com/lodestone/internal/treefile"

// BackupHead is what a directory needs in order to stand for a backup.
type BackupHead struct {
	// LastIDs holds the highest operation ID, or 0, of each wallet, by name. It omits operations
	// without coins, since each reading of an earlier format may add one with a new ID.
	LastIDs map[string]uint64
	// LostKeys is for [Database.RefuseKeys].
	LostKeys []treefile.Tag
	// StoredKeys holds the tags of the keys of each wallet, by name.
	StoredKeys map[string][]treefile.Tag
}

// ReadHead consumes the content of b.
func (b *Backup) ReadHead() (BackupHead, error) {
	head, wallet := BackupHead{LastIDs: map[string]uint64{}, StoredKeys: map[string][]treefile.Tag{}}, &Store{}
	for item, err := range b.listRecords() {
		switch {
		case err != nil:
			return BackupHead{}, err
		case item.identity != nil:
			wallet.Identity = *item.identity
			head.LastIDs[wallet.Name] = 0
		case item.operation != nil && len(item.operation.Coins) > 0:
			head.LastIDs[wallet.Name] = item.operation.ID
			head.StoredKeys[wallet.Name] = append(head.StoredKeys[wallet.Name], wallet.listTags(item.operation)...)
		}
		head.LostKeys = append(head.LostKeys, item.lostKeys...)
	}
	return head, nil
}
