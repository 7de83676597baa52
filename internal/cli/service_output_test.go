package cli

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// runService runs a command that logs twice as many lines as are queued, then calls finish and returns its error.
func runService(t *testing.T, output io.Writer, finish func() error) ExitCode {
	root := NewRootCommand(&cobra.Command{Use: "serve", RunE: func(command *cobra.Command, _ []string) error {
		logger := StartServiceLog(command, false)
		for range 2 * maxQueuedWrites {
			logger.Info("line")
		}
		command.Println("result")
		return finish()
	}})
	root.SetOut(output)
	root.SetErr(output)
	return Execute(t.Context(), root, []string{"serve"})
}

func TestServiceRunsAndExitsWithAStalledReader(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	if code := runService(t, writer, func() error { return errors.New("sync failed") }); code != ExitFailure {
		t.Errorf("exit code %d, expected %d", code, ExitFailure)
	}
}

func TestResumedReaderLearnsOfLostLines(t *testing.T) {
	reader, writer := io.Pipe()
	lines, remainder := bufio.NewScanner(reader), make(chan []byte)
	runService(t, writer, func() error {
		for lines.Scan() && !strings.Contains(lines.Text(), "output was lost") {
		}
		go func() {
			text, _ := io.ReadAll(reader)
			remainder <- text
		}()
		return errors.New("sync failed")
	})
	_ = writer.Close()
	if text := string(<-remainder); !strings.Contains(text, "lodestone: sync failed") {
		t.Errorf("the output ends with %q, expected the command's error", text)
	}
}
