package walletcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

const (
	passphraseFileFlag    = "passphrase-file"
	newPassphraseFileFlag = "new-passphrase-file"
	encryptFlag           = "encrypt"
	passphraseVariable    = "LODESTONE_PASSPHRASE"
	maxPassphraseFileSize = 4096
)

func newPassphraseCommand() *cobra.Command {
	var shouldRemove bool
	command := &cobra.Command{
		Use:     "passphrase",
		Short:   "Set, change or remove the passphrase",
		Long:    "Encrypt the wallet under a new passphrase. Earlier backups keep their own passphrase.",
		Example: "  lodestone wallet passphrase\n  lodestone wallet passphrase --passphrase-file old.txt --new-passphrase-file new.txt",
		Args:    cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			isOpened := false
			err := useKeyOwner(command, func(opened keyOwner, _ string) error {
				isOpened = true
				passphrase, err := chooseChangedPassphrase(command, shouldRemove)
				if err != nil {
					return err
				}
				return changePassphrase(command, opened, passphrase)
			})
			// After an interrupted run, the new passphrase is the one that opens the wallet.
			newPath := getString(command, newPassphraseFileFlag)
			if !isOpened && newPath != "" && (errors.Is(err, wallet.ErrWrongPassphrase) || errors.Is(err, wallet.ErrPassphraseRequired)) {
				// newPath may be a pipe, which can be read only once.
				change := func(opened keyOwner, newPassphrase string) error {
					isOpened = true
					return changePassphrase(command, opened, newPassphrase)
				}
				if rerunErr := cmp.Or(command.Flags().Set(passphraseFileFlag, newPath), useKeyOwner(command, change)); isOpened || errors.Is(rerunErr, context.Canceled) {
					return rerunErr
				}
			}
			return err
		}),
	}
	command.Flags().String(newPassphraseFileFlag, "", "`file` that holds the new passphrase (default a prompt)")
	command.Flags().BoolVar(&shouldRemove, "remove", false, "remove the encryption")
	command.MarkFlagsMutuallyExclusive(newPassphraseFileFlag, "remove")
	cli.AddConfirmationFlag(command)
	return command
}

// chooseChangedPassphrase returns the new passphrase, or "" for a confirmed removal.
func chooseChangedPassphrase(command *cobra.Command, shouldRemove bool) (string, error) {
	if shouldRemove {
		return "", cli.Confirm(command, "Store the wallet's secrets without encryption?")
	}
	return readNewPassphrase(command)
}

func changePassphrase(command *cobra.Command, opened keyOwner, passphrase string) error {
	if err := opened.SetPassphrase(passphrase); err != nil {
		return err
	}
	return cli.PrintResult(command, map[string]bool{"encrypted": passphrase != ""}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "The wallet is now %s.\n", describeEncryption(passphrase != ""))
	})
}

// readNewPassphrase returns the passphrase of --new-passphrase-file, or else one from a prompt.
func readNewPassphrase(command *cobra.Command) (string, error) {
	if path := getString(command, newPassphraseFileFlag); path != "" {
		return readPassphraseFile(command, path)
	}
	return promptNewPassphrase(command, newPassphraseFileFlag)
}

func describeEncryption(isEncrypted bool) string {
	if isEncrypted {
		return "encrypted"
	}
	return "not encrypted"
}

// getSuppliedPassphrase returns the passphrase of --passphrase-file or the environment, or "".
func getSuppliedPassphrase(command *cobra.Command) (string, error) {
	if command.Flags().Changed(passphraseFileFlag) {
		return readPassphraseFile(command, getString(command, passphraseFileFlag))
	}
	return os.Getenv(passphraseVariable), nil
}

func readPassphraseFile(command *cobra.Command, path string) (string, error) {
	text, err := textinput.ReadInterruptibly(command.Context(), func() ([]byte, error) { return textinput.ReadFile(path, maxPassphraseFileSize) })
	if err != nil {
		return "", err
	}
	lines := strings.FieldsFunc(string(text), func(character rune) bool { return character == '\r' || character == '\n' })
	if len(lines) > 1 {
		lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	}
	if len(lines) != 1 || len(text) > maxPassphraseFileSize {
		return "", fmt.Errorf("%w: %s must hold one line of 1 to %d bytes", wallet.ErrPassphraseRequired, path, maxPassphraseFileSize)
	}
	return lines[0], nil
}

// runWithPassphrase calls run with the supplied passphrase and, if it requires
// one, again with one from a prompt. It returns the passphrase of the last call.
func runWithPassphrase(command *cobra.Command, run func(passphrase string) error) (string, error) {
	passphrase, err := getSuppliedPassphrase(command)
	if err != nil {
		return "", err
	}
	normalized := walletstore.NormalizePassphrase(passphrase)
	if err = run(passphrase); errors.Is(err, wallet.ErrWrongPassphrase) && strings.TrimSpace(normalized) != normalized {
		return "", fmt.Errorf("%w; the supplied one starts or ends with white space, which is part of it", err)
	} else if !errors.Is(err, wallet.ErrPassphraseRequired) {
		return passphrase, err
	}
	if passphrase, err = promptPassphrase(command, "Passphrase: ", passphraseFileFlag); err != nil {
		return "", err
	}
	return passphrase, run(passphrase)
}

func addEncryptFlag(command *cobra.Command) {
	command.Flags().Bool(encryptFlag, false, "prompt for a passphrase to encrypt with, unless one is supplied")
}

// choosePassphrase returns passphrase, or one from a prompt if it is empty and command runs with --encrypt.
func choosePassphrase(command *cobra.Command, passphrase string) (string, error) {
	if shouldEncrypt, _ := command.Flags().GetBool(encryptFlag); shouldEncrypt && passphrase == "" {
		return promptNewPassphrase(command, passphraseFileFlag)
	}
	return passphrase, nil
}

// chooseNewPassphrase is choosePassphrase for the supplied passphrase.
func chooseNewPassphrase(command *cobra.Command) (string, error) {
	passphrase, err := getSuppliedPassphrase(command)
	if err != nil {
		return "", err
	}
	return choosePassphrase(command, passphrase)
}

func promptNewPassphrase(command *cobra.Command, fileFlag string) (string, error) {
	passphrase, err := promptPassphrase(command, "New passphrase: ", fileFlag)
	if err != nil {
		return "", err
	}
	repeated, err := promptPassphrase(command, "Repeat it: ", fileFlag)
	if err == nil && repeated != passphrase {
		err = fmt.Errorf("%w: the two passphrases differ; nothing was changed", wallet.ErrWrongPassphrase)
	}
	return passphrase, err
}

// promptPassphrase reads a non-empty line from the terminal without echo. fileFlag is the alternative to suggest.
func promptPassphrase(command *cobra.Command, prompt, fileFlag string) (string, error) {
	passphrase, err := cli.PromptSecret(command, prompt)
	if errors.Is(err, cli.ErrNoTerminal) {
		return "", fmt.Errorf("%w, and %w; pass --%s", wallet.ErrPassphraseRequired, err, fileFlag)
	} else if err == nil && len(passphrase) == 0 {
		err = wallet.ErrPassphraseRequired
	}
	return string(passphrase), err
}
