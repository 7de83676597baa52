package wallet_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/lodestone/wallet"
)

// runAsUser calls run with the file permissions of the user and group id. Without root it only calls run.
func runAsUser(id int, run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(0, errors.Join(unix.Setfsgid(id), unix.Setfsuid(id)))
	defer func() { must(0, errors.Join(unix.Setfsuid(os.Geteuid()), unix.Setfsgid(os.Getegid()))) }()
	run()
}

func TestReaderOfAKeySharesItsCounterInAnUnwritableDirectory(t *testing.T) {
	const userID = 65534
	w := createTestWallet(t, 1)
	for keyOwnerID, keyMode := range map[int]os.FileMode{userID: 0o600, 0: 0o640} {
		directory := must(os.MkdirTemp("", "keys-"))
		t.Cleanup(func() { requireError(t, errors.Join(os.Chmod(directory, 0o700), os.RemoveAll(directory)), nil) })
		request := buildMintRequest(2)
		request.KeyPath = filepath.Join(directory, "key")
		requireError(t, errors.Join(os.WriteFile(request.KeyPath, nil, keyMode), os.WriteFile(request.KeyPath+".counter", must(os.ReadFile(getCounterPath())), 0o600)), nil)
		if os.Geteuid() == 0 {
			requireError(t, os.Chown(request.KeyPath, keyOwnerID, userID), nil)
		}
		firstID := must(w.ReserveIDs(t.Context(), request))
		requireError(t, os.Chmod(directory, 0o555), nil)
		runAsUser(userID, func() {
			id, err := w.ReserveIDs(t.Context(), request)
			requireError(t, err, nil)
			requireEqual(t, "ID of the user's reservation", id, firstID+2)
		})
		requireEqual(t, "ID of the next reservation", must(w.ReserveIDs(t.Context(), request)), firstID+4)
	}
}

func TestLinkToAnUnwritableDirectoryStartsNoSecondCounter(t *testing.T) {
	const userID = 65534
	w := createTestWallet(t, 1)
	targetDirectory, linkDirectory := must(os.MkdirTemp("", "keys-")), must(os.MkdirTemp("", "links-"))
	t.Cleanup(func() {
		requireError(t, errors.Join(os.Chmod(targetDirectory, 0o700), os.RemoveAll(targetDirectory), os.RemoveAll(linkDirectory)), nil)
	})
	target, request := filepath.Join(targetDirectory, "key"), wallet.MintRequest{KeyPath: filepath.Join(linkDirectory, "key"), Count: 1}
	requireError(t, errors.Join(os.WriteFile(target, nil, 0o600), os.Symlink(target, request.KeyPath), os.Chmod(targetDirectory, 0o555), os.Chmod(linkDirectory, 0o777)), nil)
	counter := must(os.ReadFile(getCounterPath()))
	runAsUser(userID, func() {
		_, err := w.ReserveIDs(t.Context(), request)
		requireError(t, err, fs.ErrPermission)
		requireEqual(t, "remedy in the error", strings.Contains(err.Error(), "LINK.counter"), true)
		requireEqual(t, "files beside the link", len(must(os.ReadDir(linkDirectory))), 1)

		requireError(t, os.WriteFile(request.KeyPath+".counter", counter, 0o600), nil)
		firstID := must(w.ReserveIDs(t.Context(), request))
		requireEqual(t, "ID of the next reservation", must(w.ReserveIDs(t.Context(), request)), firstID+1)
	})
}
