package wallets

import (
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"

	"example.com/lodestone/internal/client"
)

// stateHeaderSize is that of a record's flag and its previous stateLocation.
const stateHeaderSize = 1 + 8 + 4

// stateLocation names a record of a stateFile. The zero value stands for a wallet's seeded state.
type stateLocation struct {
	offset int64
	size   uint32
}

// stateFile keeps the state of closed wallets out of memory. It only repeats what the entryLog has, in a form
// that one wallet can read alone, and so is never synced. It is safe for concurrent use.
type stateFile struct {
	file *os.File
	size atomic.Int64
}

// createStateFile returns a file without a name, which ends with the process.
func createStateFile(directory string) (*stateFile, error) {
	file, err := os.CreateTemp(directory, "wallet-states-")
	if err != nil {
		return nil, err
	}
	return &stateFile{file: file}, os.Remove(file.Name())
}

// writeState stores entries as a wallet's whole state.
func (f *stateFile) writeState(entries []client.Entry) (stateLocation, error) {
	return f.writeRecord(1, stateLocation{}, entries)
}

// writeChange stores the state that entries make of the one at previous.
func (f *stateFile) writeChange(previous stateLocation, entries []client.Entry) (stateLocation, error) {
	return f.writeRecord(0, previous, entries)
}

func (f *stateFile) writeRecord(
	wholeFlag byte, previous stateLocation, entries []client.Entry,
) (stateLocation, error) {
	record := binary.LittleEndian.AppendUint64([]byte{wholeFlag}, uint64(previous.offset))
	record = appendEntries(binary.LittleEndian.AppendUint32(record, previous.size), entries)
	location := stateLocation{f.size.Add(int64(len(record))) - int64(len(record)), uint32(len(record))}
	_, err := f.file.WriteAt(record, location.offset)
	return location, err
}

// readState returns the entries at location. Unless isWhole, they follow those of the seeded state.
func (f *stateFile) readState(location stateLocation) (entries []client.Entry, isWhole bool, err error) {
	var records [][]byte
	for location.size > 0 {
		record := make([]byte, location.size)
		if _, err := f.file.ReadAt(record, location.offset); err != nil {
			return nil, false, err
		}
		records, isWhole = append(records, record[stateHeaderSize:]), record[0] != 0
		location = stateLocation{int64(binary.LittleEndian.Uint64(record[1:])), binary.LittleEndian.Uint32(record[9:])}
	}
	slices.Reverse(records)
	entries, err = parseEntries(nil, slices.Concat(records...))
	return entries, isWhole, err
}
