package walletcmd

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

const (
	hostedFlag = "hosted"
	// initMarkerFileName holds the request of an init from before its wallet exists until its result is printed.
	initMarkerFileName = "init.unreported"
)

func isHosted(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(hostedFlag)
	return isSet
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init --fleet FILE",
		Short:   "Create an empty wallet",
		Long:    "Create a wallet with a new seed. It is encrypted if a passphrase is supplied, or with --encrypt.",
		Example: "  lodestone wallet init --dir payer --fleet fleet/fleet.toml --encrypt",
		Args:    cobra.NoArgs,
		RunE:    mapErrors(runInit),
	}
	command.Flags().String(fleetFlag, "", "fleet `file`, which is copied into the wallet (required)")
	command.Flags().Bool(hostedFlag, false, "create a host, whose many wallets 'wallet serve' creates and serves")
	addEncryptFlag(command)
	return command
}

func runInit(command *cobra.Command, _ []string) (err error) {
	servers, err := loadFleetFlag(command)
	if err != nil {
		return err
	} else if servers == nil {
		return buildUsageError("--%s is required; ask an operator for the fleet file", fleetFlag)
	}
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	passphrase, err := chooseNewPassphrase(command)
	if err != nil {
		return err
	}
	kind := "wallet"
	if isHosted(command) {
		kind = "host"
	}
	files, markerPath := fileowner.Find(directory).NewFS(directory), filepath.Join(directory, initMarkerFileName)
	request := fmt.Appendf(nil, "version 1: %s for fleet %x, %s\n", kind, servers.ID, describeEncryption(passphrase != ""))
	options := wallet.Options{Passphrase: passphrase}
	switch marker, _ := vfs.ReadFile(files, markerPath); { // Without a readable marker, the request is new.
	case !hasKeyFile(directory):
		if err = files.MkdirAll(directory); err == nil {
			err = vfs.WriteFile(files, markerPath, request)
		}
		if err == nil {
			err = createWallet(command, directory, servers, options)
		}
		if err != nil && !hasKeyFile(directory) {
			_ = files.Remove(markerPath) // It may not have been written.
		}
	case !bytes.Equal(marker, request) || !isUnusedWallet(command, directory, options):
		err = fmt.Errorf("create %s: %w in %s", kind, wallet.ErrExists, directory)
	}
	if err != nil {
		return err
	}
	result := map[string]any{"directory": directory, "fleet_id": hex.EncodeToString(servers.ID[:]), "encrypted": passphrase != ""}
	err = cli.PrintResult(command, result, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Created a %s in %s for fleet %x (%s).\n", kind, directory, servers.ID, describeEncryption(passphrase != ""))
		text.WriteString("Run 'lodestone wallet backup FILE' once: that backup also recovers coins received later.\n")
	})
	if err != nil {
		return err
	}
	return files.Remove(markerPath)
}

func hasKeyFile(directory string) bool {
	names, _ := vfs.OS.List(directory) // Creating the wallet reports a directory that cannot be read.
	return slices.Contains(names, walletstore.KeyFileName) || slices.Contains(names, walletstore.HostKeyFileName)
}

func createWallet(command *cobra.Command, directory string, servers *fleet.Fleet, options wallet.Options) (err error) {
	var created io.Closer
	if isHosted(command) {
		created, err = wallet.CreateHost(command.Context(), directory, servers, options)
	} else {
		created, err = wallet.Create(command.Context(), directory, servers, options)
	}
	if err != nil {
		return err
	}
	return created.Close()
}

// isUnusedWallet reports whether options open the wallet or host in directory, and it is as init leaves it.
func isUnusedWallet(command *cobra.Command, directory string, options wallet.Options) bool {
	if isHosted(command) {
		host, err := wallet.OpenHost(command.Context(), directory, options)
		return err == nil && host.Close() == nil && host.WalletCount() == 0
	}
	w, err := wallet.Open(command.Context(), directory, options)
	if err != nil {
		return false
	}
	page, err := w.History(wallet.HistoryQuery{Limit: 1})
	return errors.Join(err, w.Close()) == nil && len(page.Operations) == 0 && !page.RestoreUnfinished
}
