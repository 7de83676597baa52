package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/verify/bench/workload"
)

func newGenerateCommand() *cobra.Command {
	var seed int64
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Print the random workload of a seed",
		Example: "  lodestone-bench generate --seed 7 > generated-7.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(workload.Generate(seed))
		},
	}
	command.Flags().Int64Var(&seed, "seed", 0, "seed of the workload")
	requireFlags(command, "seed")
	return command
}
