package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestErrorQuotesNoSecretArgument(t *testing.T) {
	secret := strings.Repeat("S", 40)
	execute := func(arguments ...string) (ExitCode, string) {
		command := &cobra.Command{Use: "open", Args: cobra.NoArgs}
		command.Flags().Int("id", 0, "")
		path := command.Flags().String("path", "", "")
		command.Flags().StringVar(path, "passphrase-file", "", "")
		command.RunE = func(*cobra.Command, []string) error { _, err := os.Stat(*path); return err }
		var output bytes.Buffer
		root := NewRootCommand(command)
		root.SetErr(&output)
		return Execute(t.Context(), root, append([]string{"open"}, arguments...)), output.String()
	}
	for _, text := range []string{
		"lodestone-payment-1:" + secret, "format = 'lodestone-private-mint-key'\nkey = '" + secret + "'", secret + "+/A=",
		"postgres://user:" + secret + "@127.0.0.1/name",
	} {
		for _, arguments := range [][]string{{text}, {"--id", text}, {"--json", "--path=" + text}} {
			if code, output := execute(arguments...); code == ExitOK || strings.Contains(output, secret) || !strings.Contains(output, "pass a file") {
				t.Errorf("%q: exit code %d and error %q, expected a failure without the secret", arguments, code, output)
			}
		}
	}
	for _, text := range []string{"correct horse", "correct/horse", strings.Repeat("correct", 100)} {
		if code, output := execute("--passphrase-file", text); code == ExitOK || strings.Contains(output, "correct") || !strings.Contains(output, "--passphrase-file") {
			t.Errorf("exit code %d and error %q, expected a failure that names the flag, and not its value", code, output)
		}
	}
	if _, output := execute("--path", "lodestone-server-07:7400"); !strings.Contains(output, "lodestone-server-07:7400") {
		t.Errorf("the error %q does not name the argument, which is no secret", output)
	}
}
