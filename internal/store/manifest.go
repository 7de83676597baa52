package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/migrate/storeformat"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
)

const manifestMagic = "LODE-MAN"

// manifest describes the last complete checkpoint.
type manifest struct {
	fleet  coin.FleetID
	server coin.ServerIndex
	// start is where replay begins, at the start of log file firstLogSequence.
	start            logMark
	firstLogSequence uint64
	// properties is as of start.
	properties
	segments []segmentReference // in ascending order of index
	// version is the format version that was parsed. encode writes formatVersion.
	version uint32
	// parsedContent is the file that was parsed.
	parsedContent []byte
}

// properties holds the stored values that belong to no coin.
type properties struct {
	meta           []byte
	stamp          uint32
	needsMigration bool
}

type segmentReference struct {
	index    int
	checksum uint32
}

func (m *manifest) encode() []byte {
	content := append(beginEnvelope(make([]byte, 0, 64), manifestMagic), m.fleet[:]...)
	content = m.start.appendTo(append(content, byte(m.server)))
	content = binary.LittleEndian.AppendUint64(content, m.firstLogSequence)
	content = append(binary.LittleEndian.AppendUint32(content, m.stamp), encodeBool(m.needsMigration))
	content = append(binary.LittleEndian.AppendUint32(content, uint32(len(m.meta))), m.meta...)
	content = binary.LittleEndian.AppendUint32(content, uint32(len(m.segments)))
	for _, reference := range m.segments {
		content = binary.LittleEndian.AppendUint32(content, uint32(reference.index))
		content = binary.LittleEndian.AppendUint32(content, reference.checksum)
	}
	return finishEnvelope(content)
}

func parseManifest(content []byte) (*manifest, error) {
	body, err := parseEnvelope(content, manifestMagic)
	if err != nil {
		return nil, err
	}
	body.convert(storeformat.ConvertManifest)
	parsed := &manifest{version: body.version, parsedContent: content}
	body.readInto(parsed.fleet[:])
	parsed.server = coin.ServerIndex(body.readUint(1))
	parsed.start = body.readLogMark()
	parsed.firstLogSequence = body.readUint(8)
	parsed.stamp = uint32(body.readUint(4))
	parsed.needsMigration = body.readUint(1) != 0
	parsed.meta = extendTo(parsed.meta, body.readCount(len(content)))
	body.readInto(parsed.meta)
	previousIndex := -1
	for range body.readCount(maxSegmentCount) {
		reference := segmentReference{index: body.readCount(maxSegmentCount - 1), checksum: uint32(body.readUint(4))}
		body.isInvalid = body.isInvalid || reference.index <= previousIndex
		parsed.segments, previousIndex = append(parsed.segments, reference), reference.index
	}
	return parsed, body.finish()
}

func readManifest(fileSystem vfs.FS, directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestName)
	content, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	parsed, err := parseManifest(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// write makes the files in directory durable, and then the manifest that refers to them.
func (m *manifest) write(fileSystem vfs.FS, directory string) error {
	return writeManifest(fileSystem, directory, m.encode())
}

func writeManifest(fileSystem vfs.FS, directory string, content []byte) error {
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	return vfs.WriteFile(fileSystem, filepath.Join(directory, manifestName), content)
}

func (m *manifest) checkIdentity(fleet coin.FleetID, server coin.ServerIndex) error {
	if m.fleet == fleet && m.server == server {
		return nil
	}
	return fmt.Errorf("%w: it belongs to server %d of fleet %x, expected server %d of fleet %x",
		ErrWrongIdentity, m.server, m.fleet[:], server, fleet[:])
}

// refersTo reports whether the file name is part of the store that m describes. A nil m refers to none.
func (m *manifest) refersTo(name string) bool {
	if m == nil {
		return false
	}
	if sequence, isLog := parseFileName(name, logPrefix); isLog {
		return sequence >= m.firstLogSequence
	}
	if index, isSegment := parseFileName(name, segmentPrefix); isSegment {
		_, isFound := slices.BinarySearchFunc(m.segments, index, func(reference segmentReference, index uint64) int {
			return cmp.Compare(uint64(reference.index), index)
		})
		return isFound
	}
	return name == manifestName
}
