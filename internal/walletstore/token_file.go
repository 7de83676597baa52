package walletstore

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

// TokenFileName is the tree file in which a daemon keeps the tokens of a host's wallets.
const TokenFileName = "tokens.db"

// OpenTokenFile opens, migrates or creates [TokenFileName] in directory, whose lock the caller must hold.
// If the file is an older copy, it deletes each row whose key has a tag in a lost commit.
func OpenTokenFile(fileSystem vfs.FS, directory string) (*treefile.File, error) {
	path := filepath.Join(directory, TokenFileName)
	tokens, err := walletformat.OpenTokenStore(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		tokens, err = createTokenFile(fileSystem, path)
	}
	if err != nil {
		return nil, err
	}
	if err := tokens.OpenCommitLog(fileSystem, revokeReplacedTokens); err != nil {
		return nil, errors.Join(err, tokens.Close())
	}
	return tokens, nil
}

// revokeReplacedTokens deletes from an older copy of the file the tokens that were replaced later.
func revokeReplacedTokens(rows *treefile.Transaction, lostTags treefile.TagCounts) (err error) {
	var replacedKeys [][]byte
	for key := range rows.ListAllRows() {
		if lostTags[treefile.ComputeTag(key)] > 0 {
			replacedKeys = append(replacedKeys, key)
		}
	}
	slog.Warn("the token store is an older copy; issue again the tokens that were issued since",
		"file", TokenFileName, "lost_tokens", len(lostTags))
	for index := 0; index < len(replacedKeys) && err == nil; index++ {
		err = rows.Delete(replacedKeys[index])
	}
	return err
}

// createTokenFile gives every such file the same file ID, so that the commit log outlasts the removal of the file.
func createTokenFile(fileSystem vfs.FS, path string) (*treefile.File, error) {
	if err := treefile.Create(fileSystem, path, 0, (*treefile.File).MarkConverted); err != nil {
		return nil, err
	}
	return treefile.Open(fileSystem, path)
}
