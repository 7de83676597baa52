package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// IsJSON reports whether command runs with --json.
func IsJSON(command *cobra.Command) bool {
	isSet, _ := command.Root().PersistentFlags().GetBool(jsonFlag)
	return isSet
}

// PrintResult writes one result to standard output: result as one line of JSON
// with --json, and what writeText writes otherwise. Writes to text cannot fail.
func PrintResult(command *cobra.Command, result any, writeText func(text *bytes.Buffer)) error {
	if IsJSON(command) {
		return WriteJSON(command.OutOrStdout(), result)
	}
	var text bytes.Buffer
	writeText(&text)
	_, err := text.WriteTo(command.OutOrStdout())
	return err
}

// WriteJSON writes value to output as one line of JSON.
func WriteJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// IsTerminal reports whether stream, one of a command's standard streams, is a terminal.
func IsTerminal(stream any) bool {
	file, ok := unwrapStream(stream).(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
