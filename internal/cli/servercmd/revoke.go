package servercmd

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/serverdir"
)

func newRevokeCommand() *cobra.Command {
	var paths pathFlags
	command := &cobra.Command{
		Use:   "revoke RELAY",
		Short: "Make this server refuse a relay's key",
		Long: `Make this server refuse the key in RELAY, the relay.toml of any operator's
relay, whatever its certificate. A running server closes the link within about
a second. The relay's own server then refers no wallet to it. Other servers
accept it until they revoke it too, or its certificate expires.
Snapshots include the file that the command names, and a restore brings it back.

Exit codes: 0 revoked, now or earlier; 1 a file cannot be read or written;
2 usage; 7 invalid relay file, fleet file or identity.`,
		Example: "  lodestone server revoke --dir /var/lib/lodestone relay.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			relay, err := fleet.LoadRelay(arguments[0])
			if err != nil {
				return ClassifyError(err)
			}
			if err := serverdir.RevokeRelay(paths.directory, relay); err != nil {
				return err
			}
			path := serverdir.GetRevocationPath(paths.directory, relay.Key)
			result := map[string]any{"file": path, "server": self, "address": relay.Address}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Server %d refuses the relay at %v while %s exists\n", self, relay.Address, path)
			})
		},
	}
	paths.addDataFlags(command)
	return command
}
