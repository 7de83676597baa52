package walletcmd

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/lodestone/wallet"
)

type failingCloser struct{}

func (failingCloser) Close() error { return wallet.ErrStorage }

func TestFailedCloseDoesNotFailAReportedChange(t *testing.T) {
	t.Setenv(directoryVariable, t.TempDir())
	open := func(context.Context, string, wallet.Options) (failingCloser, error) { return failingCloser{}, nil }
	for name, expected := range map[string]error{"send": nil, "mint": nil, "receive": nil, "check": wallet.ErrStorage} {
		var stderr strings.Builder
		command := &cobra.Command{Use: name}
		command.SetErr(&stderr)
		err := useOpened(command, open, func(failingCloser, string) error { return nil })
		if !errors.Is(err, expected) || strings.Contains(stderr.String(), wallet.ErrStorage.Error()) != (expected == nil) {
			t.Errorf("%s returns %v and prints %q, expected %v and a warning only without an error", name, err, &stderr, expected)
		}
	}
}
