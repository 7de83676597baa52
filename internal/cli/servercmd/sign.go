package servercmd

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/serverdir"
)

func newSignCommand() *cobra.Command {
	var paths pathFlags
	var outputPath, fingerprint string
	command := &cobra.Command{
		Use:   "sign --fingerprint HEX --output FILE PROPOSAL",
		Short: "Approve the replacement of a server or of the mint key",
		Long: `Sign a file from 'fleet propose' with this server's identity. Get its fingerprint
from the proposer by another channel than the file. The signature is recorded in
DIR, or in the data directory if DIR is read-only. The server then signs no other
proposal with that sequence number.

Exit codes: 0 signed; 1 the output has other content; 2 usage; 7 the proposal is
invalid, has another fingerprint, or conflicts with one that this server has signed.`,
		Example: "  lodestone server sign --fingerprint \"$fingerprint\" --output signature.toml proposal.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, _, err := paths.loadOptions()
			if err != nil {
				return err
			}
			proposal, err := fleet.LoadSuccession(arguments[0])
			if err != nil {
				return ClassifyError(err)
			}
			if proposal.GetFingerprint() != fingerprint {
				return ClassifyError(fmt.Errorf("%w: %s does not have fingerprint %.80q; nothing was signed", fleet.ErrInvalid, arguments[0], fingerprint))
			}
			signed, err := options.GetSignatureRecords().Sign(options.Fleet, options.Identity, proposal)
			if err != nil {
				return ClassifyError(err)
			}
			return WriteSuccession(command, "Signed", outputPath, signed)
		},
	}
	paths.addDataFlags(command)
	command.Flags().StringVar(&fingerprint, "fingerprint", "", "the proposal's fingerprint in `hex`, as 'fleet propose' printed it")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "new `file` for the signature")
	_ = command.MarkFlagRequired("fingerprint")
	_ = command.MarkFlagRequired("output")
	return command
}

// WriteSuccession saves succession at path and prints the command's result, which starts with verb.
func WriteSuccession(command *cobra.Command, verb, path string, succession *fleet.Succession) error {
	if err := serverdir.SaveOnce(path, succession); err != nil {
		return err
	}
	result := map[string]any{"file": path, "sequence": succession.GetSequence(), "fingerprint": succession.GetFingerprint()}
	return cli.PrintResult(command, result, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "%s %s in %s\nFingerprint: %s\n", verb, succession, path, succession.GetFingerprint())
	})
}
