package fleetcmd

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/serverdir"
)

// successionFlags names the fleet file that a command starts from, and the file that it writes.
type successionFlags struct{ fleetPath, outputPath string }

func (f *successionFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.fleetPath, "fleet", serverdir.FleetFileName, "current fleet `file`")
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "new `file`")
	_ = command.MarkFlagRequired("output")
}

// writeProposal writes the proposal that build returns for the fleet file, unless the servers have adopted a rival.
func (f *successionFlags) writeProposal(command *cobra.Command, build func(*fleet.Fleet) (*fleet.Succession, error)) error {
	current, err := fleet.Load(f.fleetPath)
	if err != nil {
		return servercmd.ClassifyError(err)
	}
	proposal, err := build(current)
	if err == nil {
		err = checkNoRival(command.Context(), current, proposal)
	}
	if err != nil {
		return servercmd.ClassifyError(err)
	}
	return servercmd.WriteSuccession(command, "Proposed", f.outputPath, proposal)
}

type proposeFlags struct {
	successionFlags
	values                                         valueFlags
	server                                         int
	serverPath, mintPublicPath, operatorPublicPath string
}

func newProposeCommand() *cobra.Command {
	var flags proposeFlags
	command := &cobra.Command{
		Use: "propose (--server INDEX (--public | --operator-public) FILE | --mint-public FILE | " +
			"--unit NAME --decimals N | --denominations LIST) --output FILE",
		Short: "Propose to replace one server, one operator key or the mint key, or to add denominations",
		Long: `Write a proposal to replace one server's keys and addresses, its operator's key,
or the mint key. A server's file names its operator, who may be the present one.
With --unit or --denominations, it gives values to coin IDs that the servers show as free.
19 operators sign it with 'fleet sign', and 'fleet amend' then applies it.

Exit codes: 0 written; 1 the output has other content, or a file is unreadable;
2 usage; 3 too few servers answered; 7 a file or the index is invalid, the fleet
file is outdated, the fleet already has a unit or has used a key before, or it
needs 'fleet register' first.`,
		Example: "  lodestone fleet propose --server 7 --public server.toml --output proposal.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.writeProposal(command, func(current *fleet.Fleet) (*fleet.Succession, error) {
				return flags.buildProposal(command, current)
			})
		},
	}
	flags.addFlags(command)
	command.Flags().IntVar(&flags.server, "server", 0, "`index` of the server to replace")
	command.Flags().StringVar(&flags.serverPath, "public", "", "`file` with the new server's public half, from 'server init'")
	command.Flags().StringVar(&flags.mintPublicPath, "mint-public", "", "`file` with the new mint key's public half, from 'fleet mint-key'")
	command.Flags().StringVar(&flags.operatorPublicPath, "operator-public", "",
		"`file` with the new operator key's public half, from 'fleet operator-key'")
	flags.values.addFlags(command)
	command.MarkFlagsOneRequired("public", "operator-public", "mint-public", unitFlag, denominationsFlag)
	command.MarkFlagsOneRequired("server", "mint-public", unitFlag, denominationsFlag)
	for _, name := range []string{unitFlag, denominationsFlag} {
		command.MarkFlagsMutuallyExclusive("public", "operator-public", "mint-public", name)
		command.MarkFlagsMutuallyExclusive("server", "mint-public", name)
	}
	return command
}

func (f *proposeFlags) buildProposal(command *cobra.Command, current *fleet.Fleet) (*fleet.Succession, error) {
	if !current.HasOperatorKeys() {
		return nil, fmt.Errorf("%w: %s has no operator keys; run 'fleet register' first", fleet.ErrInvalid,
			f.fleetPath)
	}
	if command.Flags().Changed(unitFlag) || command.Flags().Changed(denominationsFlag) {
		return f.values.proposeValues(command, current)
	}
	if f.operatorPublicPath != "" {
		key, err := fleet.LoadOperatorPublicKey(f.operatorPublicPath)
		if err != nil {
			return nil, err
		}
		return current.ProposeOperatorKey(f.server, key)
	}
	if f.mintPublicPath != "" {
		key, err := fleet.LoadMintPublicKey(f.mintPublicPath)
		if err != nil {
			return nil, err
		}
		return current.ProposeMintKey(key)
	}
	server, err := fleet.LoadServer(f.serverPath)
	if err != nil {
		return nil, err
	}
	// A departing operator would otherwise keep its vote.
	if len(server.OperatorKey) == 0 {
		return nil, fmt.Errorf("%w: %s has no operator_key; delete it and repeat 'server init'", fleet.ErrInvalid,
			f.serverPath)
	}
	return current.ProposeServer(f.server, server)
}

func newAmendCommand() *cobra.Command {
	var flags successionFlags
	command := &cobra.Command{
		Use:   "amend --output FILE SIGNATURE_FILE...",
		Short: "Build the next fleet file from 19 operators' signatures",
		Long: `Apply the proposal that at least 19 operators have signed.
The result has the same fleet ID and the next sequence number. Install it on one
running server: the other servers and all wallets learn it from there.

Exit codes: 0 written; 1 the output has other content, or a file is unreadable;
2 usage; 7 too few signatures, or one is invalid or for another proposal.`,
		Example: "  lodestone fleet amend --fleet fleet.toml --output successor.toml signatures/*.toml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			successor, err := amendFleet(flags.fleetPath, arguments)
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			if err := serverdir.SaveOnce(flags.outputPath, successor); err != nil {
				return err
			}
			result := map[string]any{"fleet": fmt.Sprintf("%x", successor.ID), "fleet_file": flags.outputPath, "sequence": successor.GetSequence()}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote sequence %d of fleet %x to %s\n", successor.GetSequence(), successor.ID, flags.outputPath)
			})
		},
	}
	flags.addFlags(command)
	return command
}

func amendFleet(fleetPath string, signaturePaths []string) (*fleet.Fleet, error) {
	current, err := fleet.Load(fleetPath)
	if err != nil {
		return nil, err
	}
	var merged *fleet.Succession
	for _, path := range signaturePaths {
		signed, err := fleet.LoadSuccession(path)
		if err != nil {
			return nil, err
		}
		merged = cmp.Or(merged, signed)
		if err := merged.AddSignatures(signed); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return current.Apply(merged)
}
