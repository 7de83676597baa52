package membership

import (
	"errors"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
)

// TrustDisk durably marks the store of a stopped server, so that its next recovery does not discard it
// for the incarnations in overridden or their predecessors.
func TrustDisk(options store.Options, overridden ...uint64) error {
	coins, err := store.Open(options)
	if err != nil {
		return err
	}
	lineage, err := replica.ParseLineage(coins.GetMeta())
	if err == nil {
		lineage.TrustDisk(overridden)
		coins.PutMeta(lineage.Encode())
	}
	return errors.Join(err, coins.Close())
}

// RestoreDisk is [store.Restore] without the mark of [TrustDisk], which covers one recovery of the marked disk and none of a copy.
// Data of an earlier format keeps its mark, which overrides no incarnation in this release.
func RestoreDisk(options store.Options, snapshotDirectory string) error {
	return store.RestoreWithMeta(options, snapshotDirectory, func(meta []byte) []byte {
		// A start reports an invalid lineage. One without the mark keeps its version, for the release that wrote it.
		lineage, err := replica.ParseLineage(meta)
		if err != nil || !lineage.IsTrusted {
			return meta
		}
		lineage.ClearTrustMark()
		return lineage.Encode()
	})
}
