package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/vfs"
)

// ErrNoSpace means that a file system has too little free space for a snapshot or a restore.
var ErrNoSpace = errors.New("not enough free disk space")

const copyBufferSize = 1 << 20

// copyPlan is a copy of a store's files.
type copyPlan struct {
	fileSystem vfs.FS
	source     string
	manifest   *manifest
	// end is the mark at which the copied log ends.
	end logMark
	// sizes holds the number of bytes to copy from each file but the manifest, by name.
	sizes map[string]int64
	// extraFiles holds, by name, the contents of the other files that precede the manifest.
	extraFiles map[string][]byte
	// reservedBytes is the space that the copy must leave free.
	reservedBytes int64
	// verify, if not nil, checks the copied files before the manifest completes the copy.
	verify func() error
	// finish, if not nil, changes the copied files before the manifest completes the copy.
	finish func() error
}

func planCopy(fileSystem vfs.FS, source string) (*copyPlan, error) {
	current, err := readManifest(fileSystem, source)
	if err != nil {
		return nil, err
	}
	sizes, err := listFileSizes(fileSystem, source, func(name string) bool { return name != manifestName && current.refersTo(name) })
	return &copyPlan{fileSystem: fileSystem, source: source, manifest: current, sizes: sizes}, err
}

func listFileSizes(fileSystem vfs.FS, directory string, isSelected func(name string) bool) (map[string]int64, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, name := range names {
		if !isSelected(name) {
			continue
		}
		sizes[name], err = readFileSize(fileSystem, filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
	}
	return sizes, nil
}

func readFileSize(fileSystem vfs.FS, path string) (int64, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	size, err := file.Size()
	return size, errors.Join(err, file.Close())
}

func sumSizes(sizes map[string]int64) (sum int64) {
	for _, size := range sizes {
		sum += size
	}
	return sum
}

// checkSpace returns ErrNoSpace unless destination has space for byteCount bytes beside p.reservedBytes.
func (p *copyPlan) checkSpace(destination string, byteCount int64) error {
	space, err := p.fileSystem.GetSpace(destination)
	if err != nil || space.AvailableBytes >= byteCount+p.reservedBytes {
		return err
	}
	roundUp := func(byteCount int64) int64 { return (byteCount + 999_999) / 1e6 }
	expected := fmt.Sprintf("%d MB for the copy", roundUp(byteCount))
	if p.reservedBytes > 0 {
		expected += fmt.Sprintf(" and %d MB for the running server", roundUp(p.reservedBytes))
	}
	return fmt.Errorf("%w: %s has %d MB available, expected %s; free space or use another disk", ErrNoSpace, destination, space.AvailableBytes/1e6, expected)
}

// run copies the files to destination, which has no store, and then the manifest. After an error it removes them.
func (p *copyPlan) run(destination string) error {
	err := p.copyFiles(destination)
	if err == nil {
		return nil
	}
	if removalErr := removeStore(p.fileSystem, destination); removalErr != nil {
		return errors.Join(err, removalErr)
	}
	for name := range p.extraFiles {
		_ = p.fileSystem.Remove(filepath.Join(destination, name)) // It may not exist yet, and err names the cause.
	}
	return err
}

func (p *copyPlan) copyFiles(destination string) error {
	buffer, remainingBytes := make([]byte, copyBufferSize), sumSizes(p.sizes)
	for _, name := range slices.Sorted(maps.Keys(p.sizes)) {
		// Other programs may fill the disk during the copy.
		if err := p.checkSpace(destination, remainingBytes); err != nil {
			return err
		}
		if err := p.copyFile(name, destination, buffer); err != nil {
			return err
		}
		remainingBytes -= p.sizes[name]
	}
	if p.verify != nil {
		if err := p.verify(); err != nil {
			return err
		}
	}
	if p.finish != nil {
		if err := p.finish(); err != nil {
			return err
		}
	}
	for name, content := range p.extraFiles {
		if err := vfs.WriteFile(p.fileSystem, filepath.Join(destination, name), content); err != nil {
			return err
		}
	}
	if err := writeLogEnd(p.fileSystem, destination, p.manifest, p.end); err != nil {
		return err
	}
	// The copy keeps its format version, so that the release that wrote the source can open it.
	return writeManifest(p.fileSystem, destination, p.manifest.parsedContent)
}

func (p *copyPlan) copyFile(name, destination string, buffer []byte) error {
	source := reopenedFile{p.fileSystem, filepath.Join(p.source, name)}
	return vfs.ReplaceFile(p.fileSystem, filepath.Join(destination, name), func(file vfs.File) error {
		_, err := io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(source, 0, p.sizes[name]), buffer)
		return err
	})
}

// reopenedFile is open only during each read. A copy that stalls thus keeps no removed file's space in use.
type reopenedFile struct {
	fileSystem vfs.FS
	path       string
}

func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return 0, err
	}
	byteCount, err := file.ReadAt(buffer, offset)
	return byteCount, cmp.Or(file.Close(), err)
}

// removeStore durably removes the store in directory, the manifest first.
func removeStore(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, group := range [][]string{{manifestName}, names} {
		if err := removeUnusedFiles(fileSystem, directory, group, nil); err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return removeArchiveMarkers(fileSystem, directory)
}
