package cli

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestLeadingZeroMakesNoFlagOctal(t *testing.T) {
	for text, expected := range map[string]int{"0": 0, "00": 0, "010": 10, "-010": -10, "0_10": 10, "0_0_10": 10, "1_000": 1000, "0x10": 16} {
		command := &cobra.Command{}
		value := command.Flags().Int("count", 1, "")
		useDecimalFlags(command)
		if err := command.Flags().Set("count", text); err != nil || *value != expected {
			t.Errorf("--count %s gives %d and error %v, expected %d", text, *value, err, expected)
		}
	}
}
