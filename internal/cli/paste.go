package cli

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// pasteReaderKey is the context key of the *bufio.Reader of a command's paste, which may hold later answers.
type pasteReaderKey struct{}

// ReadPaste prompts for a text of at most maxSize bytes on standard input, which is a terminal.
// It uses raw mode, because a terminal in canonical mode truncates each line, to 4,095 bytes on Linux.
// Input that follows the text is left for the command's next prompts.
func ReadPaste(command *cobra.Command, maxSize int) ([]byte, error) {
	input := command.InOrStdin().(*os.File)
	reader := bufio.NewReader(input)
	command.SetContext(context.WithValue(command.Context(), pasteReaderKey{}, reader))
	return promptInRawMode(command, input, "Paste the text, which is not shown, then press Ctrl-D: ",
		func() ([]byte, error) { return readRawText(reader, maxSize) })
}

// readRawText reads up to Ctrl-D. It drops the further Ctrl-Ds and line ends that arrived with it.
func readRawText(reader *bufio.Reader, maxSize int) ([]byte, error) {
	var text []byte
	for len(text) <= maxSize {
		character, err := reader.ReadByte()
		if err != nil {
			return nil, fmt.Errorf("read the terminal: %w", err)
		}
		switch character {
		case controlC:
			return nil, context.Canceled
		case controlD, typedAheadEndOfInput:
			discardBuffered(reader, string([]byte{controlD, typedAheadEndOfInput, '\r', '\n'}))
			return text, nil
		case '\r':
			character = '\n'
		}
		text = append(text, character)
	}
	return nil, WithExitCode(ExitUsage, fmt.Errorf("the pasted text exceeds %d bytes; pass a file", maxSize))
}

// discardBuffered discards the leading bytes in the buffer of reader that are among characters. It does not block.
func discardBuffered(reader *bufio.Reader, characters string) {
	buffered, _ := reader.Peek(reader.Buffered()) // Neither call fails within the buffer.
	_, _ = reader.Discard(len(buffered) - len(bytes.TrimLeft(buffered, characters)))
}
