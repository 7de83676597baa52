package walletstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/treefile"
)

// convertedFileName is a complete database that takes the name databaseFileName once its source is renamed.
// A source and its result thus never both have their usual names, even after a crash.
const convertedFileName = databaseFileName + ".converted"

// migrateAndOpenFile opens the database of config, which it first builds from one of version 1 or 2.
func migrateAndOpenFile(ctx context.Context, config *Config, key Key) (*file, error) {
	names, err := config.FS.List(config.Directory)
	switch hasLog, hasDatabase := slices.Contains(names, logFileName), slices.Contains(names, databaseFileName); {
	case hasLog && hasDatabase:
		err = fmt.Errorf("%s holds both %s and %s, which an earlier release wrote; no file was changed. "+
			"Move %[3]s out of the directory, or %[2]s if that release used the wallet last", config.Directory, databaseFileName, logFileName)
	case hasLog:
		err = migrateLog(ctx, config, key)
	case !hasDatabase && slices.Contains(names, convertedFileName):
		err = renameDurably(config, convertedFileName, databaseFileName)
	}
	if err != nil {
		return nil, err
	}
	opened, err := openFile(config, &key.Seed)
	if !errors.Is(err, treefile.ErrBoltFormat) {
		return opened, err
	}
	if err := migrateFile(ctx, config, databaseFileName, version2FileName, &Backup{Key: key, records: listVersion2Records(config, key)}); err != nil {
		return nil, err
	}
	return openFile(config, &key.Seed)
}

// migrateFile makes content, which comes from the file sourceName, the database, and keeps the source as keptName.
func migrateFile(ctx context.Context, config *Config, sourceName, keptName string, content *Backup) error {
	if err := importBackup(ctx, config, convertedFileName, content); err != nil {
		return fmt.Errorf("migrate %s: %w", config.getPath(sourceName), err)
	}
	if err := preserveFiles(config, keptName); err != nil {
		return err
	}
	if err := renameDurably(config, sourceName, keptName); err != nil {
		return err
	}
	return renameDurably(config, convertedFileName, databaseFileName)
}

func renameDurably(config *Config, oldName, newName string) error {
	if err := config.FS.Rename(config.getPath(oldName), config.getPath(newName)); err != nil {
		return err
	}
	return config.FS.SyncDirectory(config.Directory)
}
