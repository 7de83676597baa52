package walletformat

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

// The files of a directory. A conversion keeps its source, which may have rows that were too damaged to convert.
const (
	// LogFileName is the file that version 1 has instead of a database.
	LogFileName      = "wallet.log"
	KeptLogFileName  = "wallet.log.v1"
	databaseFileName = "wallet.db"
	KeptBoltFileName = "wallet.db.v2"
	// convertedFileName is a complete database that takes the name databaseFileName once its source is renamed.
	// A source and its result thus never both have their usual names, even after a crash.
	convertedFileName = "wallet.db.converted"
)

// Directory is a wallet directory whose lock the caller holds.
type Directory struct {
	*Reader
	FS   vfs.FS
	Path string
	// Import writes records to tree, which is empty.
	Import func(tree *treefile.File, records Records) error
	// Preserve gives the file name, if it exists, a name that nothing overwrites.
	Preserve func(name string) error
}

func (d *Directory) getPath(name string) string { return filepath.Join(d.Path, name) }

// OpenDatabase is [treefile.Open] for wallet.db, which it first builds from data of version 1 or 2.
// After a crash it repeats or finishes that conversion. Damage is [treefile.ErrDamaged], and changes no file.
func (d *Directory) OpenDatabase() (*treefile.File, error) {
	names, err := d.FS.List(d.Path)
	switch hasLog, hasDatabase := slices.Contains(names, LogFileName), slices.Contains(names, databaseFileName); {
	case hasLog && hasDatabase:
		err = fmt.Errorf("%s holds both %s and %s, which an earlier release wrote; no file was changed. "+
			"Move %[3]s out of the directory, or %[2]s if that release used the wallet last",
			d.Path, databaseFileName, LogFileName)
	case hasLog:
		err = d.convertLog()
	case !hasDatabase && slices.Contains(names, convertedFileName):
		err = d.renameDurably(convertedFileName, databaseFileName)
	}
	if err != nil {
		return nil, err
	}
	return openOrConvert(d.FS, d.getPath(databaseFileName), d.convertBoltDatabase)
}

// HasWallet reports whether the directory has data of version 1 or 2 that the key opens. It changes no file.
func (d *Directory) HasWallet(names []string) (bool, error) {
	if !slices.Contains(names, databaseFileName) {
		_, err := d.readLog(d.FS, d.getPath(LogFileName))
		return err == nil, err
	}
	for record, err := range d.listBoltRecords(d.FS, d.getPath(databaseFileName)) {
		if record.Identity != nil || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// openOrConvert opens the tree file at path. It first calls convert if that is a bbolt file.
func openOrConvert(fileSystem vfs.FS, path string, convert func() error) (*treefile.File, error) {
	tree, err := treefile.Open(fileSystem, path)
	if !errors.Is(err, treefile.ErrNoMetaPage) {
		return tree, err
	}
	if isBolt, readErr := isBoltFile(fileSystem, path); readErr != nil {
		return nil, readErr
	} else if !isBolt {
		return nil, err
	}
	if err := convert(); err != nil {
		return nil, err
	}
	return treefile.Open(fileSystem, path)
}

// convertLog refuses a symbolic link: the conversion has another name, so the link's target would stay behind.
func (d *Directory) convertLog() error {
	path := d.getPath(LogFileName)
	target, err := d.FS.ResolveLink(path)
	if err != nil {
		return err
	}
	if target != path {
		return fmt.Errorf("%s is a symbolic link; no file was changed. "+
			"Put %s in its place, open the wallet once, and then link %s instead", path, target, databaseFileName)
	}
	records, err := d.readLog(d.FS, path)
	if err != nil {
		return err
	}
	return d.convertFile(LogFileName, KeptLogFileName, records)
}

// convertBoltDatabase converts the target of a symbolic link in place, since its directory may not be writable.
func (d *Directory) convertBoltDatabase() error {
	path := d.getPath(databaseFileName)
	records := d.listBoltRecords(d.FS, path)
	target, err := d.FS.ResolveLink(path)
	if err != nil {
		return err
	}
	if target == path {
		return d.convertFile(databaseFileName, KeptBoltFileName, records)
	}
	source, err := vfs.ReadFile(d.FS, target)
	if err != nil {
		return err
	}
	return treefile.CreateInPlace(d.FS, target, walletNumberSize, func(tree *treefile.File) error {
		if err := d.fillTree(tree, records, KeptBoltFileName); err != nil {
			return fmt.Errorf("migrate %s: %w", target, err)
		}
		return vfs.WriteFile(d.FS, d.getPath(KeptBoltFileName), source)
	})
}

// convertFile makes records, which come from the file sourceName, the database, and keeps the source as keptName.
func (d *Directory) convertFile(sourceName, keptName string, records Records) error {
	err := treefile.Create(d.FS, d.getPath(convertedFileName), walletNumberSize, func(tree *treefile.File) error {
		return d.fillTree(tree, records, keptName)
	})
	if err != nil {
		return fmt.Errorf("migrate %s: %w", d.getPath(sourceName), err)
	}
	if err := d.renameDurably(sourceName, keptName); err != nil {
		return err
	}
	return d.renameDurably(convertedFileName, databaseFileName)
}

// fillTree imports records, and then frees the name keptName.
func (d *Directory) fillTree(tree *treefile.File, records Records, keptName string) error {
	if err := d.Import(tree, records); err != nil {
		return err
	}
	if err := tree.MarkConverted(); err != nil {
		return err
	}
	return d.Preserve(keptName)
}

func (d *Directory) renameDurably(oldName, newName string) error {
	if err := d.FS.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	return d.FS.SyncDirectory(d.Path)
}
