package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/lodestone/internal/textinput"
)

const (
	// typedAheadEndOfInput is how Linux delivers a Ctrl-D that was typed before the change to raw mode.
	typedAheadEndOfInput = 0
	controlC             = 3
	controlD             = 4
)

// ReadPaste prompts for a text of at most maxSize bytes on standard input, which is a terminal.
// It uses raw mode, because a terminal in canonical mode truncates each line, to 4,095 bytes on Linux.
func ReadPaste(command *cobra.Command, maxSize int) ([]byte, error) {
	input := command.InOrStdin().(*os.File)
	state, err := term.MakeRaw(int(input.Fd()))
	if err != nil {
		return nil, fmt.Errorf("set the terminal to raw mode: %w", err)
	}
	command.PrintErr("Paste the text, which is not shown, then press Ctrl-D: ")
	text, err := textinput.ReadInterruptibly(command.Context(), func() ([]byte, error) { return readRawText(input, maxSize) })
	err = errors.Join(err, term.Restore(int(input.Fd()), state))
	command.PrintErrln()
	return text, err
}

// readRawText reads up to Ctrl-D. It discards the input that arrived with it, since the next prompt would take a second Ctrl-D for text.
func readRawText(input io.Reader, maxSize int) ([]byte, error) {
	var text []byte
	for reader := bufio.NewReader(input); len(text) <= maxSize; {
		character, err := reader.ReadByte()
		if err != nil {
			return nil, fmt.Errorf("read the terminal: %w", err)
		}
		switch character {
		case controlC:
			return nil, context.Canceled
		case controlD, typedAheadEndOfInput:
			return text, nil
		case '\r':
			character = '\n'
		}
		text = append(text, character)
	}
	return nil, WithExitCode(ExitUsage, fmt.Errorf("the pasted text exceeds %d bytes; pass a file", maxSize))
}
