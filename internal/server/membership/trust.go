package membership

import (
	"errors"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
)

// TrustDisk durably marks the store of a stopped server, so that its next recovery does not discard it.
func TrustDisk(options store.Options) error {
	coins, err := store.Open(options)
	if err != nil {
		return err
	}
	lineage, err := replica.ParseLineage(coins.GetMeta())
	if err == nil {
		lineage.TrustDisk()
		coins.PutMeta(lineage.Encode())
	}
	return errors.Join(err, coins.Close())
}
