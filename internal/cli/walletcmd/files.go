package walletcmd

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/wallet"
)

const standardStreamPath = "-"

// openInput opens the file at path, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if armor.ContainsPrefix(path) {
		return nil, buildUsageError("the argument is the text itself, which other users of this machine can see; pass a file, or - for standard input")
	} else if path != standardStreamPath {
		// Opening a named pipe waits for its writer.
		return textinput.ReadInterruptibly(command.Context(), func() (io.ReadCloser, error) { return os.Open(path) })
	} else if cli.IsTerminal(command.InOrStdin()) {
		text, err := cli.ReadPaste(command, wallet.MaxTextSize)
		return io.NopCloser(bytes.NewReader(text)), err
	}
	return io.NopCloser(command.InOrStdin()), nil
}

// readInput returns the text of openInput.
func readInput(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return textinput.ReadInterruptibly(command.Context(), func() ([]byte, error) { return textinput.Read(input, wallet.MaxTextSize) })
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
