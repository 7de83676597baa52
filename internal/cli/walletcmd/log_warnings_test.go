package walletcmd

import (
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
)

// Each wrapper copies the whole message, so one for each warning takes quadratic memory.
func TestWarningsWrapAnErrorOnce(t *testing.T) {
	const warningCount = 3
	command := cli.NewRootCommand()
	if err := command.ParseFlags([]string{"--json"}); err != nil {
		t.Fatal(err)
	}
	err := convertLogsToWarnings(command, func() error {
		for range warningCount {
			slog.Warn("damaged")
		}
		return io.EOF
	})
	if cause := errors.Unwrap(err); cause == nil || cause.Error() != "EOF" || err.Error() != "EOF"+strings.Repeat("; warning: damaged", warningCount) {
		t.Errorf("the error %q wraps %q, expected %d warnings around EOF", err, cause, warningCount)
	}
}
