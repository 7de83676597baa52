package walletcmd

import (
	"errors"
	"fmt"
	"log"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
)

// warningCollector is an output of the default logger that keeps its warnings and errors. That logger serializes the calls of Write.
type warningCollector struct{ warnings []string }

func (c *warningCollector) Write(line []byte) (int, error) {
	if level, message, _ := strings.Cut(strings.TrimSpace(string(line)), " "); level != "INFO" {
		c.warnings = append(c.warnings, message)
	}
	return len(line), nil
}

// convertLogsToWarnings calls run. With --json, it makes what the storage packages log meanwhile
// warnings of command, or a part of run's error, so that standard error is then one object.
func convertLogsToWarnings(command *cobra.Command, run func() error) error {
	if !cli.IsJSON(command) {
		return run()
	}
	collector, output, flags := new(warningCollector), log.Writer(), log.Flags()
	log.SetOutput(collector)
	log.SetFlags(0)
	err := run()
	if log.Writer() == collector { // 'serve' installs a logger of its own.
		log.SetOutput(output)
		log.SetFlags(flags)
	}
	// The logger has ended its last Write before SetOutput returns.
	if err != nil && len(collector.warnings) > 0 {
		return fmt.Errorf("%w; warning: %s", err, strings.Join(collector.warnings, "; warning: "))
	}
	for _, warning := range collector.warnings {
		printWarning(command, errors.New(warning))
	}
	return err
}
