package walletstore

import (
	"errors"
	"io/fs"
	"log/slog"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

// TokenFileName is the tree file in which a daemon keeps the tokens of a host's wallets.
const TokenFileName = "tokens.db"

// OpenTokenFile opens, migrates or creates [TokenFileName] in directory, whose lock the caller must hold.
// If the file is an older copy, it deletes each row whose key has a tag in a lost commit. If only the witness shows
// such a commit, whose tags are then unknown, it deletes all tokens.
func OpenTokenFile(fileSystem vfs.FS, directory string) (*treefile.File, error) {
	config := Config{FS: fileSystem, Directory: directory, WitnessDirectory: GetWitnessDirectory()}
	return config.openTokenFile()
}

func (c *Config) openTokenFile() (*treefile.File, error) {
	path := c.getPath(TokenFileName)
	tokens, err := walletformat.OpenTokenStore(c.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		tokens, err = createTokenFile(c.FS, path)
	}
	if err != nil {
		return nil, err
	}
	c.openWitness(tokens, TokenFileName, &coin.Seed{}) // The file does not depend on a seed.
	err = tokens.OpenCommitLog(c.FS, func(rows *treefile.Transaction, lostTags treefile.TagCounts) error {
		if !tokens.IsWitnessAheadOfLog() {
			return revokeReplacedTokens(rows, lostTags)
		}
		slog.Warn("the token store has returned to a snapshot, so all its tokens are revoked; "+
			"repeat the closures since the snapshot, and then issue new tokens", "file", TokenFileName)
		return deleteTokens(rows)
	})
	if err != nil {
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
