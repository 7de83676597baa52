package walletformat

import (
	"errors"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const tokenBucketName = "token-digests-1"

// OpenTokenStore is [treefile.Open] for the token store at path, which it first gives the current format.
// Its rows are the same in every version.
func OpenTokenStore(fileSystem vfs.FS, path string) (*treefile.File, error) {
	tree, err := openOrConvert(fileSystem, path, func() error {
		return treefile.CreateInPlace(fileSystem, path, 0, func(tree *treefile.File) error {
			err := tree.Update(func(rows *treefile.Transaction) error {
				return readBoltBucket(fileSystem, path, tokenBucketName, rows.Put)
			})
			if err != nil {
				return err
			}
			return tree.MarkConverted()
		})
	})
	if err != nil {
		return nil, err
	}
	if err := tree.Upgrade(func(*treefile.Transaction) error { return nil }); err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return tree, nil
}
