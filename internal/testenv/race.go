package testenv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
)

// GetRaceFlag returns the flag that gives a binary the race detector if the running test has it.
func GetRaceFlag() string {
	info, ok := debug.ReadBuildInfo()
	return fmt.Sprint("-race=", ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}))
}

// CollectRaceReports calls run, and returns the race reports of the processes that it started as an error.
// A killed server has no exit code that would show them.
func CollectRaceReports(run func()) error {
	if strings.Contains(os.Getenv("GORACE"), "log_path=") {
		run() // A parent process collects them.
		return nil
	}
	directory, err := os.MkdirTemp("", "lodestone-races-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := os.Setenv("GORACE", fmt.Sprintf("atexit_sleep_ms=0 log_path='%s/report'", directory)); err != nil {
		return err
	}
	run()
	entries, err := os.ReadDir(directory)
	if len(entries) == 0 {
		return err
	}
	report, err := os.ReadFile(filepath.Join(directory, entries[0].Name()))
	return errors.Join(err, fmt.Errorf("%d child processes reported a data race; the first:\n%.8000s", len(entries), report))
}
