package walletcmd

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/wallet"
)

const standardStreamPath = "-"

// readInput returns the content of the file at path, or standard input for "-".
func readInput(command *cobra.Command, path string) ([]byte, error) {
	if armor.ContainsPrefix(path) {
		return nil, buildUsageError("the argument is the text itself, which other users of this machine can see; pass a file, or - for standard input")
	}
	input := command.InOrStdin()
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	} else if cli.IsTerminal(input) {
		command.PrintErrln("Paste the text, then press Enter and Ctrl-D:")
	}
	return cli.ReadInterruptibly(command.Context(), func() ([]byte, error) { return textinput.Read(input, wallet.MaxTextSize) })
}

func readPayment(command *cobra.Command, path string) (*wallet.Payment, error) {
	text, err := readInput(command, path)
	if err != nil {
		return nil, err
	}
	payment, err := wallet.ParsePayment(text)
	if err != nil {
		return nil, fmt.Errorf("read payment %s: %w", path, err)
	}
	return payment, nil
}
