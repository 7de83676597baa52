package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

const (
	witnessName  = "witness"
	witnessMagic = "LODE-WIT"
)

// witnessFile writes the witness: the boot ID, the incarnation and the mark at which the log ends.
type witnessFile struct {
	options   *Options
	file      vfs.File // nil until the first write after Open or after a removal
	isRemoved bool
	buffer    []byte
}

func (w *witnessFile) getPath() string { return filepath.Join(w.options.RuntimeDirectory, witnessName) }

// update writes the witness, or removes it if incarnation is 0.
func (w *witnessFile) update(incarnation uint64, end logMark) error {
	if incarnation == 0 {
		return w.remove()
	}
	w.buffer = end.appendTo(binary.LittleEndian.AppendUint64(beginEnvelope(w.buffer, witnessMagic), incarnation))
	w.buffer = finishEnvelope(append(w.buffer, w.options.BootID...))
	if w.file == nil {
		w.isRemoved = false
		file, err := w.options.FS.OpenVolatile(w.getPath())
		if err != nil {
			return err
		}
		w.file = file
		if err := file.Truncate(int64(len(w.buffer))); err != nil {
			return err
		}
	}
	_, err := w.file.WriteAt(w.buffer, 0)
	return err
}

func (w *witnessFile) remove() error {
	if w.isRemoved {
		return nil
	}
	err := errors.Join(w.close(), removeIfExists(w.options.FS, w.getPath()))
	w.isRemoved = err == nil
	return err
}

func (w *witnessFile) close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}

// readIncarnation returns the incarnation of a valid witness of this boot that names end, or else 0.
func (w *witnessFile) readIncarnation(end logMark) (uint64, error) {
	content, err := vfs.ReadFile(w.options.FS, w.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return matchWitness(content, w.options.BootID, end), nil
}

func matchWitness(content []byte, bootID string, end logMark) uint64 {
	if incarnation, mark := parseWitness(content, bootID); mark == end {
		return incarnation
	}
	return 0
}

// parseWitness returns zero values unless content is a valid witness with bootID.
func parseWitness(content []byte, bootID string) (incarnation uint64, end logMark) {
	body, err := parseEnvelope(content, witnessMagic)
	incarnation, end = body.readUint(8), body.readLogMark()
	if err != nil || body.isInvalid || string(body.rest) != bootID {
		return 0, logMark{}
	}
	return incarnation, end
}

// BindBootID returns the Options.BootID under which a witness passes only in the directories that directoryID
// identifies. A copy of both directories then recovers, and the incarnations that it takes mark its disk as foreign.
//
//safeguard:replace foreign-disk-witness-fails-in-clone return bootID + " " + directoryID => return bootID
func BindBootID(bootID, directoryID string) string { return bootID + " " + directoryID }
