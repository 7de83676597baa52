package fleetscript

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/rogpeppe/go-internal/testscript"
)

// The layout of a file of package treefile.
const (
	pageSize, headerSize, slotSize = 4096, 16, 16
	kindBranch, kindLeaf           = 1, 2
	rootOffset, commitNumberOffset = 32, 64
)

// page aliases the content of a database from the start of a page on.
type page []byte

func (p page) getKind() uint16 { return binary.LittleEndian.Uint16(p[8:]) }

func (p page) listSlots() (slots [][]byte) {
	for index := range int(binary.LittleEndian.Uint16(p[10:])) {
		slots = append(slots, p[headerSize+slotSize*index:])
	}
	return slots
}

// listValues returns, for each row of a leaf whose key starts with prefix, the content from its value on.
func (p page) listValues(prefix []byte) (values [][]byte) {
	for _, slot := range p.listSlots() {
		row, keySize := slot[binary.LittleEndian.Uint32(slot[4:]):], binary.LittleEndian.Uint32(slot[8:])
		if bytes.HasPrefix(row[:keySize], prefix) {
			values = append(values, row[keySize:])
		}
	}
	return values
}

// findPage returns the page of content whose number is at the start of link.
func findPage(content, link []byte) page { return content[pageSize*binary.LittleEndian.Uint64(link):] }

// listLivePages returns the pages of kind in the last commit's tree, in depth-first order.
func listLivePages(content []byte, kind uint16) (pages []page) {
	var visitPage func(page)
	visitPage = func(p page) {
		if p.getKind() == kind {
			pages = append(pages, p)
		}
		if p.getKind() == kindBranch {
			for _, slot := range p.listSlots() {
				visitPage(findPage(content, slot[8:]))
			}
		}
	}
	meta, other := content, content[pageSize:]
	if binary.LittleEndian.Uint64(other[commitNumberOffset:]) > binary.LittleEndian.Uint64(meta[commitNumberOffset:]) {
		meta = other
	}
	visitPage(findPage(content, meta[rootOffset:]))
	return pages
}

// damageDatabase implements "damage-database FILE ACTION [KEY_PREFIX...]". A prefix is hexadecimal, and starts with
// the 4 bytes of a wallet's number; package walletstore has the keys. Each prefix must match a live row.
//
//	flip-rows     flips a bit in the value of each such row, and of its stale copies
//	flip-leaf     flips a bit in the middle one of the leaves with such rows
//	zero-leaves   fills the leaves with such rows with zeros
//	zero-branch   fills the first branch page below the root with zeros
func damageDatabase(script *testscript.TestScript, arguments []string) {
	path, action := script.MkAbs(arguments[0]), arguments[1]
	content, err := os.ReadFile(path)
	script.Check(err)
	var prefixes [][]byte
	var leaves []page
	for _, text := range arguments[2:] {
		prefix, err := hex.DecodeString(text)
		script.Check(err)
		matches := slices.DeleteFunc(listLivePages(content, kindLeaf), func(p page) bool {
			return p.listValues(prefix) == nil
		})
		if len(matches) == 0 {
			script.Fatalf("%s has no row whose key starts with %s", arguments[0], text)
		}
		prefixes, leaves = append(prefixes, prefix), append(leaves, matches...)
	}
	switch action {
	case "flip-rows":
		flipRows(content, prefixes[0])
	case "flip-leaf":
		leaves[len(leaves)/2][100] ^= 1
	case "zero-leaves":
		for _, leaf := range leaves {
			clear(leaf[:pageSize])
		}
	case "zero-branch":
		branches := listLivePages(content, kindBranch)
		if len(branches) < 3 {
			script.Fatalf("%s has %d branch pages, expected at least 3", arguments[0], len(branches))
		}
		clear(branches[1][:pageSize])
	default:
		script.Fatalf("unknown action %q", action)
	}
	script.Check(os.WriteFile(path, content, 0o600))
}

func flipRows(content, prefix []byte) {
	for number := 2; number < len(content)/pageSize; number++ {
		p := page(content[pageSize*number:])
		if binary.LittleEndian.Uint64(p) == uint64(number) && p.getKind() == kindLeaf {
			for _, value := range p.listValues(prefix) {
				value[30] ^= 1
			}
		}
	}
}

// flipBit implements "flip-bit GLOB OFFSET", which changes one byte of the first matching file in place.
func flipBit(script *testscript.TestScript, arguments []string) {
	paths, _ := filepath.Glob(script.MkAbs(arguments[0]))
	if len(paths) == 0 {
		script.Fatalf("no file matches %s", arguments[0])
	}
	offset, err := strconv.ParseInt(arguments[1], 10, 64)
	script.Check(err)
	file, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	script.Check(err)
	defer file.Close()
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	script.Check(err)
	_, err = file.WriteAt([]byte{value[0] ^ 1}, offset)
	script.Check(err)
}
