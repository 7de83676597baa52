package walletmodel_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// installations maps a directory to its *installation.
var installations sync.Map

func init() {
	walletstore.WrapBackend = func(directory string, backend rowstore.Store) rowstore.Store {
		value, exists := installations.Load(directory)
		if !exists {
			return backend
		}
		owner, _ := value.(*installation)
		owner.rows = &faultyStore{Store: backend, injector: &owner.world.injector}
		return owner.rows
	}
}

// program is what a host and a single wallet have in common.
type program interface {
	io.Closer
	Err() error
	Run(ctx context.Context) error
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// installation is a host or a single wallet, across its restarts and restores.
type installation struct {
	world     *world
	isHost    bool
	directory string
	options   wallet.Options
	// program is nil while the directory is closed.
	program program
	rows    *faultyStore
	stopRun func()
	// backup is the latest one of the round, or nil.
	backup []byte
	// hasGap means that the round has restored or salvaged the directory. isDamaged means that the damage remains in it.
	hasGap, isDamaged bool
	// mayLackReceive means that a gap may have lost more than the row of a plain send.
	mayLackReceive bool
	// isSalvaged means that the round has damaged a row. hasLostEvents means that damage has hit the event log.
	isSalvaged, hasLostEvents bool
	cursor                    *wallet.EventCursor
}

func (n *installation) String() string {
	if n.isHost {
		return "the host"
	}
	return "the single wallet"
}

func (n *installation) getHost() *wallet.Host {
	host, _ := n.program.(*wallet.Host)
	return host
}

func (n *installation) changeDirectory() {
	installations.Delete(n.directory)
	n.directory, n.isDamaged = must(os.MkdirTemp(n.world.directory, "")), false
	installations.Store(n.directory, n)
}

// open opens the closed directory, and starts its background work if the world has any.
func (n *installation) open() (err error) {
	var opened program
	if n.isHost {
		opened, err = wallet.OpenHost(n.world.ctx, n.directory, n.options)
	} else {
		opened, err = wallet.Open(n.world.ctx, n.directory, n.options)
	}
	if err != nil {
		return err
	}
	n.program = opened
	n.startRun()
	return nil
}

func (n *installation) startRun() {
	ctx, cancel := context.WithCancel(n.world.ctx)
	var running sync.WaitGroup
	if opened := n.program; n.world.isRunning {
		running.Go(func() { _ = opened.Run(ctx) }) // The calls meet the same errors.
	}
	n.stopRun = func() { cancel(); running.Wait() }
}

func (n *installation) close() {
	if n.program == nil {
		return
	}
	n.stopRun()
	err := n.program.Close()
	n.program = nil
	if err != nil && !errors.Is(err, errInjected) {
		n.world.fail("closing %v: %v", n, err)
	}
}

func (n *installation) restart() {
	n.close()
	n.world.repeatAfterFault("open", n.open)
}

// restartIfFailed does what a supervisor does after a failed commit.
func (n *installation) restartIfFailed() {
	if n.rows.getFailure() != "" {
		n.world.logf("restart %v after its failed commit", n)
		n.restart()
	}
}

func (n *installation) writeBackup(ctx context.Context) ([]byte, error) {
	var text bytes.Buffer
	err := n.program.WriteBackup(ctx, &text, wallet.BackupOptions{})
	return text.Bytes(), err
}

// restore discards the directory, and replaces it with backup.
func (n *installation) restore(backup []byte) {
	n.close()
	n.changeDirectory()
	n.hasGap, n.cursor = true, nil
	n.world.repeatAfterFault("restore", func() error {
		if !n.isHost {
			_, err := wallet.Restore(n.world.ctx, n.directory, backup, wallet.RestoreOptions{})
			return ignoreErrors(err, wallet.ErrNoQuorum) // A coin with a pending transfer leaves the search unfinished.
		}
		host, err := wallet.RestoreHost(n.world.ctx, n.directory, bytes.NewReader(backup), wallet.RestoreOptions{})
		if err != nil {
			return err
		}
		return host.Close()
	})
	n.restart()
}

// The tables of package walletstore whose rows are damaged.
const tableHeader, tableLedger, tableHistory, tableProgress = 1, 2, 3, 16

type storedRow struct{ key, value []byte }

// drawRow returns one of the newest operations, or another row of its wallet.
func (n *installation) drawRow(random *rand.Rand) (drawn storedRow) {
	must(0, n.rows.Store.View(func(rows rowstore.Rows) error {
		listRows := func(prefix []byte, table byte) (found []storedRow) {
			for key, value := range rows.Ascend(append(slices.Clone(prefix), table), append(slices.Clone(prefix), table+1)) {
				found = append(found, storedRow{slices.Clone(key), slices.Clone(value)})
			}
			return found
		}
		var operations []storedRow
		for number := range uint32(rows.Sequence()) {
			operations = append(operations, listRows(binary.BigEndian.AppendUint32(nil, number), tableHistory)...)
		}
		slices.SortFunc(operations, func(a, b storedRow) int { return bytes.Compare(b.key[4:], a.key[4:]) })
		drawn = operations[random.IntN(min(len(operations), 4))]
		table := drawItem(random, []byte{tableHeader, tableLedger, tableProgress, tableProgress, tableProgress})
		if others := listRows(drawn.key[:4], table); len(others) > 0 {
			drawn = drawItem(random, others)
		}
		return nil
	}))
	return drawn
}

// salvage flips a bit of one row, and then takes one of the manual's ways back.
func (n *installation) salvage(random *rand.Rand) {
	row, recoversAccounts := n.drawRow(random), n.isHost && random.IntN(3) > 0
	n.close()
	path := filepath.Join(n.directory, "wallet.db")
	original := must(os.ReadFile(path))
	start := row.value[:24] // The row's random nonce.
	flipped := slices.Clone(start)
	flipped[len(flipped)-1] ^= 1
	if !bytes.Contains(original, start) {
		n.restart() // Closing has replaced the row, or has left it in the write-ahead log.
		return
	}
	must(0, os.WriteFile(path, bytes.ReplaceAll(original, start, flipped), 0o600))
	table, rowID := row.key[4], binary.BigEndian.Uint64(append(row.key, make([]byte, 8)...)[5:])
	n.world.logf("damage table %d, row %d of wallet number %x", table, rowID, row.key[:4])
	n.mayLackReceive = n.mayLackReceive || table != tableHistory || !slices.ContainsFunc(n.world.actions, func(a *action) bool {
		return a.kind == actionSend && a.effect != nil && uint64(a.effect.payment.id) == rowID
	})
	n.isSalvaged = true
	if recoversAccounts && n.recoverAccounts() {
		return
	}
	var text bytes.Buffer
	hasRoot := true
	n.world.repeatAfterFault("backup --skip-damaged", func() (err error) {
		var damaged interface {
			io.Closer
			WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
		}
		if n.isHost {
			damaged, err = wallet.OpenDamagedHost(n.world.ctx, n.directory, wallet.Options{})
		} else {
			damaged, err = wallet.OpenDamaged(n.world.ctx, n.directory, wallet.Options{})
		}
		if hasRoot = !errors.Is(err, wallet.ErrCorrupt); err != nil {
			return ignoreErrors(err, wallet.ErrCorrupt)
		}
		text.Reset()
		return cmp.Or(damaged.WriteBackup(n.world.ctx, &text, wallet.BackupOptions{SkipDamaged: true}), damaged.Close())
	})
	if !hasRoot {
		n.world.logf("undo the damage of the root page")
		must(0, os.WriteFile(path, original, 0o600))
		n.restart()
		return
	}
	n.world.countEvent("backup --skip-damaged")
	n.restore(text.Bytes())
}

// recoverAccounts recovers each account of the closed, damaged host. It returns false if the host does not open.
func (n *installation) recoverAccounts() bool {
	n.world.repeatAfterFault("open", func() error { return ignoreErrors(n.open(), wallet.ErrCorrupt) })
	if n.program == nil {
		return false
	}
	n.hasGap, n.isDamaged = true, true
	for _, p := range n.world.parties {
		if p.installation != n {
			continue
		}
		n.world.repeatAfterFault(fmt.Sprint("recover ", p), func() error {
			n.restartIfFailed()
			_, err := n.getHost().RecoverWallet(n.world.ctx, p.accountID)
			return ignoreErrors(err, wallet.ErrNoQuorum, wallet.ErrAccountClosed)
		})
	}
	n.world.countEvent("recover of a damaged host")
	return true
}

// ignoreErrors returns nil if err wraps one of ignored, and otherwise err.
func ignoreErrors(err error, ignored ...error) error {
	if isAnyError(err, ignored...) {
		return nil
	}
	return err
}

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

func drawItem[Item any](random *rand.Rand, items []Item) Item { return items[random.IntN(len(items))] }
