package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/textinput"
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
	if !IsTerminal(command.InOrStdin()) {
		return WithExitCode(ExitUsage, fmt.Errorf("%s Standard input is not a terminal; pass --%s to confirm", question, yesFlag))
	}
	command.PrintErr(question, " [y/N] ")
	answer, err := textinput.ReadInterruptibly(command.Context(), func() (string, error) {
		// End of input is an empty answer.
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		return strings.ToLower(strings.TrimSpace(line)), nil
	})
	if err != nil || answer == "y" || answer == "yes" {
		return err
	}
	return WithExitCode(ExitUsage, errors.New("not confirmed; nothing was changed"))
}
