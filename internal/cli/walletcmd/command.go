// Package walletcmd holds the `lodestone wallet` and `lodestone mint` commands.
package walletcmd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
	addSection(group, "Contents:", newBalanceCommand(), newListCommand(), newHistoryCommand())
	addSection(group, "Health:", newCheckCommand(), newRepairCommand(), newRotateCommand())
	addSection(group, "Setup and backup:", newInitCommand(), newPassphraseCommand(), newBackupCommand(), newRestoreCommand(), newExportCommand())
	addSection(group, "Applications:", newServeCommand(), newExportAccountCommand(), newCloseAccountCommand())
	return group
}

func addSection(group *cobra.Command, title string, commands ...*cobra.Command) {
	group.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		group.AddCommand(command)
	}
}

func addIdempotencyKeyFlag(command *cobra.Command) {
	command.Flags().String(idempotencyKeyFlag, "", "repeating the command with this `key` gives the first result and no second change")
}

// ownKeyPrefix starts the idempotency key that a command without --idempotency-key
// holds until it has delivered its result.
const ownKeyPrefix = wallet.TemporaryKeyPrefix

// releaseOwnKey releases key if it has ownKeyPrefix, even after an interrupt.
func releaseOwnKey(command *cobra.Command, w *wallet.Wallet, key string) error {
	if !strings.HasPrefix(key, ownKeyPrefix) {
		return nil
	}
	return w.ReleaseIdempotencyKey(context.WithoutCancel(command.Context()), key)
}

// confirmUnlessRepeat calls confirm if key is unused. If an earlier run holds a key with ownKeyPrefix,
// it tells the user: a run that was killed after its output looks the same as one killed before it.
func confirmUnlessRepeat(command *cobra.Command, w *wallet.Wallet, key string, confirm func() error) error {
	_, err := w.OperationByKey(key)
	if errors.Is(err, wallet.ErrNotFound) {
		return confirm()
	} else if err == nil && strings.HasPrefix(key, ownKeyPrefix) && !cli.IsJSON(command) {
		command.PrintErrf("This is the result of an interrupted command with the same arguments, not a new %s; for that, run the command again.\n", command.Name())
	}
	return err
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

func parsePositive(name, argument string) (int, error) {
	value, err := strconv.Atoi(argument)
	if err != nil || value < 1 {
		return 0, buildUsageError("%s is %.20q, expected a whole number of at least 1", name, argument)
	}
	return value, nil
}

func buildUsageError(format string, arguments ...any) error {
	return cli.WithExitCode(cli.ExitUsage, fmt.Errorf(format, arguments...))
}

func formatCoinCount(count int) string {
	if count == 1 {
		return "1 coin"
	}
	return fmt.Sprintf("%d coins", count)
}
