package servercmd

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/serverdir"
)

// SignatureFlags are the flags of a command that signs a proposal.
type SignatureFlags struct{ outputPath, fingerprint string }

// AddFlags registers f with command.
func (f *SignatureFlags) AddFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.fingerprint, "fingerprint", "",
		"the proposal's fingerprint in `hex`, as its proposer printed it")
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "new `file` for the signature")
	_ = command.MarkFlagRequired("fingerprint")
	_ = command.MarkFlagRequired("output")
}

// SignProposal passes the proposal at path to sign if it has the fingerprint of f.
// It adds the result to records, and only then writes the output file.
func (f *SignatureFlags) SignProposal(
	command *cobra.Command, path string, records serverdir.Records,
	sign func(*fleet.Succession) (*fleet.Succession, error),
) error {
	proposal, err := fleet.LoadSuccession(path)
	if err != nil {
		return ClassifyError(err)
	}
	if proposal.GetFingerprint() != f.fingerprint {
		return ClassifyError(fmt.Errorf("%w: %s does not have fingerprint %.80q; nothing was signed",
			fleet.ErrInvalid, path, f.fingerprint))
	}
	signed, err := sign(proposal)
	if err == nil {
		err = records.AddSignature(signed)
	}
	if err != nil {
		return ClassifyError(err)
	}
	return WriteSuccession(command, "Signed", f.outputPath, signed)
}

func newSignCommand() *cobra.Command {
	var paths pathFlags
	var flags SignatureFlags
	var operatorPublicPath string
	command := &cobra.Command{
		Use:   "sign --operator-public FILE --fingerprint HEX --output FILE PROPOSAL",
		Short: "Approve the first operator keys of a fleet that has none",
		Long: `Sign a file from 'fleet register' with this server's identity, if it gives this
server the key in --operator-public. Afterwards only 'fleet sign' signs. Without
that flag, sign a proposal that an earlier release made before the registration.

Get the fingerprint from the proposer by another channel than the file. The
signature is recorded in DIR, or in the data directory if DIR is read-only. The
server then signs no other proposal with that sequence number.

Exit codes: 0 signed; 1 the output has other content; 2 usage; 7 the fleet has
operator keys, or the proposal is invalid, has another fingerprint or operator
key, or conflicts with one that this server has signed.`,
		Example: "  lodestone server sign --operator-public operator-public.toml " +
			"--fingerprint \"$fingerprint\" --output signature.toml proposal.toml",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			sign := func(proposal *fleet.Succession) (*fleet.Succession, error) {
				signed, err := options.Fleet.Sign(proposal, options.Identity)
				return signed, cmp.Or(err, checkRegisteredKey(proposal, int(self), operatorPublicPath))
			}
			return flags.SignProposal(command, arguments[0], options.GetRecords(), sign)
		},
	}
	paths.addDataFlags(command)
	flags.AddFlags(command)
	command.Flags().StringVar(&operatorPublicPath, "operator-public", "",
		"`file` with your operator key's public half")
	return command
}

// checkRegisteredKey returns an error unless proposal registers the key at path for server, or none if path is empty.
// Without this check the proposer could register its own keys for all servers.
func checkRegisteredKey(proposal *fleet.Succession, server int, path string) (err error) {
	var expected ed25519.PublicKey
	if path != "" {
		expected, err = fleet.LoadOperatorPublicKey(path)
	}
	if err == nil && !proposal.GetRegisteredKey(server).Equal(expected) {
		return fmt.Errorf("%w: %s does not give server %d the key in --operator-public %q; nothing was signed",
			fleet.ErrInvalid, proposal, server, path)
	}
	return err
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
