package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func openPseudoTerminal(t *testing.T) (keyboard, terminal *os.File) {
	t.Helper()
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = keyboard.Close() })
	index, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0)); err == nil {
		terminal, err = os.OpenFile(fmt.Sprintf("/dev/pts/%d", index), os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = terminal.Close() })
	return keyboard, terminal
}

// promptWriter closes prompted at its first write.
type promptWriter struct{ prompted chan struct{} }

func (w *promptWriter) Write(data []byte) (int, error) {
	if w.prompted != nil {
		close(w.prompted)
		w.prompted = nil
	}
	return len(data), nil
}

func TestReadPasteReadsLongLinesAndRestoresTheTerminal(t *testing.T) {
	line := strings.Repeat("a", 10_000)
	for name, test := range map[string]struct {
		typedAhead, typed, expectedText string
		expectedCode                    ExitCode
	}{
		"long line":   {typed: line + "\r\x04", expectedText: line + "\n"},
		"typed ahead": {typedAhead: "a\r\x04", expectedText: "a\n"},
		"Ctrl-C":      {typed: "a\x03", expectedCode: ExitInterrupted},
		"too long":    {typed: line + "aa", expectedCode: ExitUsage},
	} {
		t.Run(name, func(t *testing.T) {
			keyboard, terminal := openPseudoTerminal(t)
			before, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS)
			if _, writeErr := keyboard.WriteString(test.typedAhead); err != nil || writeErr != nil {
				t.Fatal(err, writeErr)
			}
			// A poll waits until the terminal has processed the input.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(terminal.Fd()), Events: unix.POLLIN}}, 0)
			prompted := make(chan struct{})
			go func() {
				<-prompted
				_, _ = keyboard.WriteString(test.typed) // A failure shows as a wrong text.
			}()
			command := &cobra.Command{}
			command.SetContext(context.Background())
			command.SetIn(terminal)
			command.SetErr(&promptWriter{prompted})
			text, err := ReadPaste(command, len(line)+1)
			var code ExitCode
			if err != nil {
				code = GetExitCode(err)
			}
			if string(text) != test.expectedText || code != test.expectedCode {
				t.Errorf("%d bytes and error %v, expected %d bytes and exit code %d", len(text), err, len(test.expectedText), test.expectedCode)
			}
			if after, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS); err != nil || *after != *before {
				t.Errorf("the terminal's settings are %+v with error %v, expected %+v", after, err, before)
			}
		})
	}
}
