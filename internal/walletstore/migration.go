package walletstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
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
		if err = refuseLinkedLog(config); err == nil {
			err = migrateLog(ctx, config, key)
		}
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
	path := config.getPath(databaseFileName)
	target, err := config.FS.ResolveLink(path)
	if content := (&Backup{Key: key, records: listVersion2Records(config, key)}); err == nil && target == path {
		err = migrateFile(ctx, config, databaseFileName, version2FileName, content)
	} else if err == nil {
		err = migrateLinkTarget(ctx, config, target, content)
	}
	if err != nil {
		return nil, err
	}
	return openFile(config, &key.Seed)
}

// refuseLinkedLog returns an error if the log is a symbolic link. Its conversion has another name, so the link's target would stay behind.
func refuseLinkedLog(config *Config) error {
	path := config.getPath(logFileName)
	target, err := config.FS.ResolveLink(path)
	if err != nil || target == path {
		return err
	}
	return fmt.Errorf("%s is a symbolic link; no file was changed. Put %s in its place, open the wallet once, and then link %s instead", path, target, databaseFileName)
}

// migrateLinkTarget converts target, a database of version 2 to which that of config is a symbolic link, to content.
// It does so in place, since the target's directory may not be writable, and keeps a copy of the original.
func migrateLinkTarget(ctx context.Context, config *Config, target string, content *Backup) error {
	source, err := vfs.ReadFile(config.FS, target)
	if err == nil {
		err = treefile.ConvertInPlace(config.FS, target, walletNumberSize, buildImport(ctx, content, func(i *importer) error {
			if err := errors.Join(i.markConverted(), preserveFiles(config, version2FileName)); err != nil {
				return err
			}
			return vfs.WriteFile(config.FS, config.getPath(version2FileName), source)
		}))
	}
	if err != nil {
		return fmt.Errorf("migrate %s: %w", target, convertTreeError(err))
	}
	return nil
}

func (i *importer) markConverted() error { return i.file.tree.MarkConverted() }

// migrateFile makes content, which comes from the file sourceName, the database, and keeps the source as keptName.
func migrateFile(ctx context.Context, config *Config, sourceName, keptName string, content *Backup) error {
	if err := importBackup(ctx, config, convertedFileName, content, (*importer).markConverted); err != nil {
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
