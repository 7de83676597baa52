package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/lodestone/internal/textinput"
)

const (
	// typedAheadEndOfInput is how Linux delivers a Ctrl-D that was typed before the change to raw mode.
	typedAheadEndOfInput = 0
	controlC             = 3
	controlD             = 4
	backspace            = 8
	controlU             = 21
	deleteCharacter      = 127
)

// ErrNoTerminal means that a command has no terminal on which to prompt.
var ErrNoTerminal = errors.New("standard input is not a terminal")

// useTerminal calls use with standard input if that is a terminal, and otherwise with the controlling terminal.
// The latter requires that standard error is a terminal, because nobody would see the prompt otherwise.
func useTerminal(command *cobra.Command, use func(terminal *os.File) ([]byte, error)) ([]byte, error) {
	if IsTerminal(command.InOrStdin()) {
		return use(command.InOrStdin().(*os.File))
	}
	if !IsTerminal(command.ErrOrStderr()) {
		return nil, ErrNoTerminal
	}
	path := "/dev/tty"
	if runtime.GOOS == "windows" {
		path = "CONIN$"
	}
	terminal, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, ErrNoTerminal
	}
	defer terminal.Close()
	return use(terminal)
}

// PromptSecret reads a line from the terminal without echo. The error to expect is [ErrNoTerminal].
func PromptSecret(command *cobra.Command, prompt string) ([]byte, error) {
	return useTerminal(command, func(terminal *os.File) ([]byte, error) {
		// Input that arrived in raw mode lacks the line end that canonical mode waits for.
		if reader, hasPaste := command.Context().Value(pasteReaderKey{}).(*bufio.Reader); hasPaste {
			return promptInRawMode(command, terminal, prompt, func() ([]byte, error) { return readRawLine(reader) })
		}
		descriptor := int(terminal.Fd())
		state, err := term.GetState(descriptor)
		if err != nil {
			return nil, err
		}
		return readAndRestore(command, terminal, state, prompt,
			func() ([]byte, error) { return term.ReadPassword(descriptor) })
	})
}

// promptLine reads a line from the terminal with echo. The end of the input ends the line.
func promptLine(command *cobra.Command, prompt string) ([]byte, error) {
	return useTerminal(command, func(terminal *os.File) ([]byte, error) {
		reader, hasPaste := command.Context().Value(pasteReaderKey{}).(*bufio.Reader)
		if !hasPaste {
			reader = bufio.NewReader(terminal)
		}
		command.PrintErr(prompt)
		return textinput.ReadInterruptibly(command.Context(), func() ([]byte, error) { return readRawLine(reader) })
	})
}

func promptInRawMode(
	command *cobra.Command, terminal *os.File, prompt string, read func() ([]byte, error),
) ([]byte, error) {
	state, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return nil, fmt.Errorf("set the terminal to raw mode: %w", err)
	}
	return readAndRestore(command, terminal, state, prompt, read)
}

// readAndRestore prints prompt, calls read, and returns terminal to state, also after an interrupt.
func readAndRestore(
	command *cobra.Command, terminal *os.File, state *term.State, prompt string, read func() ([]byte, error),
) ([]byte, error) {
	command.PrintErr(prompt)
	text, err := textinput.ReadInterruptibly(command.Context(), read)
	err = errors.Join(err, term.Restore(int(terminal.Fd()), state))
	command.PrintErrln()
	return text, err
}

// readRawLine reads up to a line end or the end of the input, and applies Backspace, Ctrl-U and Ctrl-C.
// It ignores Ctrl-D, which a user may have pressed twice to end a paste.
func readRawLine(reader *bufio.Reader) (line []byte, err error) {
	for {
		character, err := reader.ReadByte()
		switch {
		case errors.Is(err, io.EOF), character == '\n':
			return line, nil
		case err != nil:
			return nil, fmt.Errorf("read the terminal: %w", err)
		case character == '\r':
			discardBuffered(reader, "\n")
			return line, nil
		case character == controlC:
			return nil, context.Canceled
		case character == controlU:
			line = nil
		case character == backspace, character == deleteCharacter:
			_, size := utf8.DecodeLastRune(line)
			line = line[:len(line)-size]
		case character != controlD && character != typedAheadEndOfInput:
			line = append(line, character)
		}
	}
}
