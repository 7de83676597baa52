package treefile

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// listLinks returns the links to the nodes at height under branch, which is at branchHeight.
func listLinks(t *testing.T, file *File, branch *node, branchHeight, height uint32) (links []entry) {
	if branchHeight == height+1 {
		return branch.entries
	}
	for _, link := range branch.entries {
		child, err := file.readNode(link.storedChild)
		requireSuccess(t, err)
		links = append(links, listLinks(t, file, child, branchHeight-1, height)...)
	}
	return links
}

// openWithZeroedNodes opens a copy of content in which the first page of each of nodes is zeros.
func openWithZeroedNodes(t *testing.T, content []byte, nodes ...reference) (*memfs.FS, *File) {
	content, fileSystem := slices.Clone(content), memfs.New()
	for _, stored := range nodes {
		clear(content[stored.page*PageSize:][:PageSize])
	}
	requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
	return fileSystem, openFile(t, fileSystem)
}

// requireSalvage requires a salvage to meet damage, and to yield every row of expected and no other version of any.
func requireSalvage(t *testing.T, file *File, expected model) {
	t.Helper()
	actual, hasMetDamage := model{}, false
	for _, partition := range []byte(partitions) {
		requireSuccess(t, file.View(func(rows *Transaction) error {
			isDamaged, err := rows.Salvage([]byte{partition}, []byte{partition, 0xFF}, func(key, value []byte, _ bool) {
				if actual[string(key)] = string(value); expected[string(key)] != string(value) {
					t.Fatalf("row %.4s is stale", key)
				}
			})
			hasMetDamage = hasMetDamage || isDamaged
			return err
		}))
	}
	if !maps.Equal(actual, expected) || !hasMetDamage {
		t.Fatalf("%d rows with damage %t, expected the %d of the model and damage", len(actual), hasMetDamage, len(expected))
	}
}

func TestSalvageUnderAZeroedBranchHasEveryIntactRowAndNoStaleOne(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(4, 0)), model{}
	fileSystem, file := createFile(t)
	for _, changeCount := range []int{900, 300, 100, 10} {
		requireSuccess(t, file.Update(func(rows *Transaction) error { return changeRows(rows, expected, random, changeCount, 0.3) }))
	}
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		return map[memfs.Operation]error{memfs.OperationSync: errAborted}[operation]
	})
	if file.Update(func(rows *Transaction) error { return changeRows(rows, model{}, random, 20, 0) }) == nil || file.current.Height < 3 {
		t.Fatalf("expected the pages of a failed commit, and a height of at least 3 instead of %d", file.current.Height)
	}
	content, root, rootHeight := readContent(t, fileSystem), file.current.root, file.current.Height
	for height := uint32(1); height < rootHeight; height++ {
		for _, link := range listLinks(t, file, root, rootHeight, height) {
			branch, err := file.readNode(link.storedChild)
			requireSuccess(t, err)
			leafLink := listLinks(t, file, branch, height, 0)[0].storedChild
			leaf, err := file.readNode(leafLink)
			requireSuccess(t, err)
			remaining := maps.Clone(expected)
			for _, row := range leaf.entries {
				delete(remaining, string(row.key))
			}
			_, damaged := openWithZeroedNodes(t, content, link.storedChild, leafLink)
			requireSalvage(t, damaged, remaining)

			// The page map must also stay exact through commits beside the damage.
			damagedFS, damaged := openWithZeroedNodes(t, content, link.storedChild)
			current := expected
			for range 4 {
				if changed := maps.Clone(current); damaged.Update(func(rows *Transaction) error { return changeRows(rows, changed, random, 1, 0.3) }) == nil {
					current = changed
				}
			}
			requireSuccess(t, damaged.Close())
			requireSalvage(t, openFile(t, damagedFS), current)
		}
	}
}

func TestPageMapOfAFragmentedFileOverflows(t *testing.T) {
	fileSystem, file := createFile(t)
	expected := model{}
	putRows := func(count, stride int, digit string) {
		requireSuccess(t, file.Update(func(rows *Transaction) (err error) {
			for index := 0; index < count && err == nil; index += stride {
				key := string(rune('一' + index))
				expected["a"+key] = strings.Repeat(digit, PageSize/2)
				err = rows.Put([]byte("a"+key), []byte(expected["a"+key]))
			}
			return err
		}))
	}
	putRows(4400, 1, "1")
	putRows(4400, 2, "2")
	requireSuccess(t, file.Close())
	file = openFile(t, fileSystem)
	size := len(readContent(t, fileSystem))
	for range 20 {
		putRows(1, 1, "3")
	}
	content := readContent(t, fileSystem)
	if count := file.current.pageMap.OverflowPageCount; count == 0 || len(content) > size+4*int(count)*PageSize {
		t.Fatalf("the map has %d overflow pages and the file grew by %d bytes, expected some, and their reuse", count, len(content)-size)
	}
	fileSystem, damaged := openWithZeroedNodes(t, content, file.current.root.entries[1].storedChild)
	requireSalvage(t, damaged, expected)

	// A commit after a failed read of the map would have none, and so lose the leaves of the damaged branch.
	damaged.file = unreadablePageFile{damaged.file, damaged.current.pageMap.getOverflow().page}
	if err := damaged.Update(func(rows *Transaction) error { return rows.Put([]byte("d"), nil) }); !errors.Is(err, syscall.EIO) {
		t.Errorf("error of the commit is %v, expected EIO", err)
	}
	requireSuccess(t, damaged.Close())
	requireSalvage(t, openFile(t, fileSystem), expected)
}

// unreadablePageFile fails each read that starts at page.
type unreadablePageFile struct {
	vfs.File
	page uint64
}

func (f unreadablePageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == int64(f.page)*PageSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestSalvageWithoutAPageMapFollowsTheRemainingLinks(t *testing.T) {
	fileSystem, file := createFile(t)
	expected := model{}
	requireSuccess(t, file.Update(func(rows *Transaction) error { return changeRows(rows, expected, rand.New(rand.NewPCG(3, 0)), 100, 0) }))
	content := readContent(t, fileSystem)
	copy(content, (&snapshot{meta: file.current.meta}).encodePages()) // As an earlier release writes them.
	content[file.current.root.entries[0].storedChild.page*PageSize] ^= 1
	_, damaged := openWithZeroedNodes(t, content)
	requireSalvage(t, damaged, expected)
	requireSuccess(t, damaged.Update(func(rows *Transaction) error { return rows.Put([]byte("z"), nil) }))
	requireSalvage(t, damaged, expected)
}
