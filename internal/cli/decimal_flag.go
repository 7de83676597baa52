package cli

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern  = regexp.MustCompile(`^u?int\d*$`)
	leadingZerosPattern = regexp.MustCompile(`^([-+]?)0[0_]*(\d)`)
)

// decimalValue is an integer flag that reads 010 as 10, as the arguments do. Package pflag reads it as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}

// useDecimalFlags makes each integer flag of command and of its descendants a decimalValue.
func useDecimalFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		useDecimalFlags(child)
	}
}
