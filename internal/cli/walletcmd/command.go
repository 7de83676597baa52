// Package walletcmd holds the `lodestone wallet` and `lodestone mint` commands.
package walletcmd

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

// Flag names that several commands share.
const (
	coinsFlag          = "coins"
	idempotencyKeyFlag = "idempotency-key"
	timeoutFlag        = "timeout"
	fleetFlag          = "fleet"
)

// NewCommand returns the wallet command group.
func NewCommand() *cobra.Command {
	group := cli.NewGroupCommand("wallet", "Hold, pay and repair coins")
	group.Example = "  lodestone wallet init --fleet fleet.toml\n  lodestone wallet receive payment.txt\n  lodestone wallet balance"
	addWalletFlags(group)
	addSection(group, "Payments:", newSendCommand(), newReceiveCommand(), newPreviewCommand(), newCancelCommand(), newResendCommand(), newResumeCommand())
	addSection(group, "Contents:", newBalanceCommand(), newListCommand(), newHistoryCommand(), newEventsCommand())
	addSection(group, "Health:", newCheckCommand(), newRepairCommand(), newRotateCommand())
	addSection(group, "Setup and backup:", newInitCommand(), newPassphraseCommand(), newBackupCommand(), newRestoreCommand(), newExportCommand())
	addSection(group, "After a restore or a move:",
		newGapCommand(), newAcknowledgeGapCommand(), newConfirmMoveCommand())
	addSection(group, "Applications:",
		newServeCommand(), newTransferCommand(), newMoveToDatabaseCommand(), newCloseAccountCommand())
	addClosedAccountFlags(group)
	return group
}

func addSection(group *cobra.Command, title string, commands ...*cobra.Command) {
	group.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		group.AddCommand(command)
	}
}

// idempotencyKeyValue is the value of --idempotency-key. It refuses the empty string, which an unset shell variable gives.
type idempotencyKeyValue string

func (v *idempotencyKeyValue) String() string { return string(*v) }
func (*idempotencyKeyValue) Type() string     { return "string" }

func (v *idempotencyKeyValue) Set(key string) error {
	if *v = idempotencyKeyValue(key); key == "" {
		return fmt.Errorf("the key is empty, expected 1 to %d bytes", wallet.MaxIdempotencyKeySize)
	}
	return nil
}

func addIdempotencyKeyFlag(command *cobra.Command) {
	command.Flags().Var(new(idempotencyKeyValue), idempotencyKeyFlag, "repeating the command with this `key` gives the first result and no second change")
}

// printRepeatNotice tells the user that a command without a key repeats an earlier run: one that was killed after its output looks the same as one killed before it.
func printRepeatNotice(command *cobra.Command, isRepeat bool) {
	if isRepeat && !command.Flags().Changed(idempotencyKeyFlag) && !cli.IsJSON(command) {
		command.PrintErrf("This is the result of an interrupted command with the same arguments, not a new %s; for that, run the command again.\n", command.Name())
	}
}

func addTimeoutFlag(command *cobra.Command) {
	command.Flags().Duration(timeoutFlag, 0, fmt.Sprintf("longest wait for the servers, such as 30s (default %v plus 1ms for each coin)", wallet.DefaultTimeout))
}

func getTimeout(command *cobra.Command) time.Duration {
	timeout, _ := command.Flags().GetDuration(timeoutFlag)
	return timeout
}

// getString returns the value of a string flag, or "" if command does not have it.
func getString(command *cobra.Command, name string) string {
	value, _ := command.Flags().GetString(name)
	return value
}

func buildUsageError(format string, arguments ...any) error {
	return cli.WithExitCode(cli.ExitUsage, fmt.Errorf(format, arguments...))
}

func formatCoinCount(count int) string { return fleet.Unit{}.FormatAmount(count) }
