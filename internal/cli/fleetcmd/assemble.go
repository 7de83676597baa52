package fleetcmd

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/serverdir"
)

const mintPublicFileName = "mint-public.toml"

func newMintKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "mint-key DIRECTORY",
		Short: "Generate the key that may mint a new fleet's coins",
		Long: `Generate the private mint-key.toml and its public half mint-public.toml in
DIRECTORY. Send only mint-public.toml to whoever runs 'fleet assemble'.
If only mint-key.toml exists, keep it and write its public half.

Exit codes: 0 created; 1 mint-public.toml exists, or a file cannot be written;
2 usage.`,
		Example: "  lodestone fleet mint-key mint",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			privatePath, publicPath := filepath.Join(directory, localfleet.MintKeyFileName), filepath.Join(directory, mintPublicFileName)
			err := serverdir.SaveKeyPair(privatePath, publicPath, func(path string) error { return fleet.SaveMintKey(path, fleet.GenerateMintKey()) }, deriveMintPublicFile)
			if err != nil {
				return err
			}
			return servercmd.PrintKeyFiles(command, privatePath, publicPath)
		},
	}
}

func deriveMintPublicFile(privatePath, publicPath string) error {
	key, err := fleet.LoadMintKey(privatePath)
	if err != nil {
		return err
	}
	return fleet.SaveMintPublicKey(publicPath, fleet.GetPublicKey(key))
}

func newAssembleCommand() *cobra.Command {
	var mintPublicPath, outputPath string
	var values valueFlags
	command := &cobra.Command{
		Use:   "assemble --mint-public FILE SERVER_FILE...",
		Short: "Build a fleet file from 25 operators' public halves",
		Long: `Build a fleet file from the server.toml of each of 25 servers; their order gives
the server indexes. The same files in the same order, with the same unit and
denominations, give the same fleet ID, so every operator can check the result.

Exit codes: 0 written, or the output already has that content; 1 the output has
other content, or a file is unreadable; 2 usage; 7 a file is invalid or private,
or two servers share a key or an address.`,
		Example: "  lodestone fleet assemble --mint-public mint/mint-public.toml --output fleet.toml public/*.toml",
		Args:    cobra.ExactArgs(fleet.ServerCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			unit, denominations, err := values.parseValues(command, fleet.Unit{})
			if err != nil {
				return err
			}
			assembled, err := assembleFleet(mintPublicPath, arguments)
			if err == nil && unit != (fleet.Unit{}) {
				assembled, err = assembled.WithValues(unit, denominations)
			}
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			if err := serverdir.SaveOnce(outputPath, assembled); err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]string{"fleet": fmt.Sprintf("%x", assembled.ID), "fleet_file": outputPath}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote fleet %x to %s\n", assembled.ID, outputPath)
			})
		},
	}
	command.Flags().StringVar(&mintPublicPath, "mint-public", "", "`file` with the mint key's public half")
	command.Flags().StringVarP(&outputPath, "output", "o", serverdir.FleetFileName, "new fleet `file`")
	values.addFlags(command)
	_ = command.MarkFlagRequired("mint-public")
	return command
}

func assembleFleet(mintPublicPath string, serverPaths []string) (*fleet.Fleet, error) {
	mintKey, err := fleet.LoadMintPublicKey(mintPublicPath)
	if err != nil {
		return nil, err
	}
	servers := make([]fleet.Server, len(serverPaths))
	for index, path := range serverPaths {
		if servers[index], err = fleet.LoadServer(path); err != nil {
			return nil, err
		}
	}
	return fleet.New(mintKey, servers)
}
