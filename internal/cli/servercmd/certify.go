package servercmd

import (
	"bytes"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
)

func newCertifyCommand() *cobra.Command {
	var paths pathFlags
	var outputPath string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "certify --output FILE RELAY",
		Short: "Sign the certificate of one of this server's relays",
		Long: `Sign RELAY, the relay.toml from 'lodestone relay init', with this server's
identity. Copy the output to relay-certificate.toml in the relay's directory.
The server may be running, and needs no restart. To renew a certificate, run
this again. A certificate ends at its expiry, when a succession replaces this
server, or by 'lodestone server revoke'.

Exit codes: 0 signed; 1 a file cannot be read or written, or the output exists
and is no certificate; 2 usage; 7 invalid or revoked relay file, invalid fleet
file or identity.`,
		Example: "  lodestone server certify --dir /var/lib/lodestone --output relay-certificate.toml relay.toml",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(*cobra.Command, []string) error {
			if lifetime < time.Second || lifetime > fleet.MaxRelayCertificateLifetime {
				return fmt.Errorf("--lifetime is %v, expected 1s to %v", lifetime, fleet.MaxRelayCertificateLifetime)
			}
			return nil
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			relay, err := fleet.LoadRelay(arguments[0])
			if err == nil {
				err = options.GetRecords().CheckRevocation(relay.Key)
			}
			if err != nil {
				return ClassifyError(err)
			}
			certificate, err := options.Fleet.CertifyRelay(relay, options.Identity, time.Now(), lifetime)
			if err != nil {
				return ClassifyError(err)
			}
			if err := certificate.Save(outputPath); err != nil {
				return err
			}
			expiry := certificate.Expiry.UTC().Format(time.RFC3339)
			result := map[string]any{"file": outputPath, "server": self, "address": relay.Address, "expiry": expiry}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Server %d certifies the relay at %v until %s in %s\n",
					self, relay.Address, expiry, outputPath)
			})
		},
	}
	paths.addDataFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`file` for the certificate")
	command.Flags().DurationVar(&lifetime, "lifetime", fleet.DefaultRelayCertificateLifetime,
		"how long the certificate is valid, up to 2160h")
	_ = command.MarkFlagRequired("output")
	return command
}
