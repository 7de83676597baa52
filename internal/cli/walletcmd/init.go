package walletcmd

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const hostedFlag = "hosted"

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
	var created io.Closer
	kind, options := "wallet", wallet.Options{Passphrase: passphrase}
	if isHosted(command) {
		kind = "host"
		created, err = wallet.CreateHost(command.Context(), directory, servers, options)
	} else {
		created, err = wallet.Create(command.Context(), directory, servers, options)
	}
	if err != nil {
		return err
	}
	if err := created.Close(); err != nil {
		return err
	}
	result := map[string]any{"directory": directory, "fleet_id": hex.EncodeToString(servers.ID[:]), "encrypted": passphrase != ""}
	return cli.PrintResult(command, result, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Created a %s in %s for fleet %x (%s).\n", kind, directory, servers.ID, describeEncryption(passphrase != ""))
		text.WriteString("Run 'lodestone wallet backup FILE' once: that backup also recovers coins received later.\n")
	})
}
