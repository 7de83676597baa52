//go:build unix

package test

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/wallet"
)

func extractVersion1Fleet(directory string, options localfleet.Options) (*localfleet.Fleet, error) {
	return extractFleet("testdata/version1-fleet.zip", directory, options, "shop", "copy")
}

// extractFleet extracts an archive into the parent of directory, and moves the fleet and its wallets to free ports.
func extractFleet(archivePath, directory string, options localfleet.Options, walletNames ...string) (*localfleet.Fleet, error) {
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return nil, err
	}
	root := filepath.Dir(directory)
	err = errors.Join(os.CopyFS(root, archive), archive.Close(),
		filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	addresses, addressErr := localfleet.FindFreeAddresses()
	extracted, openErr := localfleet.Open(directory, options)
	if err := errors.Join(err, addressErr, openErr); err != nil {
		return nil, err
	}
	directories := []string{directory}
	for _, name := range walletNames {
		directories = append(directories, filepath.Join(root, name))
	}
	for index := range addresses {
		extracted.Description.Servers[index].Addresses = addresses[index]
		directories = append(directories, extracted.GetServerDirectory(index))
	}
	for _, directory := range directories {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, serverdir.FleetFileName), extracted.Description.Encode(), 0o600))
	}
	return extracted, err
}

// Release v0.1.0 wrote the archive. The payer minted coins 0 to 5, wrote its seed and backup, and paid
// coin 0 (received by the shop and its copy), coin 1 (unclaimed) and coin 2 (pending in the shop, with 12 votes).
func TestVersion1PaymentsSeedsAndBackupsStillWork(t *testing.T) {
	f := createOwnFleet(t, extractVersion1Fleet)
	f.startServers()
	readFixture := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(f.Directory, "..", name))
		requireNoError(t, err)
		return content
	}
	receive := func(w *testWallet, name string, expected wallet.Outcome) {
		t.Helper()
		payment, err := wallet.ParsePayment(readFixture(name))
		requireNoError(t, err)
		w.receivePayment(payment, expected)
	}
	shop, shopCopy := f.openWallet(filepath.Join(f.Directory, "../shop")), f.openWallet(filepath.Join(f.Directory, "../copy"))

	shop.resumeTransfers(1, wallet.OutcomeSaved)
	receive(shopCopy, "pending.txt", wallet.OutcomeAlreadyReceived)
	receive(shopCopy, "unclaimed.txt", wallet.OutcomeSaved)
	receive(shop, "unclaimed.txt", wallet.OutcomeAlreadyReceived)

	// The shop's seed now owns coins with and without a label.
	f.restoreWallet(t.TempDir(), readFixture("shop.seed"), f.Description, 3)
	f.restoreWallet(t.TempDir(), readFixture("payer.seed"), f.Description, 3)
	if report := f.restoreWallet(t.TempDir(), readFixture("payer.backup"), f.Description, 3); report.Removed != 3 {
		t.Errorf("the payer's backup lost %d coins, expected 3", report.Removed)
	}
}

func (f *testFleet) openWallet(directory string) *testWallet {
	f.t.Helper()
	opened, err := wallet.Open(f.t.Context(), directory, wallet.Options{})
	requireNoError(f.t, err)
	w := &testWallet{Wallet: opened, f: f, directory: directory}
	f.t.Cleanup(w.closeWallet)
	return w
}
