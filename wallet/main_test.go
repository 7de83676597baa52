package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/wallet"
)

// localFleet is the running fleet that all tests and examples share.
var localFleet *localfleet.Fleet

// subcommands holds, by first argument, what a child process of the test binary runs with the other arguments.
var subcommands = map[string]func(arguments []string){
	"server": func([]string) {
		os.Exit(int(cli.Execute(context.Background(), cli.NewRootCommand(servercmd.NewCommand()), os.Args[1:])))
	},
}

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && subcommands[os.Args[1]] != nil {
		subcommands[os.Args[1]](os.Args[2:])
		return
	}
	// Fuzz workers need no fleet.
	if len(os.Args) > 1 && os.Args[1] == "-test.fuzzworker" {
		m.Run()
		return
	}
	directory := must(os.MkdirTemp("", "wallet-test-"))
	defer os.RemoveAll(directory)
	localFleet = must(localfleet.Create(filepath.Join(directory, "fleet"), localfleet.Options{}))
	defer localFleet.Close()
	defer func() { stopDollarFleet() }()
	must(0, testenv.CollectRaceReports(func() {
		startServers()
		m.Run()
	}))
}

// must returns value, or panics if err is not nil.
func must[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// startServers starts the servers that are not running and waits until all serve.
func startServers() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	must(0, errors.Join(localFleet.Start(), localFleet.WaitUntilServing(ctx)))
}

// createDirectory returns a new directory that TestMain removes.
func createDirectory() string {
	return must(os.MkdirTemp(filepath.Dir(localFleet.Directory), "wallet-"))
}

// createWalletIn returns a wallet with coinCount coins that pass on all servers.
func createWalletIn(directory string, coinCount int) *wallet.Wallet {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	w := must(wallet.Create(ctx, directory, localFleet.Description, wallet.Options{}))
	if coinCount > 0 {
		must(0, must(w.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: coinCount})).Err())
	}
	for must(w.Repair(ctx, wallet.RepairRequest{})).Err() != nil {
	}
	return w
}

func createWallet(coinCount int) *wallet.Wallet { return createWalletIn(createDirectory(), coinCount) }

// wipeServer restarts server with an empty disk.
func wipeServer(server int) {
	must(0, errors.Join(localFleet.Kill(server), os.RemoveAll(localFleet.GetDataDirectory(server))))
	startServers()
}

// backupWriter is a *wallet.Wallet, or a fixture that embeds one.
type backupWriter interface {
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// createBackup returns the text that w.WriteBackup writes.
func createBackup(w backupWriter, options wallet.BackupOptions) []byte {
	var text bytes.Buffer
	must(0, w.WriteBackup(context.Background(), &text, options))
	return text.Bytes()
}

func hasOperation(w *wallet.Wallet, idempotencyKey string) bool {
	_, err := w.OperationByKey(idempotencyKey)
	return err == nil
}
