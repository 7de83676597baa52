// Package cli holds what every lodestone command shares: the root command, JSON
// output, exit codes and prompts. Each command group is a subpackage that
// cmd/lodestone adds to the root. A command returns its error; only main exits.
package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/buildinfo"
)

const jsonFlag = "json"

// NewRootCommand returns the lodestone command with commands as its children.
func NewRootCommand(commands ...*cobra.Command) *cobra.Command {
	root := NewGroupCommand("lodestone", "Hold and transfer coins that 25 authenticity servers vouch for", commands...)
	root.Example = "  lodestone demo\n  lodestone wallet balance --json"
	root.SilenceErrors = true
	root.SilenceUsage = true
	root.Version = buildinfo.GetVersion()
	root.PersistentFlags().Bool(jsonFlag, false, "print results and errors as JSON")
	return root
}

// NewGroupCommand returns a command that only holds commands. It prints its help
// without arguments, and fails with ExitUsage on an unknown subcommand.
func NewGroupCommand(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %.32q (did you mean %q?)", arguments[0], suggestions[0])
			}
			return fmt.Errorf("unknown command %.32q", arguments[0])
		},
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(commands...)
	return group
}

// Execute runs root with arguments, prints the error, if any, to standard error
// and returns the exit code. An error from before a command's RunE is ExitUsage.
func Execute(ctx context.Context, root *cobra.Command, arguments []string) ExitCode {
	defer drainServiceOutput(root)
	hasStarted := false
	observeStart(root, &hasStarted)
	useDecimalFlags(root)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitOK
	}
	err = redactError(err, command.Flags(), arguments)
	if !hasStarted {
		err = WithExitCode(ExitUsage, fmt.Errorf("%w; see '%s --help'", err, command.CommandPath()))
	}
	code := GetExitCode(err)
	// Flag parsing stops at an invalid flag, which may precede --json.
	if IsJSON(command) || slices.Contains(arguments, "--"+jsonFlag) {
		_ = WriteJSON(root.ErrOrStderr(), map[string]any{"error": err.Error(), "exit_code": code})
	} else {
		root.PrintErrln("lodestone:", err)
	}
	return code
}

// observeStart makes the RunE of command and of its descendants set hasStarted, and use interruptible output.
func observeStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			useInterruptibleOutput(command)
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeStart(child, hasStarted)
	}
}
