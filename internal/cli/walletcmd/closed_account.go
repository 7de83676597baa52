package walletcmd

import (
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/wallet"
)

const closedAccountFlag = "closed-account"

// closedAccountCommands pay out a closed account, or show it.
var closedAccountCommands = []string{
	"send", "resend", "cancel", "resume",
	"balance", "list", "history", "check", "repair", "rotate", "gap", "acknowledge-gap",
}

func addClosedAccountFlags(group *cobra.Command) {
	for _, command := range group.Commands() {
		if slices.Contains(closedAccountCommands, command.Name()) {
			command.Flags().String(closedAccountFlag, "", "act on the closed account `ID` of the host in --"+directoryFlag)
		}
	}
}

// useClosedAccount is useWallet for the account of --closed-account.
func useClosedAccount(command *cobra.Command, use func(w *wallet.Wallet, passphrase string) error) error {
	return useOpened(command, wallet.OpenHost, func(host *wallet.Host, passphrase string) error {
		w, err := host.ClosedAccount(getString(command, closedAccountFlag))
		if err != nil {
			return err
		}
		return reportUnfinishedRestore(command, w, use(w, passphrase))
	})
}
