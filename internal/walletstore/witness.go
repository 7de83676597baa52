package walletstore

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	// WitnessDirectoryVariable is the environment variable that replaces the default [Config.WitnessDirectory].
	WitnessDirectoryVariable = "LODESTONE_WITNESS_DIR"
	witnessNameSize          = 16
	// minPrunedWitnessCount is the number of a user's witnesses from which those of deleted databases are removed.
	minPrunedWitnessCount = 1024
	// witnessesPerPruning is the mean number of new witnesses for each such removal, which reads them all.
	witnessesPerPruning = 64
)

// GetWitnessDirectory returns the [Config.WitnessDirectory] of this process.
func GetWitnessDirectory() string {
	switch configured := os.Getenv(WitnessDirectoryVariable); {
	case configured != "":
		return configured
	case runtime.GOOS == "linux":
		return "/dev/shm" // No snapshot of a volume includes a tmpfs.
	case runtime.GOOS == "android" || runtime.GOOS == "ios":
		return "" // An app can write only to its own volume.
	default:
		return os.TempDir()
	}
}

// openWitness gives tree, the file fileName in the directory, its witness. Without one, it works but may miss a rollback.
func (c *Config) openWitness(tree *treefile.File, fileName string, seed *coin.Seed) {
	if c.WitnessDirectory == "" {
		return
	}
	file, err := c.openWitnessFile(fileName, seed)
	if err == nil {
		err = tree.UseWitness(file)
	}
	if err != nil {
		level := slog.LevelInfo
		if os.Getenv(WitnessDirectoryVariable) != "" {
			level = slog.LevelWarn
		}
		slog.Log(context.Background(), level, "the wallet has no witness, so a snapshot of its volume may go unnoticed",
			"file", fileName, "error", err)
	}
}

// openWitnessFile opens or creates the witness. Its name derives from the seed, and from the path and identity of the
// database, so that no other wallet shares it, and no copy or clone of this one in another place.
func (c *Config) openWitnessFile(fileName string, seed *coin.Seed) (vfs.File, error) {
	databasePath, err := filepath.Abs(c.getPath(fileName))
	if err == nil {
		databasePath, err = filepath.EvalSymlinks(databasePath)
	}
	if err != nil {
		return nil, err
	}
	id, err := c.FS.GetFileID(c.getPath(fileName))
	if err != nil {
		return nil, err
	}
	owner := fileowner.Find(c.Directory)
	directory := filepath.Join(c.WitnessDirectory, fmt.Sprintf("lodestone-wallets-%d", owner.UserID))
	if !c.IsReadOnly {
		err = owner.CreatePrivateDirectory(directory)
	} else if err = owner.CheckPrivateDirectory(directory); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	info := fmt.Sprintf("lodestone witness %d %d %s", id.Inode, id.BirthTime+int64(id.Generation), databasePath)
	name := deriveKey(seed, info)[:witnessNameSize]
	file, err := c.FS.OpenVolatile(filepath.Join(directory, hex.EncodeToString(name)))
	if err != nil {
		return nil, err
	}
	if size, err := file.Size(); err != nil || size > treefile.WitnessSize {
		return file, nil //nolint:nilerr // The path only serves pruneWitnesses.
	}
	if name[0]%witnessesPerPruning == 0 {
		pruneWitnesses(c.FS, directory, minPrunedWitnessCount)
	}
	_, _ = file.WriteAt([]byte(databasePath), treefile.WitnessSize) // A write of the commit count reports the failure.
	return file, nil
}

// pruneWitnesses removes the witnesses of the databases that no longer exist, if directory has at least minCount.
// Below that it keeps them, because a database is also missing while its volume is being reverted.
func pruneWitnesses(fileSystem vfs.FS, directory string, minCount int) {
	names, err := fileSystem.List(directory)
	if err != nil || len(names) < minCount {
		return
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		content, err := vfs.ReadFile(fileSystem, path)
		if err != nil || len(name) != 2*witnessNameSize || len(content) <= treefile.WitnessSize {
			continue
		}
		if _, err := os.Lstat(string(content[treefile.WitnessSize:])); errors.Is(err, fs.ErrNotExist) {
			_ = fileSystem.Remove(path) // It only frees a page.
		}
	}
}
