package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/wallet"
)

const commitLogName = "wallet.db.commits"

var (
	// callPattern captures the thread, name, descriptor, descriptor's path and remaining text of a call in a log of strace.
	callPattern    = regexp.MustCompile(`^(\d+) +(\w+)\((\d+)<([^>]*)>(.*)`)
	resumedPattern = regexp.MustCompile(`^(\d+) +<\.\.\. f(?:data)?sync resumed>`)
	renamePattern  = regexp.MustCompile(`^\d+ +rename\w*\(.*/wallet\.db"`)
	// newNamePattern captures the new path of a rename or link that has not failed.
	newNamePattern = regexp.MustCompile(`^\d+ +(?:rename|link)\w*\(.*"([^"]*)"(?:, 0)?(?:\) += 0| <unfinished)`)
	// writePattern captures the data and offset of a pwrite64.
	writePattern = regexp.MustCompile(`^, (".*"), \d+, (\d+)`)
)

// diskImage is the synced content of wallet.db, with the newest commit log that can reach the disk before the next sync.
type diskImage struct{ database, commitLog []byte }

// syncedImages holds what a power loss during one command would leave.
type syncedImages struct {
	// afterSyncs starts with the content before the command.
	afterSyncs                   []*diskImage
	atFirstPacket, atFirstOutput *diskImage
	// newNames are the files that the command renamed or linked into place.
	newNames []string
}

// applyWrite returns a copy of content after the pwrite64 whose remaining text is arguments.
func applyWrite(t *testing.T, content []byte, arguments string) []byte {
	fields := writePattern.FindStringSubmatch(arguments)
	data, err := strconv.Unquote(fields[1])
	requireNoError(t, err)
	offset, err := strconv.Atoi(fields[2])
	requireNoError(t, err)
	content = slices.Concat(content, make([]byte, max(offset+len(data)-len(content), 0)))
	copy(content[offset:], data)
	return content
}

// replayTrace applies the calls of trace to initial. A write is durable once a sync that began after it has returned.
func replayTrace(t *testing.T, trace string, initial diskImage) syncedImages {
	images, written := syncedImages{afterSyncs: []*diskImage{new(initial)}}, initial
	syncingImages := map[string][]byte{} // By thread.
	for line := range strings.Lines(trace) {
		if resumed := resumedPattern.FindStringSubmatch(line); resumed != nil && syncingImages[resumed[1]] != nil {
			images.afterSyncs = append(images.afterSyncs, &diskImage{syncingImages[resumed[1]], written.commitLog})
			delete(syncingImages, resumed[1])
		}
		synced := images.afterSyncs[len(images.afterSyncs)-1]
		if renamePattern.MatchString(line) && !slices.Equal(synced.database, written.database) {
			t.Errorf("the database has unsynced writes at %s", line)
		}
		call := callPattern.FindStringSubmatch(line)
		if call == nil {
			continue
		}
		thread, name, descriptor, path, rest := call[1], call[2], call[3], call[4], call[5]
		isCommitLog := filepath.Base(path) == commitLogName
		isDatabase := strings.HasPrefix(filepath.Base(path), "wallet.db") && !isCommitLog
		switch {
		case isCommitLog && name == "pwrite64":
			written.commitLog = applyWrite(t, written.commitLog, rest)
			synced.commitLog = written.commitLog
		case isDatabase && name == "pwrite64":
			written.database = applyWrite(t, written.database, rest)
		case isDatabase && strings.HasSuffix(name, "sync") && strings.Contains(rest, "<unfinished"):
			syncingImages[thread] = written.database
		case isDatabase && strings.HasSuffix(name, "sync"):
			images.afterSyncs = append(images.afterSyncs, new(written))
		case strings.HasPrefix(path, "socket:") && images.atFirstPacket == nil:
			images.atFirstPacket = synced
		case descriptor == "1" && images.atFirstOutput == nil:
			images.atFirstOutput = synced
		}
	}
	return images
}

// requireSyncedDirectories checks that trace syncs the directory of each new name before its next commit or output.
// It returns the last elements of those names.
func requireSyncedDirectories(t *testing.T, trace string) (names []string) {
	unsyncedPaths := map[string]string{} // By directory.
	for line := range strings.Lines(trace) {
		if link := newNamePattern.FindStringSubmatch(line); link != nil {
			unsyncedPaths[filepath.Dir(link[1])] = link[1]
			names = append(names, filepath.Base(link[1]))
		} else if call := callPattern.FindStringSubmatch(line); call != nil && call[2] == "fsync" {
			delete(unsyncedPaths, call[4])
		} else if call != nil && (call[3] == "1" || call[2] == "fdatasync" && filepath.Base(call[4]) == "wallet.db") && len(unsyncedPaths) > 0 {
			t.Fatalf("the names %v are not synced at %s", unsyncedPaths, line)
		}
	}
	return names
}

// traceCommand runs a command that must succeed. Each fdatasync is delayed, so that a caller that does not wait overtakes it.
func (w *testWallet) traceCommand(arguments ...string) syncedImages {
	t := w.f.t.(*testing.T)
	readInitial := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(w.directory, name))
		if !os.IsNotExist(err) {
			requireNoError(t, err)
		}
		return content
	}
	initial := diskImage{readInitial("wallet.db"), readInitial(commitLogName)}
	tracePath := filepath.Join(t.TempDir(), "trace")
	output, err := exec.CommandContext(w.f.newContext(2*longTimeout), testenv.RequireProgram(t, "strace"), slices.Concat([]string{
		"--follow-forks", "--decode-fds=path", "--strings-in-hex=non-ascii", "--string-limit=1048576", "--output=" + tracePath,
		"--trace=pwrite64,fsync,fdatasync,write,sendto,sendmsg,sendmmsg,/^rename,/^link", "--inject=fdatasync:delay_enter=50ms", binaryPath,
	}, arguments, []string{"--dir", w.directory})...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v; output:\n%s", arguments, err, output)
	}
	trace, err := os.ReadFile(tracePath)
	requireNoError(t, err)
	images := replayTrace(t, string(trace), initial)
	images.newNames = requireSyncedDirectories(t, string(trace))
	return images
}

// readImage opens a copy of the wallet with the files of image, and returns its balance and whether it holds key.
func (w *testWallet) readImage(image *diskImage, key string) (balance wallet.Balance, hasKey bool) {
	t, directory := w.f.t, w.f.t.TempDir()
	t.Helper()
	requireNoError(t, os.CopyFS(directory, os.DirFS(w.directory)))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "wallet.db"), image.database, 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(directory, commitLogName), image.commitLog, 0o600))
	opened, err := wallet.Open(t.Context(), directory, wallet.Options{IsMoved: true})
	requireNoError(t, err)
	balance = opened.Balance()
	balance.Suspect = 0 // It depends on which servers answered first.
	_, err = opened.OperationByKey(key)
	hasKey = err == nil
	requireNoError(t, opened.Close())
	return balance, hasKey
}

func TestWalletSyncsBeforeItSendsOrReports(t *testing.T) {
	f := acquireFleet(t)
	payer, paymentPath := f.newWallet(), filepath.Join(t.TempDir(), "payment")
	payer.mintCoins(3)
	requireNoError(t, os.WriteFile(paymentPath, payer.sendCoins(3).Encode(), 0o600))
	w := &testWallet{f: f, directory: t.TempDir()}
	previous, _ := w.readImage(w.traceCommand("wallet", "init", "--fleet", f.GetFleetPath()).atFirstOutput, "")

	timeout := "--timeout=" + longTimeout.String()
	for _, step := range []struct {
		name      string
		arguments []string
		// pending is the balance with the stored intents, or zero for a command that asks no server.
		pending, final wallet.Balance
		newName        string
	}{
		{"receive", []string{paymentPath, timeout}, wallet.Balance{Incoming: 3}, wallet.Balance{Owned: 3}, ""},
		{"send", []string{"2", "--yes", "--out", paymentPath + "-2"}, wallet.Balance{}, wallet.Balance{Owned: 1, Sent: 2}, "payment-2"},
		{"cancel", []string{"--all", "--yes", timeout}, wallet.Balance{Owned: 1, Rotating: 2}, wallet.Balance{Owned: 3}, ""},
		{"rotate", []string{timeout}, wallet.Balance{Rotating: 3}, wallet.Balance{Owned: 3}, ""},
		{"mint", []string{"2", "--yes", "--key", f.GetMintKeyPath(), timeout}, wallet.Balance{Owned: 3, Incoming: 2}, wallet.Balance{Owned: 5}, ""},
	} {
		name, command := step.name, []string{"wallet", step.name}
		if name == "mint" {
			command = command[1:]
		}
		images := w.traceCommand(slices.Concat(command, step.arguments, []string{"--idempotency-key", name})...)
		if step.newName != "" && !slices.Contains(images.newNames, step.newName) {
			t.Errorf("%s created the names %v, expected %s", name, images.newNames, step.newName)
		}
		requireBalance := func(point string, image *diskImage, expected wallet.Balance) {
			if image == nil {
				t.Fatalf("the trace of %s lacks its %s", name, point)
			}
			if balance, hasKey := w.readImage(image, name); balance != expected || !hasKey {
				t.Errorf("a power loss at the %s of %s leaves %+v with hasKey = %t, expected %+v and the key", point, name, balance, hasKey, expected)
			}
		}
		// The first packets of a mint only ask whether its IDs are free.
		if step.pending != (wallet.Balance{}) && name != "mint" {
			requireBalance("first packet", images.atFirstPacket, step.pending)
		}
		requireBalance("first output", images.atFirstOutput, step.final)
		for index, image := range images.afterSyncs {
			balance, hasKey := w.readImage(image, name)
			if !hasKey && balance != previous || hasKey && balance != step.pending && balance != step.final {
				t.Errorf("a power loss after sync %d of %s leaves %+v with hasKey = %t, expected the key exactly with the change", index, name, balance, hasKey)
			}
		}
		previous = step.final
	}
}
