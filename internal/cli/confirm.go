package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const yesFlag = "yes"

// AddConfirmationFlag adds --yes to a command that calls Confirm.
func AddConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP(yesFlag, "y", false, "do not ask for confirmation")
}

// Confirm returns nil if command runs with --yes or the user answers question
// with yes on the terminal. Otherwise the error has ExitUsage.
func Confirm(command *cobra.Command, question string) error {
	if isConfirmed, _ := command.Flags().GetBool(yesFlag); isConfirmed {
		return nil
	}
	line, err := promptLine(command, question+" [y/N] ")
	if errors.Is(err, ErrNoTerminal) {
		return WithExitCode(ExitUsage, fmt.Errorf("%s Standard input is not a terminal; pass --%s to confirm", question, yesFlag))
	}
	answer := strings.ToLower(strings.TrimSpace(string(line)))
	if err != nil || answer == "y" || answer == "yes" {
		return err
	}
	return WithExitCode(ExitUsage, errors.New("not confirmed; nothing was changed"))
}
