package fleetcmd

import (
	"crypto/ed25519"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/serverdir"
)

func newOperatorKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "operator-key DIRECTORY",
		Short: "Generate the key with which an operator signs successions",
		Long: `Generate the private operator-key.toml and its public half operator-public.toml
in DIRECTORY. Run this on a machine that is no server, and never copy the private
key to a server or a rehearsal. If only it exists, keep it and write its public half.

Exit codes: 0 created; 1 operator-public.toml exists, or a file cannot be written;
2 usage.`,
		Example: "  lodestone fleet operator-key operator",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			if err := serverdir.CreateOperatorKey(directory, fleet.GenerateOperatorKey()); err != nil {
				return err
			}
			return servercmd.PrintKeyFiles(command,
				filepath.Join(directory, serverdir.OperatorKeyFileName),
				filepath.Join(directory, serverdir.OperatorPublicFileName))
		},
	}
}

func newRegisterCommand() *cobra.Command {
	var flags successionFlags
	command := &cobra.Command{
		Use:   "register --output FILE OPERATOR_PUBLIC_FILE...",
		Short: "Propose the first operator keys of a fleet that has none",
		Long: `Write a proposal that gives a fleet of an earlier release its 25 operator keys,
in the order of the servers. 19 operators sign it with 'server sign', and
'fleet amend' then applies it. Afterwards no key on a server signs a succession.

Exit codes: 0 written; 1 the output has other content, or a file is unreadable;
2 usage; 7 a file is invalid, a key is repeated, or the fleet has operator keys.`,
		Example: "  lodestone fleet register --fleet fleet.toml --output proposal.toml operators/*.toml",
		Args:    cobra.ExactArgs(fleet.ServerCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.writeProposal(command, func(current *fleet.Fleet) (*fleet.Succession, error) {
				return buildRegistration(current, arguments)
			})
		},
	}
	flags.addFlags(command)
	return command
}

func buildRegistration(current *fleet.Fleet, keyPaths []string) (_ *fleet.Succession, err error) {
	keys := make([]ed25519.PublicKey, len(keyPaths))
	for index, path := range keyPaths {
		keys[index], err = fleet.LoadOperatorPublicKey(path)
		if err != nil {
			return nil, err
		}
	}
	return current.ProposeRegistration(keys)
}

func newSignCommand() *cobra.Command {
	var flags servercmd.SignatureFlags
	var fleetPath, directory string
	command := &cobra.Command{
		Use:   "sign --operator-dir DIRECTORY --fingerprint HEX --output FILE PROPOSAL",
		Short: "Approve a succession with an operator key",
		Long: `Sign a file from 'fleet propose' with the key in DIRECTORY. Get its fingerprint
from the proposer by another channel than the file. The signature is recorded in
DIRECTORY, and the key then signs no other proposal with that sequence number.
For new denominations it first asks the servers that their IDs hold no coin.

Exit codes: 0 signed; 1 the output has other content, or a file is unreadable;
2 usage; 3 too few servers answered; 7 the key is no operator's, or the proposal is invalid, has another
fingerprint, or conflicts with one that this key has signed or a server has adopted.`,
		Example: "  lodestone fleet sign --operator-dir operator " +
			"--fingerprint \"$fingerprint\" --output signature.toml proposal.toml",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			current, err := fleet.Load(fleetPath)
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			key, err := fleet.LoadOperatorKey(filepath.Join(directory, serverdir.OperatorKeyFileName))
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			records := serverdir.Records{Directory: directory, DataDirectory: directory}
			sign := func(proposal *fleet.Succession) (*fleet.Succession, error) {
				signed, err := current.SignAsOperator(proposal, key)
				if err == nil {
					err = checkNoRival(command.Context(), current, proposal)
				}
				if err != nil {
					return nil, err
				}
				return signed, checkRangesAreFree(command.Context(), current, proposal)
			}
			return flags.SignProposal(command, arguments[0], records, sign)
		},
	}
	flags.AddFlags(command)
	command.Flags().StringVar(&fleetPath, "fleet", serverdir.FleetFileName, "current fleet `file`")
	command.Flags().StringVar(&directory, "operator-dir", "", "`directory` from 'fleet operator-key'")
	_ = command.MarkFlagRequired("operator-dir")
	return command
}
