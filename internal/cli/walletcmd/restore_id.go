package walletcmd

import (
	"github.com/spf13/cobra"

	"example.com/lodestone/wallet"
)

const restoreIDFlag = "restore-id"

func addRestoreIDFlag(command *cobra.Command) {
	command.Flags().String(restoreIDFlag, "",
		"the wallet's restore `ID` at the time when --idempotency-key was created")
}

func getRestoreID(command *cobra.Command) (wallet.RestoreID, error) {
	if command.Flags().Changed(restoreIDFlag) && !command.Flags().Changed(idempotencyKeyFlag) {
		return 0, buildUsageError("--%s requires --%s", restoreIDFlag, idempotencyKeyFlag)
	}
	return wallet.ParseRestoreID(getString(command, restoreIDFlag))
}
